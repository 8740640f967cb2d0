import dev.leasehold.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;

/**
 * A follower of a shard of three is stopped while 60 MB are written, and is started again on its
 * own folder. Meanwhile one bit has flipped in an entry of the leader's log. The other two disks
 * are sound. Exit 1 if the shard takes no write 30 s later. The damaged server's advice is to wait
 * until the others have caught up, which they never do. The control flips nothing. Belongs in
 * operator/.
 */
public class RottenLogStopsShard {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          Ops o = new Ops(Ops.at(0), Ops.at(1, 2, 3)).up();
          Table<byte[]> table = o.member().table("t", Codecs.bytes());
          String follower = Ops.at(o.leader("shard-0").equals(Ops.at(3)) ? 2 : 3);
          o.stop(follower);
          String mark = "the entry that rots";
          table.put("first", mark.getBytes(StandardCharsets.UTF_8));
          for (int i = 0; i < 120; i++) table.put("k" + i, Rig.noise(500_000));

          String leader = o.leader("shard-0");
          int found = 0;
          try (var files = Files.list(o.data(leader).resolve("shard-0/log"))) {
            for (Path file : files.toList()) {
              int at = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(mark);
              if (at < 0) continue;
              found++;
              try (var log = new java.io.RandomAccessFile(file.toFile(), "rw")) {
                log.seek(at);
                log.write(mark.charAt(0) ^ (control ? 0 : 1));
              }
            }
          }
          Ops.need(found == 1, "the entry is in " + found + " files");

          o.start(follower);
          if (!o.servers.get(follower).says("ready " + follower, 30)) {
            if (!o.servers.get(leader).process().isAlive())
              o.start(leader); // As a supervisor would.
            Rig.sleep(10_000);
          }
          try {
            table.put("last", new byte[1]);
            return false;
          } catch (NotAppliedException | OutcomeUnknownException e) {
            Ops.say(e);
            Ops.say("the old leader: " + o.servers.get(leader).out().strip());
            Ops.say(o.run("status"));
            return true;
          }
        });
  }
}
