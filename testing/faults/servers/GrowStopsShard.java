import dev.leasehold.*;
import java.nio.file.Files;
import java.time.Duration;

/**
 * A shard of three is loaded with 400 MB, as by an import, and then grown to six. Its new servers
 * share a link of 500 Mbit/s. Nothing fails, yet the shard takes no write for about as long as the
 * copy takes. With "control", 1,500 small writes come between the load and the command, and the
 * same copy costs no call.
 *
 * <p>Promise: during grow "the cluster serves meanwhile"; the leader fills the new servers, "and
 * then takes all of them in one step" (docs/internals/replication.md).
 *
 * <p>Cause: RaftSetup leaves JRaft's catch-up margin at 1,000 entries, and a shard's entry holds up
 * to 1 MiB. So a new server counts as filled while it lacks up to a gigabyte, here at its first
 * answer. From then on each commit needs one of the new servers, and LeaderTerm.endRound confirms
 * no read until the change is over.
 */
public class GrowStopsShard {
  public static void main(String[] args) {
    Yard.run(args, GrowStopsShard::run);
  }

  static boolean run(Yard y) throws Exception {
    int[] added = {24, 25, 26};
    y.up(new int[] {11}, new int[] {21, 22, 23});
    Leasehold member = Leasehold.builder().coordinators(Yard.at(11)).start();
    Table<byte[]> saves = member.table("save", Codecs.bytes()).withTimeout(Duration.ofSeconds(30));
    Table<Long> gold = member.table("gold", Codecs.int64());
    byte[] value = Rig.noise(500_000);
    Yard.need(Rig.pump(800, 16, 90, i -> saves.async().put("k" + i, value)).ok() == 800, "load");
    for (long i = 0; i < (y.control ? 1500 : 1); i++) {
      gold.withTimeout(Duration.ofSeconds(30)).put("ada", i);
    }

    String link = "tc qdisc add dev lo root handle 1: htb";
    link += " && tc class add dev lo parent 1: classid 1:1 htb quantum 65536 burst 1m rate 500mbit";
    link += " && tc filter add dev lo parent 1: protocol ip u32";
    String said = Rig.sh(link + " match ip dst 127.0.1.24/30 flowid 1:1");
    Yard.need(said.isEmpty(), said);

    Yard.Job grow = y.job("grow", "shard-0", Yard.at(added));
    Yard.need(Yard.within(60, () -> Files.readString(y.config).contains(Yard.at(26))), "the edit");
    y.start(added);
    long lastWrite = Rig.now(), longest = 0, failed = 0;
    for (long end = Rig.now() + 150_000; grow.process.isAlive() && Rig.now() < end; ) {
      try {
        gold.put("ada", Rig.now());
        longest = Math.max(longest, Rig.now() - lastWrite);
        Rig.sleep(100);
        lastWrite = Rig.now();
      } catch (NotAppliedException | OutcomeUnknownException e) {
        Yard.say(Rig.why(e));
        longest = Math.max(longest, Rig.now() - lastWrite);
        failed++;
      }
    }
    Yard.Ran grown = grow.end(0);
    Yard.need(grown.exit() == 0, "grow: " + grown);
    y.last =
        "expected no write to fail during grow, got %d, and %d ms without a write"
            .formatted(failed, longest);
    return failed > 0;
  }
}
