import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.*;

/**
 * A record gets a JsonNode by the manual's migration for a new field. An Optional in a plain class
 * does the same. migrate switches, converts no value, and exits with 3, though each can be read.
 * The cause is the known issue that such a value cannot be written while the field is null. It
 * tests M3. The control adds a String.
 */
public class AddedOptionalStopsMigration {
  record Old(long gold) {}

  record WithNode(long gold, JsonNode extras) {}

  record WithText(long gold, String extras) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold build = site.member()) {
            build.table("player", Codecs.json(Old.class)).put("ada", new Old(100));
          }
          Migration adds = Migration.json(1, player -> {}, player -> player.remove("extras"));
          Codec<?> plain = control ? Codecs.json(WithText.class) : Codecs.json(WithNode.class);
          Rig.say("" + site.member().table("player", Codecs.versioned(plain, adds)).get("ada"));
          String migrated = site.cli("migrate", "player", "--to", "1");
          Rig.say(migrated);
          return !migrated.endsWith("[status 0]");
        });
  }
}
