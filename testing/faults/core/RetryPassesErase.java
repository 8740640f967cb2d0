import dev.leasehold.*;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * One thread starts an asynchronous erase, and then retries an earlier request on that key. The
 * retry is answered after the erase has committed, and yet returns normally, with the erased
 * result.
 *
 * <p>Promises: P9, one thread's writes to a key keep their order, and a retry counts as a write.
 * After an erase, a retry "that was applied throws AlreadyAppliedException" (Table.erase).
 *
 * <p>Cause: the retry's look-up reads the store while the erase's commit is still out. Repeats then
 * answers from Job.archived, and does not ask whether the ledger has been erased since.
 *
 * <p>The control waits for the erase first.
 */
public class RetryPassesErase {
  static final Command<String, String, String> MOVE_HOUSE =
      new Command<>(
          "move-house",
          1,
          Codecs.string(),
          Codecs.string(),
          (cell, address) -> {
            cell.set(address);
            return "lives at " + address;
          });

  public static void main(String[] args) {
    Site.run(
        args,
        site -> {
          Table<String> players = site.member(MOVE_HOUSE).start().table("player", Codecs.string());
          int shown = 0;
          for (int i = 0; i < 20; i++) {
            String key = "ada-" + i;
            RequestId id = RequestId.of("form-1", Instant.now());
            players.prefer(key);
            players.apply(key, MOVE_HOUSE, "1 Quay Street", id);
            Rig.sleep(50);
            CompletableFuture<Void> erase = players.async().erase(key);
            if (site.control) erase.join();
            String retry = Site.outcome(() -> players.apply(key, MOVE_HOUSE, "1 Quay Street", id));
            erase.join();
            if (!retry.startsWith("!") && shown++ == 0) Rig.say("the retry returned: " + retry);
          }
          Rig.say("expected none of 20 retries after an erase to show its result; got " + shown);
          return shown > 0;
        });
  }
}
