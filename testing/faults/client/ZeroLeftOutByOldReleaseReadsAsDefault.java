// A build on 0.7.2 (JARS_0_7_2) leaves out 0 lives, and writes no entry for its table. The deploy
// that upgrades also gives missing lives a default, and reads 3. With "control", one life is left.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;

public class ZeroLeftOutByOldReleaseReadsAsDefault {
  public record OldPlayer(@JsonInclude(JsonInclude.Include.NON_DEFAULT) long lives) {}

  public static class NewPlayer {
    public long lives = 3;
  }

  public static class OldBuild {
    public static void main(String[] args) {
      try (Leasehold member = Service.join()) {
        OldPlayer ada = new OldPlayer(Long.parseLong(args[0]));
        member.table("player", Codecs.json(OldPlayer.class)).put("ada", ada);
      }
      System.exit(0);
    }
  }

  public static void main(String[] args) {
    long lives = args.length > 0 ? 1 : 0;
    Service.checkAfterUpgrade(
        System.getenv("JARS_0_7_2"),
        OldBuild.class,
        "" + lives,
        () -> {
          try (Leasehold member = Service.join()) {
            long read = member.table("player", Codecs.json(NewPlayer.class)).get("ada").lives;
            System.out.println("the old build leaves " + lives + ", and the new one reads " + read);
            return read != lives;
          }
        });
  }
}
