import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.http.LeaseholdHttp;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A member for {@code run}: {@code Member TABLE ADDRESS}. It fills and owns that table, times the
 * calls in Java that the load will make over HTTP, and then serves.
 */
public class Member {
  private static final int KEYS = 100_000;
  private static final int TIMED_CALLS = 4000;

  record Item(String kind, int count) {}

  /** About 500 bytes. */
  record Player(long gold, List<Item> items) {}

  static final Command<Player, Long, Long> EARN =
      new Command<>(
          "earn",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, gold) -> {
            cell.set(new Player(cell.get().gold + gold, cell.get().items));
            return cell.get().gold;
          });

  public static void main(String[] args) {
    Leasehold member =
        Leasehold.builder()
            .coordinators("127.0.0.1:7400")
            .movePolicy(MovePolicy.NEVER_MOVE)
            .register(EARN)
            .start();
    Table<Player> own = member.table(args[0], Codecs.json(Player.class));
    Table<Player> far = member.table("far", Codecs.json(Player.class));
    List<Item> items = IntStream.range(0, 16).mapToObj(i -> new Item("sword-" + i, i)).toList();
    Map<String, Player> all =
        IntStream.range(0, KEYS)
            .boxed()
            .collect(Collectors.toMap(i -> "p" + i, i -> new Player(i, items)));
    own.putAll(all);
    for (int from = 0; from < KEYS; from += 1000) {
      IntStream.range(from, from + 1000)
          .mapToObj(i -> own.async().prefer("p" + i))
          .toList()
          .forEach(CompletableFuture::join);
    }
    if (!args[0].equals("far")) {
      time("read near", own::get);
      time("read far", far::get);
      time(
          "earn near",
          key -> own.apply(key, EARN, 1L, RequestId.of(System.nanoTime(), Instant.now())));
    }
    LeaseholdHttp.start(member, args[1]);
    System.out.println("ready");
  }

  /** The first of its two rounds warms up. The keys are drawn as in {@code load.lua}. */
  private static void time(String name, Consumer<String> call) {
    Random random = new Random();
    long[] nanos = new long[TIMED_CALLS];
    for (int i = 0; i < 2 * TIMED_CALLS; i++) {
      String key = "p" + ((int) Math.pow(KEYS, random.nextDouble()) - 1);
      long start = System.nanoTime();
      call.accept(key);
      nanos[i % TIMED_CALLS] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s, in Java: p50 %d us, p99 %d us%n",
        name, nanos[TIMED_CALLS / 2] / 1000, nanos[TIMED_CALLS * 99 / 100] / 1000);
  }
}
