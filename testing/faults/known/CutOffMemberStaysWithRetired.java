import java.nio.file.*;

/**
 * On PostgreSQL all three coordinators are replaced, and a member is cut off through the last
 * replacement. The old hosts come back empty with the old file. The member reaches them first, and
 * writes no more although it then reaches the real ones. With "control" the old hosts stay down.
 */
public class CutOffMemberStaysWithRetired {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("db"), 0).start(5432);
          int[] first = {7400, 7410, 7420};
          f.coordinators = Fleet.at(first);
          f.cli("init", "--coordinators", f.coordinators);
          String url = Fleet.jdbc(5432), oldFile = Files.readString(f.config);
          f.start(first);
          Fleet.need(f.ready(120, first), "coordinators ready");
          Fleet.Member member = f.launch("member", Fleet.as(65533, f.agent(null, url))).joined();
          member.must("put ada 1");
          f.replace(7400, 7430);
          f.replace(7410, 7440);
          member.must("put bob 1");
          Fleet.cutOff(65533, "7430-7450");
          f.replace(7420, 7450);
          f.coordinators = Fleet.at(7430, 7440, 7450);
          Fleet.Member other = f.member("other", url);
          other.must("put cy 1");

          if (!f.control) {
            for (int port : first) Rig.sh("rm -r " + f.data(port));
            Files.writeString(f.config, oldFile);
            f.start(first);
            Fleet.need(f.ready(60, first), "the retired hosts");
          }
          Rig.sleep(5000);
          Fleet.need(Rig.sh("ip rule del pref 10").isEmpty(), "the link back");
          String put = member.retry(30, "put dee 1");
          other.must("put eve 1");
          Fleet.say("another member writes. The one that was cut off: " + put);
          if (put.equals("done")) return false;
          f.kill(first);
          Fleet.say("once the old hosts have stopped: " + member.retry(20, "put dee 1"));
          return true;
        });
  }
}
