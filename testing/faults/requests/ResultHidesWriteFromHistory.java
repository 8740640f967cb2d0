import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * An update stores a player's blob of nine bytes, 00c4f1e09b7d52a6e3. It returns, and the value is
 * stored. But it is in neither the history nor the changes, outcomeOf calls it refused, and from
 * then on the key's history throws where it should show the earlier writes. A command that returns
 * those bytes does the same, whatever it stores.
 *
 * <p>Promises: P11, P12, H1, F2, R8. The guide's limits reserve only 12 other bytes, and refuse
 * them.
 *
 * <p>Cause: those bytes are the library's own result for a compareAndSet that found another value.
 * Receipt.effect looks for them in every call's result, and Recorder.record goes by that.
 *
 * <p>The control changes the last byte. With "postgres" the store is PostgreSQL.
 */
public class ResultHidesWriteFromHistory {
  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Leasehold member = desk.member().start();
          Table<byte[]> saves = member.table("save", Codecs.bytes());
          saves.history().keepFor(Duration.ofDays(1));
          saves.changes().keepFor(Duration.ofDays(1));
          byte[] blob =
              HexFormat.of().parseHex(desk.control ? "00c4f1e09b7d52a6e4" : "00c4f1e09b7d52a6e3");
          RequestId id = RequestId.of("upload-2", Instant.now());
          saves.put("ada", new byte[] {1});
          saves.update("ada", "upload", old -> blob, id);
          Desk.need(Arrays.equals(saves.get("ada"), blob), "the update is stored");
          saves.put("ada", new byte[] {3});

          RequestOutcome said = member.outcomeOf(id, saves.key("ada"));
          List<History.Kind> changes = new ArrayList<>();
          saves.changes().forEach(change -> changes.add(change.kind()));
          String history =
              Desk.outcome(() -> saves.history().list("ada", null, 10).entries().size());
          Rig.say(
              "expected APPLIED, 3 changes and 3 entries; got "
                  + said
                  + ", "
                  + changes
                  + " and "
                  + history);
          return said != RequestOutcome.APPLIED || changes.size() != 3 || !history.equals("3");
        });
  }
}
