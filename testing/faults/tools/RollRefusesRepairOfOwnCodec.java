import dev.leasehold.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;

/**
 * A cluster is at step 5 of the roll from 0.12.0: its servers and commands are new, and its member
 * is still old. That member serves a table with a codec of its own. `put` and `import` of a sound
 * value are refused, since "no member that has opened it answers. Start one". In the control the
 * member is new.
 *
 * <p>Promises (upgrading.md): "Use the new release's commands from now on", and "Deploy the members
 * at any pace". (data.md): "a member that has opened the table must be running".
 */
public class RollRefusesRepairOfOwnCodec {
  static final class Items implements Codec<List<String>> {
    public byte[] encode(List<String> items) {
      return String.join(",", items).getBytes(StandardCharsets.UTF_8);
    }

    public List<String> decode(byte[] bytes) {
      return List.of(new String(bytes, StandardCharsets.UTF_8).split(","));
    }
  }

  public static void main(String[] args) throws Exception {
    if (args.length > 0 && args[0].equals("serve")) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("bags", new Items()).put("ada", List.of("sword"));
      System.out.println("serving");
      Thread.sleep(Long.MAX_VALUE);
    }
    Site.run(args, RollRefusesRepairOfOwnCodec::play);
  }

  static Site.Verdict play() throws Exception {
    String old = System.getenv("JARS_0_12_0");
    Site site = new Site();
    site.jars = old;
    site.up(7400, 1, 1);
    site.must("put", "notes/first", "in use");
    site.jars = Site.CP;
    for (int port : site.all()) {
      site.stop(port);
      site.start(port);
      Site.need(site.ready(60, port), "a new server");
    }
    String jars = Site.control ? Site.CP : Site.CP.split(":")[0] + ":" + old;
    Site.java(jars, "RollRefusesRepairOfOwnCodec", "serve", site.coordinators)
        .redirectErrorStream(true)
        .redirectOutput(site.dir.resolve("game.log").toFile())
        .start();
    Site.need(Site.within(60, () -> site.log("game").contains("serving")), "the game");
    Site.Ran put = site.cli("put", "bags/ada", "sword,shield");
    site.must("export", "bags", "bags.jsonl");
    Site.Ran imported = site.cli("import", "bags", "bags.jsonl");
    return new Site.Verdict(
        put.exit() != 0 || imported.exit() != 0, "both succeed", put + "; " + imported);
  }
}
