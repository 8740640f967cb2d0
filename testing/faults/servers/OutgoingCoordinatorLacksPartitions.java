import dev.leasehold.*;
import java.nio.file.Files;

/**
 * The directory has been given four partitions by set-partitions. One of three coordinators loses
 * its disk and is replaced. Just after the lease group has taken the successor, another coordinator
 * restarts, so the partitions that have yet to be changed wait for the dead one. As the manual
 * says, that one is started empty, with the edited file. It runs only the partition that the
 * cluster began with, so the others never elect a leader: their keys cannot be written, and replace
 * waits. With "control" the cluster begins with its four partitions, and the same steps bring it
 * back.
 *
 * <p>Promise: "No leader, since one of three replicas is dead and another has restarted: Start the
 * dead one, empty if need be. During its replace the edited file will do" (docs/recovery.md), at
 * any stage of that replace (since 0.9.1).
 *
 * <p>Cause: an empty coordinator learns of added partitions only from the lease group's log
 * (Roles.start, Partitions.follow), and the lease group no longer sends this one its log.
 * OutgoingServer.successorOf has asked for the live partitions, but passes on only the file.
 */
public class OutgoingCoordinatorLacksPartitions {
  public static void main(String[] args) {
    Yard.run(args, OutgoingCoordinatorLacksPartitions::run);
  }

  static boolean run(Yard y) throws Exception {
    String coordinators = Yard.at(11, 12, 13), first = y.control ? "4" : "1";
    y.cli("init", "--coordinators", coordinators, "--shard", Yard.at(21), "--directories", first);
    y.start(11, 12, 13, 21);
    Yard.need(y.ready(90, 11, 12, 13, 21), "servers ready");
    Yard.need(y.cli("set-partitions", "4").exit() == 0, "set-partitions");
    Table<Long> gold =
        Leasehold.builder().coordinators(coordinators).start().table("gold", Codecs.int64());
    Yard.need(Yard.within(30, () -> newKeysWritten(gold) == 40), "writes");

    y.kill(13);
    y.wipe(13);
    Yard.Job replace = y.job("replace", "--old", Yard.at(13), "--new", Yard.at(14));
    Yard.need(Yard.within(60, () -> Files.readString(y.config).contains(Yard.at(14))), "the edit");
    y.start(14);
    for (long end = Rig.now() + 60_000; !replace.text().contains("leases is now"); Rig.sleep(2)) {
      Yard.need(Rig.now() < end, "the lease group's change");
    }
    y.kill(12);
    y.start(12);
    Yard.need(!y.ready(10, 12), "partitions that wait for the dead server");

    y.start(13);
    long[] written = {0};
    boolean served = Yard.within(45, () -> (written[0] = newKeysWritten(gold)) == 40);
    Yard.say("status gives " + y.cli("status"));
    Yard.say("replace gives " + replace.end(served ? 30 : 0));
    y.last =
        "expected all of 40 new keys to be written once the outgoing server runs, got "
            + written[0];
    return !served;
  }

  static long newKeysWritten(Table<Long> table) throws Exception {
    long now = Rig.now();
    return Rig.pump(40, 40, 10, i -> table.async().put(now + "-" + i, i)).ok();
  }
}
