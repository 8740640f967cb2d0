package dev.leasehold.internal.version;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.leasehold.internal.codec.json.Outline;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names that a class reads and never writes: the aliases of its fields, constants and subtypes,
 * and the retired fields that its code moves. A value keeps such a name until it is written again,
 * and a function up that looks for the present name passes it over.
 */
final class FormerNames {
  /** The retired fields whose contents a setter or a creator takes. */
  final Set<String> moved = new HashSet<>();

  /** Several classes may have one alias for different names. */
  private final Map<String, SortedSet<String>> presentByAlias = new HashMap<>();

  FormerNames(Outline top) {
    gather(top, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  private void gather(Outline outline, Set<Outline> met) {
    if (!met.add(outline)) {
      return;
    }
    moved.addAll(outline.moved());
    outline.constants().forEach(each -> note(each.text(), each.aliases()));
    Stream.concat(outline.members().stream(), Stream.ofNullable(outline.further()))
        .forEach(
            member -> {
              note(member.name(), member.aliases());
              gather(member.value(), met);
            });
  }

  private void note(String present, Set<String> aliases) {
    aliases.forEach(
        alias -> presentByAlias.computeIfAbsent(alias, unused -> new TreeSet<>()).add(present));
  }

  boolean isEmpty() {
    return moved.isEmpty() && presentByAlias.isEmpty();
  }

  /** The name of a field of the object at a path, or the text that stands there. */
  private record Use(String path, String name, boolean isText) {}

  /** Returns those that some JSON has in a place where the class has not written them for it. */
  Set<String> usedIn(byte[] json, byte[] written) {
    return surplusOf(JsonTrees.read(json), usesIn(JsonTrees.read(written))).stream()
        .map(Use::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private List<Use> surplusOf(JsonNode json, Map<Use, Integer> written) {
    return usesIn(json).entrySet().stream()
        .filter(use -> use.getValue() > written.getOrDefault(use.getKey(), 0))
        .map(Map.Entry::getKey)
        .filter(
            use ->
                presentByAlias.containsKey(use.name) || (!use.isText && moved.contains(use.name)))
        .toList();
  }

  private Map<Use, Integer> usesIn(JsonNode json) {
    Map<Use, Integer> counts = new HashMap<>();
    count("$", json, counts);
    return counts;
  }

  private void count(String path, JsonNode json, Map<Use, Integer> counts) {
    if (json.isTextual()) {
      counts.merge(new Use(path, json.asText(), true), 1, Integer::sum);
    } else if (json.isArray()) {
      json.forEach(element -> count(path + "[]", element, counts));
    }
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      String name = field.getKey();
      if (!moved.contains(name) || !RetiredFields.isEmpty(field.getValue())) {
        counts.merge(new Use(path, name, false), 1, Integer::sum);
      }
      count(path + "." + name, field.getValue(), counts);
    }
  }

  /**
   * Returns a stored value with the present names in the place of the aliases that the functions up
   * have left. The outermost go first, since the paths of the others depend on them.
   */
  byte[] renamed(byte[] stored, byte[] raised, byte[] written) {
    Map<Use, Integer> present = usesIn(JsonTrees.read(written));
    JsonNode before = JsonTrees.read(stored);
    JsonNode after = JsonTrees.read(raised);
    Set<Use> done = new HashSet<>();
    while (true) {
      Use use =
          surplusOf(after, present).stream()
              .filter(each -> presentByAlias.containsKey(each.name) && !done.contains(each))
              .min(Comparator.comparingInt(each -> each.path.length()))
              .orElse(null);
      if (use == null) {
        return JsonTrees.write(before);
      }
      done.add(use);
      SortedSet<String> names = Objects.requireNonNull(presentByAlias.get(use.name));
      String name =
          names.stream()
              .filter(each -> present.containsKey(new Use(use.path, each, use.isText)))
              .findFirst()
              .orElse(names.first());
      // If a function has moved it, nothing tells where it came from.
      Predicate<Use> isSource =
          usesIn(before).containsKey(use)
              ? use::equals
              : each -> each.isText == use.isText && each.name.equals(use.name);
      before = renamed("$", before, isSource, name);
      after = renamed("$", after, use::equals, name);
    }
  }

  /**
   * Returns a stored object with what its class has changed in reading the functions' result,
   * unless the functions have changed any of those fields too.
   */
  static Optional<byte[]> withMoves(byte[] stored, byte[] raised, byte[] written) {
    JsonNode after = JsonTrees.read(raised);
    JsonNode read = JsonTrees.read(written);
    if (!(JsonTrees.read(stored) instanceof ObjectNode object) || !read.isObject()) {
      return Optional.empty();
    }
    Set<String> names = new TreeSet<>();
    after.fieldNames().forEachRemaining(names::add);
    read.fieldNames().forEachRemaining(names::add);
    names.removeIf(name -> after.path(name).equals(read.path(name)));
    for (String name : names) {
      if (!object.path(name).equals(after.path(name))) {
        return Optional.empty();
      } else if (read.has(name)) {
        object.set(name, read.get(name));
      } else {
        object.remove(name);
      }
    }
    return Optional.of(JsonTrees.write(object));
  }

  private static JsonNode renamed(String path, JsonNode json, Predicate<Use> isMeant, String to) {
    if (json.isObject()) {
      ObjectNode object = JsonNodeFactory.instance.objectNode();
      for (Map.Entry<String, JsonNode> field : json.properties()) {
        String name = field.getKey();
        object.set(
            isMeant.test(new Use(path, name, false)) ? to : name,
            renamed(path + "." + name, field.getValue(), isMeant, to));
      }
      return object;
    } else if (json.isArray()) {
      ArrayNode array = JsonNodeFactory.instance.arrayNode();
      json.forEach(element -> array.add(renamed(path + "[]", element, isMeant, to)));
      return array;
    }
    return json.isTextual() && isMeant.test(new Use(path, json.asText(), true))
        ? TextNode.valueOf(to)
        : json;
  }
}
