import com.fasterxml.jackson.core.type.*;
import com.fasterxml.jackson.databind.*;
import dev.leasehold.*;
import java.util.*;

/**
 * A service's mapper sorts maps by their keys. It stores rankings, the winner first, in maps that
 * are declared as LinkedHashMap: one in a list, and one as a table's whole value. Each put returns,
 * and another member reads another winner.
 *
 * <p>Promise: P8, and "Your mapper may sort a set or a map, unless it is declared as a
 * LinkedHashSet or LinkedHashMap" (the Javadoc of Codecs.json). A refused put would keep it too.
 *
 * <p>Cause: Comparison.fields asks declaresOrder only of a field's raw class, so never of an
 * element, a map's value, an Optional's content or the whole value.
 *
 * <p>In the control the mapper does not sort.
 */
public class NestedLinkedMapLosesOrder {
  record Race(LinkedHashMap<String, Integer> ranking) {}

  record Season(List<LinkedHashMap<String, Integer>> rankings) {}

  static <V> boolean changes(
      Leasehold writer, Leasehold reader, String table, Codec<V> codec, V value) {
    try {
      writer.table(table, codec).put("north", value);
    } catch (CodecException e) {
      Rig.say(table + ": refused. " + e.getMessage());
      return false;
    }
    V read = reader.table(table, codec).get("north");
    Rig.say(table + ": put " + value + ", and read " + read);
    return !read.toString().equals(value.toString());
  }

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          Rig rig = new Rig(1, 1, 120).up();
          Leasehold a = rig.member(), b = rig.member();
          ObjectMapper mapper =
              new ObjectMapper()
                  .configure(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS, !control);
          LinkedHashMap<String, Integer> ranking = new LinkedHashMap<>();
          ranking.put("zoe", 90);
          ranking.put("ada", 90);
          var whole = new TypeReference<LinkedHashMap<String, Integer>>() {};
          return changes(a, b, "race", Codecs.json(mapper, Race.class), new Race(ranking))
              | changes(
                  a, b, "season", Codecs.json(mapper, Season.class), new Season(List.of(ranking)))
              | changes(a, b, "ranking", Codecs.json(mapper, whole), ranking);
        });
  }
}
