package dev.leasehold.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.CodecException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Carries the fields that this build does not know from a stored value into its replacement.
 *
 * <p>It compares three trees: <i>stored</i>; <i>seen</i>, which is the stored value decoded and
 * encoded again; and <i>next</i>. What is stored but not seen is unknown, and is kept. What is seen
 * but not in next was removed on purpose, and stays removed with all that it held.
 */
final class UnknownFields {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private UnknownFields() {}

  static byte[] carry(Shape shape, byte[] stored, byte[] seen, byte[] next) throws IOException {
    JsonNode result = parse(next);
    carry(shape, parse(stored), parse(seen), result, "");
    return Json.MAPPER.writeValueAsBytes(result);
  }

  private static void carry(
      Shape shape, JsonNode stored, JsonNode seen, JsonNode next, String path) {
    if (stored.isObject() && seen.isObject() && next instanceof ObjectNode object) {
      carryFields(shape, stored, seen, object, path);
    } else if (next.isMissingNode() || next.isNull() || !holdsUnknown(shape, stored, seen)) {
      return;
    } else if (stored.isArray() && seen.isArray() && next instanceof ArrayNode array) {
      carryElements(shape, stored, seen, array, path);
    } else {
      throw cannotTell(path);
    }
  }

  private static void carryFields(
      Shape shape, JsonNode stored, JsonNode seen, ObjectNode next, String path) {
    for (Map.Entry<String, JsonNode> entry : stored.properties()) {
      String name = shape.currentName(entry.getKey());
      if (isUnknown(shape, seen, name)) {
        next.putIfAbsent(name, entry.getValue());
      } else {
        carry(
            child(shape, name),
            entry.getValue(),
            seen.path(name),
            next.path(name),
            path + "/" + name);
      }
    }
  }

  /** Elements have no names, so only an unchanged one can be recognised, wherever it has moved. */
  private static void carryElements(
      Shape shape, JsonNode stored, JsonNode seen, ArrayNode next, String path) {
    if (shape.reorders() || stored.size() != seen.size()) {
      throw cannotTell(path);
    }
    Map<JsonNode, ArrayDeque<JsonNode>> storedBySeen = new HashMap<>();
    for (int i = 0; i < seen.size(); i++) {
      storedBySeen.computeIfAbsent(seen.get(i), unused -> new ArrayDeque<>()).add(stored.get(i));
    }
    Map<JsonNode, JsonNode> lastKeptBySeen = new HashMap<>();
    boolean added = false;
    for (int i = 0; i < next.size(); i++) {
      JsonNode element = next.get(i);
      ArrayDeque<JsonNode> twins = storedBySeen.get(element);
      if (twins == null || twins.isEmpty()) {
        added = true;
        continue;
      }
      JsonNode original = twins.remove();
      JsonNode earlier = lastKeptBySeen.putIfAbsent(element, original);
      if (earlier != null && !earlier.equals(original)) {
        lastKeptBySeen.put(element, NODES.missingNode());
      }
      JsonNode merged = element.deepCopy();
      carry(shape.element(), original, element, merged, path + "/" + i);
      next.set(i, merged);
    }
    for (Map.Entry<JsonNode, ArrayDeque<JsonNode>> twins : storedBySeen.entrySet()) {
      JsonNode kept = lastKeptBySeen.get(twins.getKey());
      for (JsonNode gone : twins.getValue()) {
        boolean perhapsChanged = added && holdsUnknown(shape.element(), gone, twins.getKey());
        boolean perhapsAnotherTwin = kept != null && !kept.equals(gone);
        if (perhapsChanged || perhapsAnotherTwin) {
          throw cannotTell(path);
        }
      }
    }
  }

  private static boolean holdsUnknown(Shape shape, JsonNode stored, JsonNode seen) {
    for (Map.Entry<String, JsonNode> entry : stored.properties()) {
      String name = shape.currentName(entry.getKey());
      if (isUnknown(shape, seen, name)
          || holdsUnknown(child(shape, name), entry.getValue(), seen.path(name))) {
        return true;
      }
    }
    for (int i = 0; stored.isArray() && i < stored.size(); i++) {
      if (holdsUnknown(shape.element(), stored.get(i), seen.path(i))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isUnknown(Shape shape, JsonNode seen, String name) {
    return shape.field(name) == null && !seen.has(name);
  }

  private static Shape child(Shape shape, String name) {
    return Objects.requireNonNullElse(shape.field(name), Shape.OPAQUE);
  }

  private static CodecException cannotTell(String path) {
    return new CodecException(
        "a newer build stored fields under '"
            + path
            + "' that this one does not know, and this change leaves no sure place for them",
        null);
  }

  private static JsonNode parse(byte[] bytes) throws IOException {
    try (JsonParser in = Json.MAPPER.createParser(bytes)) {
      in.nextToken();
      return parse(in);
    }
  }

  /** Numbers stay as their text: a double would round them, and a decimal has no minus zero. */
  private static JsonNode parse(JsonParser in) throws IOException {
    switch (in.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
          in.nextToken();
          object.set(name, parse(in));
        }
        return object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          array.add(parse(in));
        }
        return array;
      }
      case VALUE_STRING -> {
        return NODES.textNode(in.getText());
      }
      case VALUE_NULL -> {
        return NODES.nullNode();
      }
      default -> {
        return NODES.rawValueNode(new RawValue(in.getText()));
      }
    }
  }
}
