import dev.leasehold.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A member for timing an upgrade, on either release: {@code UpgradeAtSize load|play KEYS}. It loads
 * numbers, or makes 3,000 calls a second on keys drawn evenly from all, a third of them writes. A
 * key's value is always its number. Each second it prints the time, and how many calls succeeded,
 * failed and were wrong. See journal/network/upgrade-with-a-stop.md.
 */
public class UpgradeAtSize {
  public static void main(String[] args) throws Exception {
    int keys = Integer.parseInt(args[1]);
    Leasehold member =
        Leasehold.builder()
            .coordinators("127.0.0.1:7400")
            .startTimeout(Duration.ofMinutes(10))
            .start();
    Table<Long> table = member.table("gold", Codecs.int64());
    for (int from = 0; args[0].equals("load") && from < keys; ) {
      Map<String, Long> some = new HashMap<>();
      for (long i = from; i < from + 100_000; i++) some.put("player-" + i, i);
      try {
        table.withTimeout(Duration.ofSeconds(30)).putAll(some);
        from += some.size();
        System.out.println("loaded " + from + ", owns " + member.stats().ownedKeys());
      } catch (RuntimeException e) {
        System.out.println("again after " + e);
      }
    }
    AtomicLongArray counts = new AtomicLongArray(3);
    var clock = Executors.newScheduledThreadPool(2);
    Runnable calls =
        () -> {
          for (int i = 0; i < 30; i++) {
            long n = ThreadLocalRandom.current().nextLong(keys);
            String key = "player-" + n;
            (i % 3 == 0 ? table.async().put(key, n).thenApply(none -> n) : table.async().get(key))
                .whenComplete(
                    (got, e) -> counts.incrementAndGet(e != null ? 1 : Objects.equals(got, n) ? 0 : 2));
          }
        };
    clock.scheduleAtFixedRate(calls, 0, 10, TimeUnit.MILLISECONDS);
    clock.scheduleAtFixedRate(
        () ->
            System.out.printf(
                "%d ok %d failed %d wrong %d%n",
                System.currentTimeMillis() / 1000,
                counts.getAndSet(0, 0),
                counts.getAndSet(1, 0),
                counts.getAndSet(2, 0)),
        1,
        1,
        TimeUnit.SECONDS);
  }
}
