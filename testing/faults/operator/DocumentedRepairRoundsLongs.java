import dev.leasehold.*;
import java.nio.file.*;
import java.util.regex.*;

/**
 * A player has a sword with a 64-bit id. Support sets the gold with the two lines under "Repair a
 * key" in docs/data.md, which pass the whole value through jq's `fromjson`. With jq 1.6, which
 * Debian 12 has, every number above 2^53 is rounded on the way. `put` stores that and exits with 0,
 * so the player now has another sword.
 *
 * <p>Promise: that procedure mends one field (docs/data.md).
 *
 * <p>Cause: the manual names no version of jq, and `put` does not show what it changes.
 *
 * <p>In the control the id is small. With a jq that keeps such numbers the bug does not show.
 */
public class DocumentedRepairRoundsLongs {
  public record Inventory(long gold, long sword) {}

  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Inventory wanted = new Inventory(500, Site.control ? 17 : 1234567890123456789L);
          Matcher manual =
              Pattern.compile("get inventory/ada --json \\| (jq .*>ada\\.json)")
                  .matcher(Files.readString(Path.of("docs/data.md")));
          if (!manual.find()) return new Site.Verdict(false, "" + wanted, "no such procedure");
          Site site = new Site().up(7400, 1, 1);
          Table<Inventory> inventory =
              site.member().table("inventory", Codecs.json(Inventory.class));
          inventory.put("ada", new Inventory(5, wanted.sword));

          Files.writeString(site.dir.resolve("got"), site.must("get", "inventory/ada", "--json"));
          String complaint = Rig.sh("cd " + site.dir + " && cat got | " + manual.group(1));
          Site.need(complaint.isEmpty(), complaint);
          Site.say(Rig.sh("jq --version"));
          Site.Ran put =
              site.cli("put", "inventory/ada", "--file", "ada.json", "--if-version", "1");
          Site.say(put);
          Inventory now = inventory.get("ada");
          return new Site.Verdict(now.sword != wanted.sword, "" + wanted, "" + now);
        });
  }
}
