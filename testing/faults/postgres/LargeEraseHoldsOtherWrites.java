import dev.leasehold.*;
import dev.leasehold.postgres.PostgresStore;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A member that uses PostgreSQL directly erases a key with 300,000 receipts. Its writes to another
 * key wait until that has ended. With "control" another member owns and erases the key.
 */
public class LargeEraseHoldsOtherWrites {
  static final Command<Long, Long, Long> SET =
      new Command<>(
          "set",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, n) -> {
            cell.set(n);
            return n;
          });

  public static void main(String[] a) {
    Fleet.run(
        () -> {
          String url = Fleet.postgres(1).url();
          new Fleet(0);
          Table<Long> gold = gold(url), guilds = List.of(a).contains("control") ? gold(url) : gold;
          gold.put("ada", 0L);
          Instant now = Instant.now();
          Rig.Tally orders =
              Rig.pump(
                  300_000,
                  2000,
                  60,
                  i -> guilds.async().apply("guild", SET, i, RequestId.of("order" + i, now)));
          Rig.say("orders: " + orders);

          long began = Rig.now(), longest = 0;
          CompletableFuture<?> erasure = guilds.async().erase("guild");
          while (!erasure.isDone()) {
            long sent = Rig.now();
            gold.put("ada", sent);
            longest = Math.max(longest, Rig.now() - sent);
          }
          erasure.join();
          long took = Rig.now() - began;
          Rig.say("the erasure took " + took + " ms, and a write to another key " + longest);
          return longest > 500 && longest > took / 2;
        });
  }

  static Table<Long> gold(String url) {
    return Leasehold.builder()
        .coordinators(Fleet.COORDINATOR)
        .store(PostgresStore.at(url))
        .timeout(Duration.ofSeconds(60))
        .register(SET)
        .start()
        .table("gold", Codecs.int64());
  }
}
