import java.nio.file.*;
import java.util.*;

/**
 * One member is cut off from the coordinator, and has noted that. Then it is paused for 12 s, so
 * its note ages while the other member renews the mark. The other loses its way to the original,
 * and an asynchronous copy that lacks nothing is promoted. The other goes over, the first wakes,
 * and both databases acknowledge deposits to one key. With "control" there is no pause.
 */
public class IsolatedMemberReturnsToOriginal {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("original"), 0).start(5432);
          Fleet.Postgres copy = f.new Postgres(f.dir.resolve("copy"), 5432);
          Files.writeString(copy.data.resolve("standby.signal"), "");
          copy.start(5433, "primary_conninfo=host=127.0.0.1 user=game port=5432");
          f.upOnPostgres(null);
          String url = Fleet.jdbc(5432, 5433);
          Fleet.Member first = f.launch("first", as(65533, f.agent(null, url))).joined();
          Fleet.Member second = f.launch("second", as(65532, f.agent(null, url))).joined();
          first.must("put ada 100");
          first.must("prefer ada");
          sh("ip rule add pref 100 lookup local && ip rule del pref 0");
          sh("ip rule add pref 10 uidrange 65533-65533 dport 7400 blackhole");
          sh("ip rule add pref 12 uidrange 65533-65533 dport 5433 blackhole");
          Rig.sleep(8000);
          if (!f.control) first.signal("STOP");
          Rig.sleep(12000);
          sh("ip rule add pref 11 uidrange 65532-65532 dport 5432 blackhole");
          Rig.sleep(500);
          Fleet.need(Fleet.sql(5433, "SELECT pg_promote()").equals("t"), "promotion");
          String there = second.retry(30, "get ada");
          if (there.startsWith("!")) return false;
          there = second.retry(10, "add ada 500");
          first.signal("CONT");
          Rig.sleep(3000);
          String here = first.call("add ada 7");
          Fleet.say("ada had 100. The second adds 500: " + there + ". The first adds 7: " + here);
          return there.equals("600") && here.equals("107");
        });
  }

  static ProcessBuilder as(int user, ProcessBuilder b) {
    b.command()
        .addAll(
            0,
            List.of(
                "setpriv",
                "--reuid=" + user,
                "--regid=" + user,
                "--clear-groups",
                "--inh-caps=+dac_read_search",
                "--ambient-caps=+dac_read_search"));
    return b;
  }

  static void sh(String command) {
    String said = Rig.sh(command);
    Fleet.need(said.isEmpty(), said);
  }
}
