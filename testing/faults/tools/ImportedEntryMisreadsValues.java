import com.fasterxml.jackson.annotation.JsonFormat;
import dev.leasehold.*;

/**
 * The manual says to import leasehold.schemas first when tables are copied to another cluster. Here
 * a table of quests is copied from staging, whose newer build has also put a constant in front of
 * an enum that is stored by its ordinal. Production rightly refused that build. The import replaces
 * production's entries without a word. The new build is then admitted and reads a stored SWORD as a
 * DAGGER, and the build that wrote it can no longer start.
 *
 * <p>Promise: P8, S1, and "a build that was admitted once can always come back" (the Javadoc of
 * dev.leasehold).
 *
 * <p>Cause: FieldCheck.require only checks that an entry parses, and ImportLane.apply replaces the
 * present one, where it should merge them or refuse.
 *
 * <p>The control copies only the quests.
 */
public class ImportedEntryMisreadsValues {
  public static class Live {
    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    public enum Weapon {
      SWORD,
      BOW
    }

    public record Player(Weapon weapon) {}
  }

  public static class Next {
    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    public enum Weapon {
      DAGGER,
      SWORD,
      BOW
    }

    public record Player(Weapon weapon) {}
  }

  public record Quest(String title) {}

  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site live = new Site().up(7400, 1, 1), staging = new Site().up(8400, 1, 1);
          try (Leasehold game = live.member()) {
            game.table("player", Codecs.json(Live.Player.class))
                .put("ada", new Live.Player(Live.Weapon.SWORD));
          }
          try (Leasehold game = staging.member()) {
            game.table("player", Codecs.json(Next.Player.class));
            game.table("quest", Codecs.json(Quest.class)).put("q1", new Quest("Rats"));
          }
          Site.need(read(live, Next.Player.class).startsWith("refused"), "the new build refused");
          for (String table : (Site.control ? "quest" : "leasehold.schemas quest").split(" ")) {
            String file = staging.dir.resolve(table + ".jsonl").toString();
            staging.must("export", table, file);
            Site.say(table + ": " + live.cli("import", table, file));
          }
          String old = read(live, Live.Player.class), next = read(live, Next.Player.class);
          return new Site.Verdict(
              next.startsWith("reads") || !old.startsWith("reads"),
              "the live build reading SWORD, and the new one refused",
              "the new build " + next + "; the live build " + old);
        });
  }

  static String read(Site site, Class<?> type) {
    try (Leasehold game = site.member()) {
      return "reads " + game.table("player", Codecs.json(type)).get("ada");
    } catch (CodecException e) {
      return "refused: " + e.getMessage();
    }
  }
}
