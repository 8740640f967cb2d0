// The shard of a table's entry is down when a build starts that the entry would refuse: both
// builds leave out the default of lives, and that has changed. It would write the same bytes,
// so it may read, and a confirmed 3 reads as 5. With "control", the shard is up, and the build
// is refused.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;

public class UncheckedBuildReadsWrongDefault {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class OldPlayer {
    public long lives = 3;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class NewPlayer {
    public long lives = 5;
  }

  public static class NewBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(
          member,
          key ->
              member
                  .table(key.split("/")[0], Codecs.json(NewPlayer.class))
                  .withTimeout(Duration.ofMillis(700))
                  .get(key.split("/")[1])
                  .lives);
    }
  }

  public static void main(String[] args) {
    int code = 2;
    try {
      Rig rig = new Rig(1, 2, 240);
      Rig.sh("rm " + rig.dir + "/c.*");
      rig.cli(
          "init", "--coordinators", Rig.addr(0), "--shard", Rig.addr(1), "--shard", Rig.addr(2));
      rig.up();
      // Among four tables, one has its entry on the second shard and a key on the first.
      try (Leasehold old = Service.join()) {
        for (int i = 0; i < 16; i++) {
          old.table("t" + i / 4, Codecs.json(OldPlayer.class)).put("k" + i, new OldPlayer());
        }
      }
      if (args.length == 0) rig.kill(2);
      boolean wrong = false;
      try (Service build = new Service(NewBuild.class)) {
        for (int i = 0; i < 16 && !wrong; i++) {
          String read = build.ask("t" + i / 4 + "/k" + i);
          System.out.println("3 lives read as: " + read);
          wrong = read.equals("5");
        }
      }
      System.out.println(wrong ? "FAULT" : "ok");
      code = wrong ? 1 : 0;
    } catch (Throwable e) {
      e.printStackTrace();
    }
    System.exit(code);
  }
}
