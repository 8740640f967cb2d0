import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;

/**
 * A deploy that adds a field has finished: no old build runs. An import is to fill that field. One
 * instance of the new build is killed as the import starts. Until its lease has ended, each sound
 * line is called bad, with the advice to "repeat the call". The repeated import writes none of
 * them, ever. 0.9.1's command writes them all.
 *
 * <p>Promise: D10 (only bad lines are left out), D11 (a rerun writes the missing lines).
 *
 * <p>Cause: RepairCheck throws the same CodecException for a census that met a silent member as for
 * an unreadable value. ImportCommand.feed counts it as a bad line, and the lanes' marks pass it.
 *
 * <p>The control kills nobody.
 */
public class KilledMemberMakesImportDropLines {
  public record Player(long gold) {}

  public record Famous(long gold, long fame) {}

  static final int LINES = 2000;

  public static void main(String[] args) throws Exception {
    if (List.of(args).contains("instance")) {
      Leasehold.builder().coordinators(Site.at(7400)).start().table("p", Codecs.json(Famous.class));
      System.out.println("up");
      Thread.sleep(400_000);
    }
    Site.run(
        args,
        () -> {
          Site site = new Site().up(7400, 1, 1);
          try (Leasehold old = site.member()) {
            old.table("p", Codecs.json(Player.class)).put("ada", new Player(1));
          }
          Leasehold game = site.member();
          Table<Famous> players = game.table("p", Codecs.json(Famous.class));
          Process other =
              Site.java(Site.CP, "KilledMemberMakesImportDropLines", "instance").start();
          Site.need(other.getInputStream().read() > 0, "a second instance");
          // As in a fleet, the one that dies is not the owner of the table's entry.
          game.table("leasehold.schemas", Codecs.bytes()).prefer("p");
          List<String> keys = new ArrayList<>();
          StringBuilder lines = new StringBuilder();
          for (int i = 0; i < LINES; i++) {
            keys.add("p" + i);
            lines.append("{\"key\":\"p" + i + "\",\"value\":{\"gold\":5,\"fame\":9}}\n");
          }
          Files.writeString(site.dir.resolve("fame.jsonl"), lines);

          Process command = site.command("import", "p", "fame.jsonl").start();
          Rig.sleep(500);
          if (!Site.control) other.destroyForcibly();
          Site.Ran first = Site.finish(command);
          Site.say("exit " + first.exit() + ": " + first.text().lines().findFirst().orElse(""));
          Rig.sleep(5000);
          Site.say("again, " + site.cli("import", "p", "fame.jsonl"));
          int written = players.getAll(keys).size();
          return new Site.Verdict(written != LINES, LINES + " keys after the rerun", "" + written);
        });
  }
}
