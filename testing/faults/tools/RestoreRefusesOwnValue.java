import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.core.type.TypeReference;
import dev.leasehold.*;
import java.time.Duration;
import java.util.*;

/**
 * One unchanged build writes a value, reads it, and overwrites it. History.restore then says that
 * no build can read the first value, and `import` leaves it out of the table's own export. The
 * values: an empty Optional as a whole value, an enum that is stored as an object, and a list of
 * one object that is stored unwrapped. 0.9.1 restores all three, and imports the first.
 *
 * <p>Promise: D7, and History.restore, which refuses only what no build could read.
 *
 * <p>Cause: PartCheck takes no null for Step.VALUE, whatever its type. The entry has no fields for
 * the other two objects, so StoredFields calls them strangers.
 *
 * <p>The control stores a present Optional, a null for the enum, and a list of two. With "0.9.1"
 * the first values are stored by that release.
 */
public class RestoreRefusesOwnValue {
  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  public enum Grade {
    RARE;

    public String getName() {
      return name();
    }

    @JsonCreator
    static Grade of(@JsonProperty("name") String name) {
      return valueOf(name);
    }
  }

  public record Sword(int damage, Grade grade) {}

  public record Gem(int size) {}

  public record Bag(
      @JsonFormat(
              with = {
                JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY,
                JsonFormat.Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED
              })
          List<Gem> gems) {}

  static final List<String> refused = new ArrayList<>();

  public static void main(String[] args) throws Exception {
    if (List.of(args).contains("0.9.1")) {
      String jars = System.getenv("WORK") + "/classes:" + System.getenv("JARS_0_9_1");
      System.exit(Site.java(jars, "RestoreRefusesOwnValue").inheritIO().start().waitFor());
    }
    Site.run(
        args,
        () -> {
          Site site = new Site().up(7400, 1, 1);
          boolean plain = Site.control;
          Codec<Optional<String>> guild = Codecs.json(new TypeReference<Optional<String>>() {});
          check(site, "guild", guild, Optional.ofNullable(plain ? "a" : null), Optional.of("b"));
          Sword sword = new Sword(9, plain ? null : Grade.RARE);
          check(site, "sword", Codecs.json(Sword.class), sword, new Sword(0, null));
          Bag bag = new Bag(plain ? List.of(new Gem(1), new Gem(2)) : List.of(new Gem(1)));
          check(site, "bag", Codecs.json(Bag.class), bag, new Bag(List.of()));
          return new Site.Verdict(!refused.isEmpty(), "no refusal", refused.toString());
        });
  }

  static <V> void check(Site site, String name, Codec<V> codec, V first, V second)
      throws Exception {
    try (Leasehold game = site.member()) {
      Table<V> table = game.table(name, codec);
      History<V> history = table.history();
      history.keepFor(Duration.ofDays(1));
      table.put("ada", first);
      Site.need(first.equals(table.get("ada")), "a sound value");
      History.State<V> state = history.list("ada", null, 1).entries().get(0).after();
      site.must("export", name, name + ".jsonl");
      table.put("ada", second);
      try {
        history.restore("ada", state, history.list("ada", null, 1).version(), null);
      } catch (CodecException e) {
        Site.say(e);
        refused.add("restore of " + name);
      }
      Site.Ran imported = site.cli("import", name, name + ".jsonl");
      if (imported.exit() != 0) refused.add("import of " + name);
    }
  }
}
