package dev.leasehold.internal.version;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The fields in some JSON that the classes of one {@link Layout} list in {@code Retired}. */
public final class RetiredFields {
  private static final Set<String> COLLECTIONS = Set.of("list", "set", "map", "unordered-map");
  private static final Set<String> EMPTY = Set.of("null", "0", "0.0", "false", "\"\"", "[]", "{}");

  private record Field(ObjectNode holder, String name) {}

  private final Layout layout;
  private final List<Field> found = new ArrayList<>();

  private RetiredFields(Layout layout, JsonNode json) {
    this.layout = layout;
    find("$", json);
  }

  /** Returns the JSON without them. That is the same array if it has none. */
  static byte[] without(Layout layout, byte[] json) {
    if (!layout.retiresAny()) {
      return json;
    }
    JsonNode tree = JsonTrees.read(json);
    List<Field> found = new RetiredFields(layout, tree).found;
    found.forEach(field -> field.holder.remove(field.name));
    return found.isEmpty() ? json : JsonTrees.write(tree);
  }

  static List<String> namesIn(Layout layout, byte[] json) {
    return layout.retiresAny()
        ? new RetiredFields(layout, JsonTrees.read(json)).found.stream().map(Field::name).toList()
        : List.of();
  }

  /** Names those that are not empty. */
  public static List<String> setIn(Layout layout, byte[] json) {
    if (!layout.retiresAny()) {
      return List.of();
    }
    return new RetiredFields(layout, JsonTrees.read(json))
        .found.stream()
            .filter(field -> !isEmpty(field.holder.path(field.name)))
            .map(Field::name)
            .toList();
  }

  static boolean isEmpty(JsonNode json) {
    return json.isEmpty() && EMPTY.contains(json.toString());
  }

  private void find(String asked, JsonNode json) {
    String path = layout.listing(asked);
    String word = layout.kinds().get(path);
    if (word == null || json.isEmpty()) {
      return;
    }
    if (json instanceof ObjectNode object
        && (word.equals(Layout.OBJECT) || word.equals(Layout.OPEN_OBJECT))) {
      object.fieldNames().forEachRemaining(name -> findInField(path, object, name));
    } else if (COLLECTIONS.contains(word)) {
      json.forEach(element -> find(path + "[]", element));
    } else if (!findInSubtype(path, word, json)) {
      // Only a class could tell what stands where, as in an object that is stored as an array.
      findByName(retiredBelow(path, new HashSet<>()), json);
    }
  }

  private void findInField(String path, ObjectNode object, String name) {
    String field = layout.fieldOf(path, object, name);
    String word = layout.kinds().get(field);
    if (Layout.RETIRED.equals(word)) {
      found.add(new Field(object, name));
    } else {
      find(word == null ? path + "[]" : field, object.path(name));
    }
  }

  /** Returns false unless a field or a wrapper names a subtype. */
  private boolean findInSubtype(String path, String word, JsonNode json) {
    if (word.startsWith(Layout.CHOICE_BY)) {
      return findAs(path, json.path(word.substring(Layout.CHOICE_BY.length())).asText(), json);
    } else if (json.isArray()) {
      return json.size() == 2 && findAs(path, json.path(0).asText(), json.path(1));
    }
    return json.size() == 1 && findAs(path, json.fieldNames().next(), json.elements().next());
  }

  private boolean findAs(String path, String id, JsonNode json) {
    String subtype = path + "<" + id + ">";
    find(subtype, json);
    return layout.kinds().containsKey(subtype);
  }

  /** Returns the retired paths below one, and below those that any of its parts is like. */
  private List<String> retiredBelow(String path, Set<String> met) {
    List<String> retired = new ArrayList<>();
    for (String step : met.add(path) ? List.of(".", "[", "<") : List.<String>of()) {
      Map<String, String> below =
          layout.kinds().subMap(path + step, path + step + Character.MAX_VALUE);
      below.forEach(
          (each, word) -> {
            if (word.equals(Layout.RETIRED)) {
              retired.add(each);
            } else if (word.startsWith(Layout.LIKE)) {
              retired.addAll(retiredBelow(layout.listing(each), met));
            }
          });
    }
    return retired;
  }

  private void findByName(List<String> retired, JsonNode json) {
    if (json instanceof ObjectNode object) {
      object
          .fieldNames()
          .forEachRemaining(
              name -> {
                if (retired.stream().anyMatch(path -> path.endsWith("." + name))) {
                  found.add(new Field(object, name));
                }
              });
    }
    json.forEach(part -> findByName(retired, part));
  }
}
