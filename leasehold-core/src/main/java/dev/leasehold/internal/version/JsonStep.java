package dev.leasehold.internal.version;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A migration whose functions change a JSON object in place. */
public record JsonStep(
    int version,
    Consumer<ObjectNode> raise,
    @Nullable Consumer<ObjectNode> lower,
    List<Pattern> discarded)
    implements Step {
  public JsonStep {
    Objects.requireNonNull(raise, "up");
  }

  @Override
  public boolean hasWayBack() {
    return lower != null;
  }

  @Override
  public Raised up(byte[] before, boolean checks) {
    ObjectNode json = objectIn(before);
    if (!checks || lower == null) {
      raise.accept(json);
      return new Raised(JsonTrees.write(json), null);
    }
    JsonNode original = json.deepCopy();
    raise.accept(json);
    byte[] after = JsonTrees.write(json);
    lower.accept(json);
    return new Raised(after, lossIn("$", original, json));
  }

  @Override
  public byte[] down(byte[] after) {
    ObjectNode json = objectIn(after);
    Objects.requireNonNull(lower).accept(json);
    return JsonTrees.write(json);
  }

  private static ObjectNode objectIn(byte[] bytes) {
    if (JsonTrees.read(bytes) instanceof ObjectNode object) {
      return object;
    }
    throw new IllegalArgumentException("The value is no JSON object, so use Migration.of");
  }

  /** An old value may lack fields that were added later, so what comes back may have more. */
  private @Nullable String lossIn(String path, JsonNode original, JsonNode back) {
    if (original.equals(back)
        || discarded.stream().anyMatch(each -> each.matcher(path).matches())) {
      return null;
    }
    String loss = null;
    if (original.isObject() && back.isObject()) {
      for (Iterator<String> names = original.fieldNames(); loss == null && names.hasNext(); ) {
        String name = names.next();
        loss = lossIn(path + "." + name, original.path(name), back.path(name));
      }
    } else if (original.isArray() && back.isArray() && original.size() == back.size()) {
      for (int i = 0; loss == null && i < original.size(); i++) {
        loss = lossIn(path + "[]", original.path(i), back.path(i));
      }
    } else if (!areSameLeaves(original, back)) {
      loss = path + (back.isMissingNode() ? " is missing" : " has changed");
    }
    return loss;
  }

  private static boolean areSameLeaves(JsonNode original, JsonNode back) {
    return (original.isNumber() && back.isNumber())
        ? original.decimalValue().compareTo(back.decimalValue()) == 0
        : (original.isNull() && back.isMissingNode());
  }

  @Override
  public Step discarding(List<String> paths) {
    return new JsonStep(
        version,
        raise,
        lower,
        Stream.concat(discarded.stream(), paths.stream().map(JsonStep::patternOf)).toList());
  }

  private static Pattern patternOf(String path) {
    if (!path.equals("$") && !path.startsWith("$.")) {
      throw new IllegalArgumentException("A path is such as $.fame, not '" + path + "'");
    }
    return Pattern.compile(Pattern.quote(path).replace("*", "\\E[^.\\[]*\\Q"));
  }
}
