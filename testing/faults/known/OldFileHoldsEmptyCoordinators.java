import java.nio.file.*;

/**
 * Two coordinators are replaced, and then all three are lost. A shard restarts with the cluster
 * file from before, and the coordinators come back empty. They admit no member. With "control" the
 * shard has the present file.
 */
public class OldFileHoldsEmptyCoordinators {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.up(new int[] {7400, 7410, 7420}, new int[] {7500});
          String oldFile = Files.readString(f.config);
          Fleet.Member member = f.member("member");
          member.must("put ada 1");
          f.replace(7410, 7430);
          f.replace(7420, 7440);
          String newFile = Files.readString(f.config);
          int[] present = {7400, 7430, 7440};
          f.kill(present);
          for (int port : present) Rig.sh("rm -r " + f.data(port));

          f.stop(7500);
          if (!f.control) Files.writeString(f.config, oldFile);
          f.start(7500);
          Fleet.need(Fleet.within(60, () -> f.log(7500).contains("is waiting")), "the shard back");
          Files.writeString(f.config, newFile);
          f.start(present);
          String put = member.retry(30, "put bob 1");
          String held = Rig.sh("grep -h 'will not serve' " + f.dir + "/74*.log | cut -c1-260");
          Fleet.say("put(bob, 1): " + put + "\n" + held);
          return !put.equals("done") && !held.isEmpty();
        });
  }
}
