import java.nio.file.*;

/**
 * The coordinators are rebuilt on one of their addresses and two new ones. A member joins them, and
 * they are lost at once. They are rebuilt again, on one of those two addresses and two more, where
 * the member never looks. With "control" the second loss comes 5 s after the member has joined.
 */
public class MemberMissesSecondRebuild {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          int[] first = {7400, 7410, 7420}, second = {7400, 7430, 7440};
          f.up(first, new int[] {7500});
          Fleet.Member member = f.member("member");
          member.must("put ada 1");
          // The pause leaves time to see who leads, since a member remembers that address.
          member.signal("STOP");
          rebuild(f, first, second);
          Fleet.need(Fleet.within(30, () -> f.leaderOf("leases") != 0), "a leader");
          int kept = f.leaderOf("leases") == 7430 ? 7440 : 7430;
          member.signal("CONT");
          Fleet.need(Fleet.within(30, () -> member.call("ready").equals("true")), "the rejoin");
          if (f.control) Rig.sleep(5000);
          rebuild(f, second, new int[] {kept, 7450, 7460});
          f.member("fresh").must("put bob 1");
          String put = member.retry(30, "put cy 1");
          Fleet.say("a new member writes. The one that ran throughout: " + put);
          return !put.equals("done");
        });
  }

  static void rebuild(Fleet f, int[] from, int[] to) throws Exception {
    f.kill(from);
    for (int port : from) Rig.sh("rm -r " + f.data(port));
    Fleet.need(f.cli("rebuild-coordinator").exit() == 0, "rebuild-coordinator");
    f.coordinators = Fleet.at(to);
    String line = "coordinators=" + f.coordinators;
    Files.writeString(
        f.config, Files.readString(f.config).replaceAll("(?m)^coordinators *=.*$", line));
    f.start(to);
    Fleet.need(f.ready(60, to), "rebuilt coordinators ready");
  }
}
