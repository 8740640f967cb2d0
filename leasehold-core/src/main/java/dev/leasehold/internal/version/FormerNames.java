package dev.leasehold.internal.version;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.leasehold.internal.codec.json.Outline;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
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

  private final Map<String, String> presentByAlias = new HashMap<>();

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
    aliases.forEach(alias -> presentByAlias.putIfAbsent(alias, present));
  }

  boolean isEmpty() {
    return moved.isEmpty() && presentByAlias.isEmpty();
  }

  private record Use(String path, String name) {}

  /** Returns those that some JSON has in a place where the class has not written them for it. */
  Set<String> usedIn(byte[] json, byte[] written) {
    Map<Use, Integer> surplus = new HashMap<>();
    find("$", JsonTrees.read(json), use -> surplus.merge(use, 1, Integer::sum));
    find("$", JsonTrees.read(written), use -> surplus.merge(use, -1, Integer::sum));
    surplus.values().removeIf(count -> count <= 0);
    return surplus.keySet().stream().map(Use::name).collect(Collectors.toCollection(TreeSet::new));
  }

  private void find(String path, JsonNode json, Consumer<Use> uses) {
    if (json.isTextual() && presentByAlias.containsKey(json.asText())) {
      uses.accept(new Use(path, json.asText()));
    } else if (json.isArray()) {
      json.forEach(element -> find(path + "[]", element, uses));
    }
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      String name = field.getKey();
      if (presentByAlias.containsKey(name)
          || (moved.contains(name) && !RetiredFields.isEmpty(field.getValue()))) {
        uses.accept(new Use(path, name));
      }
      find(path + "." + name, field.getValue(), uses);
    }
  }

  /** Returns JSON with the present names in the place of some aliases. */
  byte[] renamed(byte[] json, Set<String> aliases) {
    Map<String, String> names = new HashMap<>(presentByAlias);
    names.keySet().retainAll(aliases);
    return JsonTrees.write(renamed(JsonTrees.read(json), names));
  }

  private static JsonNode renamed(JsonNode json, Map<String, String> names) {
    if (json.isObject()) {
      ObjectNode object = JsonNodeFactory.instance.objectNode();
      for (Map.Entry<String, JsonNode> field : json.properties()) {
        String name = field.getKey();
        object.set(names.getOrDefault(name, name), renamed(field.getValue(), names));
      }
      return object;
    } else if (json.isArray()) {
      ArrayNode array = JsonNodeFactory.instance.arrayNode();
      json.forEach(element -> array.add(renamed(element, names)));
      return array;
    }
    return json.isTextual() && names.containsKey(json.asText())
        ? TextNode.valueOf(names.get(json.asText()))
        : json;
  }
}
