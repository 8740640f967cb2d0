import dev.leasehold.*;
import java.nio.file.Files;

/**
 * A shard of three takes about 90 small writes a second. One server dies, and is replaced by one
 * whose syncs take 600 ms. The new server is soon ready and keeps up, a second behind, but it never
 * joins the quorum, so replace does not end and the group stays one fault from a stop. In the
 * control nothing is written meanwhile. 0.9.1 finishes under the same load in under 30 s.
 *
 * <p>Promise: replace works while the cluster serves (docs/servers.md).
 *
 * <p>Cause: CatchUpMargin allows only the entries of the last 250 to 500 ms. Under steady writes, a
 * follower's answer always lacks those of one or two of its syncs, however few bytes they are.
 */
public class ReplaceNeverTakesSlowServer {
  public static void main(String[] args) {
    Yard.run(args, ReplaceNeverTakesSlowServer::run);
  }

  static boolean run(Yard y) throws Exception {
    y.allowSlowDisks();
    y.up(new int[] {11}, new int[] {21, 22, 23});
    Table<Long> gold =
        Leasehold.builder().coordinators(Yard.at(11)).start().table("gold", Codecs.int64());
    Yard.need(Yard.within(30, () -> SlowDiskBlocksElection.writes(gold)), "a first write");
    Thread load =
        new Thread(
            () -> {
              for (; ; Rig.sleep(10)) gold.async().put("ada", Rig.now());
            });
    if (!y.control) load.start();

    y.kill(23);
    Yard.Job replace = y.job("replace", "--old", Yard.at(23), "--new", Yard.at(24));
    Yard.need(Yard.within(60, () -> Files.readString(y.config).contains(Yard.at(24))), "the edit");
    y.delaySyncs(600, 24);
    y.start(24);
    Yard.need(y.ready(90, 24), "the new server has caught up");
    long ready = Rig.now();
    Yard.Ran ran = replace.end(60);
    long took = Rig.now() - ready;
    if (ran.exit() != 0) Yard.say(y.cli("status").toString());
    y.last =
        "expected replace to end once the new server is ready, got %s after %d ms"
            .formatted(ran.exit() == -1 ? "no end" : "exit " + ran.exit(), took);
    return ran.exit() != 0;
  }
}
