import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;

/**
 * An export from before the manual's migration is imported after it. Meanwhile the service's ten
 * instances have a rolling deploy of the same build, so ten members that have the migration run at
 * every moment. The import leaves out a thousand sound lines with "no running member has a
 * migration", and a rerun never writes them. In the control the instances stay.
 *
 * <p>Promises: "import, put and restore-key have a running member convert each value" and refuse it
 * only "if no member has the migration" (migrations.md), and a rerun "writes the lines that are
 * missing" (data.md).
 */
public class DeployMakesImportDropLines {
  record Wallet(long gold, long gems) {}

  record Player(String name, Wallet wallet) {}

  static final Codec<Player> CODEC =
      Codecs.versioned(
          Codecs.json(Player.class),
          Migration.json(1, DeployMakesImportDropLines::up, DeployMakesImportDropLines::down));
  static final int INSTANCES = 10, LINES = 100_000;

  static void up(ObjectNode player) {
    player.putObject("wallet").put("gems", 0).set("gold", player.remove("gold"));
  }

  static void down(ObjectNode player) {
    player.set("gold", player.remove("wallet").get("gold"));
  }

  public static void main(String[] args) {
    Depot.run(args, DeployMakesImportDropLines::play);
  }

  static Leasehold instance(Depot depot) throws Exception {
    Leasehold member = depot.member();
    member.table("player", CODEC).get("ada");
    return member;
  }

  static boolean play(boolean control) throws Exception {
    Depot depot = Depot.of(0, 1, 1).up();
    List<Leasehold> fleet = new ArrayList<>();
    while (fleet.size() < INSTANCES) fleet.add(instance(depot));
    fleet.get(0).table("player", CODEC).put("ada", new Player("Ada", new Wallet(5, 0)));
    depot.must("migrate", "player", "--to", "1");
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < LINES; i++) {
      lines.append("{\"key\":\"p%d\",\"value\":{\"name\":\"P\",\"gold\":%d}}\n".formatted(i, i));
    }
    Files.writeString(depot.dir.resolve("players.jsonl"), lines);

    // A small heap keeps the command from reading far ahead, so that a short file will do.
    depot.commandOptions.set(0, "-Xmx128m");
    Depot.Running command = depot.begin("import", "player", "players.jsonl");
    Depot.need(command.says("keys so far", 100), command.text());
    for (int i = 0; i < INSTANCES && !control; i++) fleet.set(i, instance(depot)).close();
    Rig.say(control ? "no deploy" : "the deploy has ended");

    report("import", command.await(250));
    report("again", depot.cli("import", "player", "players.jsonl"));
    Table<Player> players = fleet.get(0).table("player", CODEC);
    int written = 0;
    String after = null;
    do {
      Page<String> page = players.keys("p", after, 10_000);
      written += page.items().size();
      after = page.next();
    } while (after != null);
    Rig.say(written + " of " + LINES + " sound lines are written");
    return written < LINES;
  }

  static void report(String run, Depot.Said said) {
    Depot.need(said.status() == 0 || said.status() == 3, said);
    List<String> lines = said.text().lines().filter(line -> !line.endsWith("so far.")).toList();
    lines.stream().filter(line -> line.contains("is left out")).limit(1).forEach(Rig::say);
    Rig.say(
        run
            + " ["
            + said.status()
            + "] "
            + lines.stream().filter(l -> !l.startsWith("Line ")).toList());
  }
}
