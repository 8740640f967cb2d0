import dev.leasehold.*;
import java.nio.file.Files;

/**
 * The fleet has version 0, which keeps a player's fame. One canary has version 1, which discards
 * it. The operator exports the table, edits the gold, and imports that file. Whenever the canary is
 * the member that checks the values, they are stored in version 0 with no fame, and the command
 * exits with 0. So it is with put. It tests M7, and "What a client or a file sends drops no field
 * in silence". In the control no canary runs.
 */
public class ImportBesideCanaryLosesField {
  record Old(long gold, long fame) {}

  record New(long gold) {}

  static final Migration DROPS_FAME =
      Migration.json(1, player -> player.remove("fame"), player -> player.put("fame", 0))
          .discarding("$.fame");

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          Table<Old> players = site.member().table("player", Codecs.json(Old.class));
          for (int i = 0; i < 20; i++) players.put("p" + i, new Old(100, 7));
          if (!control) {
            site.member().table("player", Codecs.versioned(Codecs.json(New.class), DROPS_FAME));
          }
          site.must("export", "player", "players.jsonl");
          String lines = Files.readString(site.dir.resolve("players.jsonl"));
          for (int run = 0; run < 10; run++) {
            // Each file is another, since a finished import is not run again.
            String file = run + ".jsonl";
            Files.writeString(site.dir.resolve(file), lines.replace(":100,", ":" + run + ","));
            Rig.say(site.cli("import", "player", file));
            int lost = 0;
            for (int i = 0; i < 20; i++) lost += players.get("p" + i).fame() == 7 ? 0 : 1;
            Rig.say(lost + " of 20 have lost their fame, such as " + players.get("p0"));
            if (lost > 0) return true;
          }
          return false;
        });
  }
}
