import dev.leasehold.*;
import java.nio.file.*;

/**
 * An import runs to its end, and leaves out the lines that have a field which no build has yet. As
 * it advises, the operator mends those in a file of their own, and the players then earn gold.
 * After the deploy that adds the field, the first import is run again, as by a deploy script. It
 * should write nothing. It overwrites those players' confirmed gold, and exits 0.
 *
 * <p>Promise: D11 (a rerun writes nothing if the import had finished; "it undoes nothing that the
 * game has done since").
 *
 * <p>Cause: nothing records that an import has finished. A lane's mark is its last good line
 * (ImportCommand.feed), and what is good depends on the table's entry at the time of the run.
 *
 * <p>The control has no deploy between the runs.
 */
public class FinishedImportOverwritesGame {
  public record Player(long gold) {}

  public record FamousPlayer(long gold, long fame) {}

  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site().up(7400, 1, 1);
          Files.writeString(
              site.dir.resolve("seed.jsonl"),
              """
              {"key":"ada","value":{"gold":5,"fame":0}}
              {"key":"bo","value":{"gold":7}}
              """);
          Files.writeString(
              site.dir.resolve("mended.jsonl"), "{\"key\":\"ada\",\"value\":{\"gold\":5}}\n");
          try (Leasehold old = site.member()) {
            Table<Player> players = old.table("player", Codecs.json(Player.class));
            Site.Ran first = site.cli("import", "player", "seed.jsonl");
            Site.say(first);
            Site.need(first.exit() == 3, "one bad line");
            site.must("import", "player", "mended.jsonl");
            players.update("ada", ada -> new Player(ada.gold() + 1000));
            Site.say(site.cli("import", "player", "seed.jsonl"));
          }
          if (!Site.control) site.member().table("player", Codecs.json(FamousPlayer.class));
          Site.Ran again = site.cli("import", "player", "seed.jsonl");
          String ada = site.must("get", "player/ada").replaceAll("(?s).*value +", "");
          return new Site.Verdict(
              !ada.contains("1005"), "nothing written, and 1005 gold", ada + " after " + again);
        });
  }
}
