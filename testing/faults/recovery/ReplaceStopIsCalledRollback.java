import java.nio.file.Files;
import java.util.*;

/**
 * One of a shard's six servers dies, and `replace` edits the file. Before the new server has been
 * taken, the other five restart on their own, whole disks. The shard then waits for the dead one.
 *
 * <p>Promise: `status` names a group that lacks data, and the logs give the cause
 * (docs/recovery.md). Here both say that the disks are older than what was committed, and send the
 * operator to a backup or to trust-disk. Nothing names the dead server, which no longer is in the
 * file, and whose start on an empty folder is the cure.
 *
 * <p>Cause: LostData.in counts the file's replicas, and not those of their logs. RestartRule.loss
 * says ROLLED_BACK at the new server, since no candidate has asked it for a vote.
 *
 * <p>The control starts the dead server empty 3 s later. "three" takes a shard of three.
 */
public class ReplaceStopIsCalledRollback {
  public static void main(String[] args) {
    Camp.run(
        args,
        camp -> {
          int[] all = {7500, 7510, 7520, 7530, 7540, 7550};
          if (camp.args.contains("three")) all = Arrays.copyOf(all, 3);
          int[] others = Arrays.copyOfRange(all, 1, all.length);
          camp.up(new int[] {7400}, all);
          camp.operate("put", "player/ada", "rich");
          camp.kill(7500);
          Process replace =
              camp.command("replace", "--old", Camp.at(7500), "--new", Camp.at(7560)).start();
          Camp.need(Camp.within(60, () -> Files.readString(camp.config).contains(":7560")), "edit");
          camp.kill(others);
          camp.start(others);
          camp.start(7560);
          for (int p : others) Camp.need(Camp.within(60, () -> Camp.listens(p)), "listening");
          Rig.sleep(3000);
          if (camp.control) camp.loseDisks(7500);
          Rig.sleep(25_000);
          String said = camp.cli("status").text() + "\n" + camp.log(7560);
          said.lines().filter(l -> l.length() > 120).limit(2).forEach(Rig::say);
          boolean names =
              said.contains(Camp.at(7500))
                  && camp.log(7510).contains("log lists [" + Camp.at(7500));
          if (!camp.control) camp.loseDisks(7500);
          Camp.need(replace.waitFor() == 0, "replace");
          Camp.need(camp.operate("get", "player/ada").contains("rich"), "no loss");
          boolean blames =
              said.contains("disks are older") || said.contains("no replica has it now");
          return new Camp.Verdict(
              blames || !(names || camp.control),
              "the dead server's name, and no word of lost data",
              "name: " + names + ", that word: " + blames);
        });
  }
}
