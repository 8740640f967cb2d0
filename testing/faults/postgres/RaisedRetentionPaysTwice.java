import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;

/**
 * The operator raises receipt-retention from 30 s to a day as docs/replication.md says: edit the
 * cluster file, and restart the coordinators and then the members. The gateway goes on purging
 * after 30 s. Within the new retention, a true retry is told "unknown", and the same name with
 * another time pays again. With "control" the gateway is restarted too.
 */
public class RaisedRetentionPaysTwice {
  static final Command<Long, Long, Long> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, gold) -> {
            cell.set(gold + (cell.get() == null ? 0 : cell.get()));
            return cell.get();
          });

  public static void main(String[] args) {
    Fleet.run(
        () -> {
          String url = Fleet.postgres(1).url();
          Fleet f = new Fleet(1, "receipt-retention=30s");
          f.up(0, url);
          Path file = f.dir.resolve("c.properties");
          Files.writeString(file, Files.readString(file).replace("retention=30s", "retention=24h"));
          f.coordinator.destroy();
          f.coordinator.waitFor();
          f.startCoordinator();
          if (args.length > 0) {
            f.gateways[0].destroy();
            f.gateways[0].waitFor();
            f.up(0, url);
          }
          Leasehold first = member().register(PAY).start();
          Rig.say("status: " + f.cli("status").replaceAll("\\s+", " "));
          RequestId id = RequestId.of("reward-1", Instant.now());
          first.table("gold", Codecs.int64()).apply("ada", PAY, 100L, id);
          first.close();
          Rig.sleep(45_000);
          Table<Long> gold = member().register(PAY).start().table("gold", Codecs.int64());
          String retry = pay(gold, id);
          String anew = pay(gold, RequestId.of("reward-1", Instant.now()));
          Rig.say(
              "the retry: " + retry + "; with a new time: " + anew + "; gold " + gold.get("ada"));
          return !retry.equals("100") || gold.get("ada") != 100;
        });
  }

  static LeaseholdBuilder member() {
    return Leasehold.builder().coordinators(Fleet.COORDINATOR);
  }

  static String pay(Table<Long> gold, RequestId id) {
    try {
      return "" + gold.apply("ada", PAY, 100L, id);
    } catch (OutcomeUnknownException | RequestIdReusedException e) {
      return Rig.why(e);
    }
  }
}
