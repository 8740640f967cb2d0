package dev.leasehold.server.inspect;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Says what a write changed, for a person: in JSON field by field, and item by item. */
final class Differences {
  private static final int MOST = 50;
  private static final int MOST_CHARS = 200;
  private static final String NONE = "(none)";

  /** Text that can be taken for nothing else needs no quotes. */
  private static final Pattern BARE =
      Pattern.compile("(?!(true|false|null)$)\\p{L}[\\p{L}\\p{N}#_-]*");

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final List<String> found = new ArrayList<>();
  private int leftOut;

  private Differences() {}

  /** Returns nothing only if the bytes are the same. Null is an absent value. */
  static List<String> between(byte @Nullable [] before, byte @Nullable [] after) {
    if (Arrays.equals(before, after)) {
      return List.of();
    }
    JsonNode old = parse(before);
    JsonNode now = parse(after);
    if (old == null || now == null) {
      return List.of(whole(before) + " -> " + whole(after));
    }
    Differences all = new Differences();
    all.compare("", old, now);
    if (all.leftOut > 0) {
      all.found.add("and " + all.leftOut + " more");
    }
    return all.found.isEmpty() ? List.of("the same JSON, written differently") : all.found;
  }

  private static @Nullable JsonNode parse(byte @Nullable [] bytes) {
    String text = bytes == null ? null : Payload.asText(bytes);
    try {
      return text == null || text.isBlank() ? null : JSON.readTree(text);
    } catch (JsonProcessingException | NumberFormatException shownWhole) {
      return null;
    }
  }

  private static String whole(byte @Nullable [] bytes) {
    Payload payload = Payload.of(bytes);
    if (payload == null) {
      return NONE;
    }
    return payload.text() == null && payload.bytes() == Long.BYTES
        ? Long.toString(ByteBuffer.wrap(bytes).getLong())
        : cut(payload.shown());
  }

  private void compare(String path, JsonNode old, JsonNode now) {
    if (old.isObject() && now.isObject()) {
      Set<String> names = new LinkedHashSet<>();
      old.fieldNames().forEachRemaining(names::add);
      now.fieldNames().forEachRemaining(names::add);
      for (String name : names) {
        String step = shown(JSON.getNodeFactory().textNode(name));
        compare(path.isEmpty() ? step : path + "." + step, old.path(name), now.path(name));
      }
    } else if (!old.equals(now)) {
      if (old.isArray() && now.isArray()) {
        compareItems(path, old, now);
      } else {
        add(path, shown(old) + " -> " + shown(now));
      }
    }
  }

  /** Items are counted and not aligned, so that one which only moved is neither lost nor gained. */
  private void compareItems(String path, JsonNode old, JsonNode now) {
    Map<JsonNode, Integer> gained = new LinkedHashMap<>();
    old.forEach(item -> gained.merge(item, -1, Integer::sum));
    now.forEach(item -> gained.merge(item, 1, Integer::sum));
    gained.values().removeIf(count -> count == 0);
    if (gained.isEmpty()) {
      add(path, "reordered");
    }
    gained.forEach(
        (item, count) -> {
          String times = Math.abs(count) == 1 ? "" : Math.abs(count) + " x ";
          add(path, (count > 0 ? "+ " : "- ") + times + shown(item));
        });
  }

  private void add(String path, String change) {
    if (found.size() < MOST) {
      found.add(path.isEmpty() ? change : path + ": " + change);
    } else {
      leftOut++;
    }
  }

  private static String shown(JsonNode node) {
    if (node.isMissingNode()) {
      return NONE;
    }
    return cut(
        node.isTextual() && BARE.matcher(node.asText()).matches()
            ? node.asText()
            : node.toString());
  }

  static String cut(String text) {
    return text.length() <= MOST_CHARS ? text : text.substring(0, MOST_CHARS) + "...";
  }
}
