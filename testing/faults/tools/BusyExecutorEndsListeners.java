import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A service has 50 watches. Their listeners share one thread, whose queue has room for twice as
 * many tasks as there are watches. Each key is written, and one listener's call takes 15 s, as a
 * call to a service that is down would. The member hands the waiting states to the executor again
 * and again, until that refuses one. Those listeners end, and never see another state. In the
 * control no call is slow. 0.12.0 hands each state over once, and passes.
 *
 * <p>Promises: forEach "gives each state to a listener, one after another, on an executor", and a
 * watch "always comes to the newest".
 */
public class BusyExecutorEndsListeners {
  static final int WATCHES = 50;

  public static void main(String[] args) {
    Site.run(args, BusyExecutorEndsListeners::play);
  }

  static Site.Verdict play() throws Exception {
    Table<Long> gold = new Site().up(7400, 1, 1).member().table("gold", Codecs.int64());
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(2 * WATCHES));
    Map<Integer, Long> seen = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> ends = new ArrayList<>();
    AtomicBoolean isSlow = new AtomicBoolean();
    for (int i = 0; i < WATCHES; i++) {
      int player = i;
      gold.put("p" + i, 0L);
      ends.add(
          gold.watch("p" + i)
              .forEach(
                  value -> {
                    if (isSlow.getAndSet(false)) Rig.sleep(15_000);
                    seen.put(player, value);
                  },
                  executor));
    }
    Site.need(Site.within(20, () -> seen.size() == WATCHES), "the first states");
    isSlow.set(!Site.control);
    for (int i = 0; i < WATCHES; i++) gold.put("p" + i, 1L);
    AtomicInteger most = new AtomicInteger();
    Site.need(
        Site.within(
            40,
            () -> {
              most.accumulateAndGet(executor.getQueue().size(), Math::max);
              return Collections.frequency(seen.values(), 1L) == WATCHES;
            }),
        "the second states");
    for (int i = 0; i < WATCHES; i++) gold.put("p" + i, 2L);
    Site.within(10, () -> Collections.frequency(seen.values(), 2L) == WATCHES);
    int newest = Collections.frequency(seen.values(), 2L);
    ends.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .findAny()
        .ifPresent(
            end ->
                end.exceptionally(
                    e -> {
                      Site.say(Rig.why(e));
                      return null;
                    }));
    return new Site.Verdict(
        newest < WATCHES,
        "all " + WATCHES + " listeners at the newest state",
        newest + ", and up to " + most + " tasks in the queue");
  }
}
