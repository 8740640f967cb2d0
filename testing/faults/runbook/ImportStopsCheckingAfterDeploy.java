import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;

/**
 * The service has one rolling deploy of the same build while a long import runs: the new instance
 * is ready and has opened the table before the old one closes. The file's last line has a value
 * that the class's constructor refuses. The import stores it over a sound player and exits with 0,
 * and the game can read that player no more. In the control the old instance stays, and the line is
 * left out and named.
 *
 * <p>Promise (data.md): "put and import refuse a value that does not fit the table. They have none
 * of your classes, so they ask a running member to decode it. Keep your service running meanwhile".
 */
public class ImportStopsCheckingAfterDeploy {
  record Player(long gold) {
    Player {
      if (gold < 0) throw new IllegalArgumentException("no debts");
    }
  }

  public static void main(String[] args) {
    Depot.run(args, ImportStopsCheckingAfterDeploy::play);
  }

  static Table<Player> players(Leasehold member) {
    return member.table("player", Codecs.json(Player.class));
  }

  static boolean play(boolean control) throws Exception {
    Depot depot = Depot.of(0, 1, 1).up();
    Leasehold old = depot.member();
    players(old).put("ada", new Player(500));
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 120_000; i++) {
      lines.append("{\"key\":\"p%d\",\"value\":{\"gold\":%d}}\n".formatted(i, i));
    }
    lines.append("{\"key\":\"ada\",\"value\":{\"gold\":-1}}\n");
    Files.writeString(depot.dir.resolve("players.jsonl"), lines);

    // A small heap keeps the command from reading far ahead, so that a short file will do.
    depot.commandOptions.set(0, "-Xmx128m");
    Depot.Running command = depot.begin("import", "player", "players.jsonl");
    Depot.need(command.says("keys so far", 100), command.text());
    Leasehold fresh = depot.member();
    players(fresh).put("bo", new Player(1));
    if (!control) old.close();
    Depot.need(!command.text().contains("left out"), "the deploy came too late");
    Rig.say("the new instance serves");

    Depot.Said said = command.await(250);
    Rig.say("import: " + said.toString().replaceAll("\\d+ keys so far.\n", ""));
    Depot.need(said.status() == 0 || said.status() == 3, "the import ended");
    try {
      Rig.say("ada is " + players(fresh).get("ada"));
      return false;
    } catch (CodecException e) {
      Rig.say("ada cannot be read: " + e.getMessage());
      return true;
    }
  }
}
