package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.leasehold.internal.codec.json.Takes;
import dev.leasehold.internal.schema.Line.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What an entry shows that the builds can read at one of its lines. In doubt a part passes. */
final class PartCheck {
  /** The widest type of a kind, for a line that only releases before 0.10.0 have had. */
  private static final Map<String, Set<String>> WIDEST =
      Map.of(
          "number", Set.of("BigDecimal", "Double"),
          "float", Set.of("Float"),
          "boolean", Set.of("Boolean"),
          "bytes", Set.of("byte[]"));

  private static final int MOST_CHARACTERS_SHOWN = 60;

  private final Line line;
  private final List<Line> inside;

  /** The builds' {@linkplain Takes words}. It is empty if none has given any. */
  private final Set<String> words;

  private final boolean takesNull;

  /** Whether every build spells it as the library's own mapper does. */
  private final boolean isPlain;

  PartCheck(SchemaEntry entry, int place, Line line) {
    this.line = line;
    inside = entry.at(line.holds());
    Line takes = entry.find(place, Step.TAKES, line.name());
    words = new HashSet<>(takes == null ? Set.of(Takes.NULL) : takes.kinds());
    takesNull = words.remove(Takes.NULL);
    Line form = entry.find(place, Step.FORM, line.name());
    isPlain =
        form != null ? Forms.isPlain(form) : isOnlyInPlainFields(entry, place, new HashSet<>());
  }

  /** An element has the form of the field that holds its collection. */
  private static boolean isOnlyInPlainFields(SchemaEntry entry, int place, Set<Integer> met) {
    if (!met.add(place)) {
      return true;
    }
    for (int above = 0; above < entry.places().size(); above++) {
      for (Line holder : entry.at(above)) {
        if (holder.holds() == place) {
          Line form = entry.find(above, Step.FORM, holder.name());
          if (form != null ? !Forms.isPlain(form) : !isOnlyInPlainFields(entry, above, met)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Names what no build can read in a part of some bytes, or returns null. */
  @Nullable String misfit(Span part, byte[] bytes) {
    if (words.contains(Takes.CONVERTS)) {
      return null;
    } else if (part.token() == JsonToken.VALUE_NULL) {
      return takesNull ? null : "null";
    } else if (line.kinds().stream().noneMatch(kind -> fits(kind, part, bytes))) {
      return shown(part.json(bytes));
    } else if (line.kinds().contains("converted")) {
      return null;
    }
    Set<String> elements = new HashSet<>();
    for (Span each : part.parts()) {
      if (has(Step.MAP_VALUE) && !fitsAsKey(each.name())) {
        return "the key " + shown(quoted(each.name()));
      } else if (takesOnly(Takes.DISTINCT) && !elements.add(each.json(bytes))) {
        return shown(each.json(bytes)) + " twice";
      }
    }
    return null;
  }

  /** False if an object here is a converted one, whose names the entry does not list. */
  boolean listsFields() {
    return line.kinds().contains("object") || has(Step.FIELD);
  }

  private boolean fits(String kind, Span part, byte[] bytes) {
    JsonToken token = part.token();
    return switch (kind) {
      case "any", "converted", BuildFields.COMPUTED -> true;
      case "list", "set" -> token == JsonToken.START_ARRAY || mayBeConverted();
      case "map", "unordered-map" -> token == JsonToken.START_OBJECT || mayBeConverted();
      case "object" -> token == JsonToken.START_OBJECT || mayBeOtherThanWhole();
      case "row" -> token == JsonToken.START_ARRAY || mayBeOtherThanWhole();
      case "one-of" -> !takesOnly(Takes.WHOLE) || namesASubtype(part);
      default -> token.isScalarValue() ? fitsScalar(kind, part, bytes) : !isPlain;
    };
  }

  /** Jackson may write a container in another shape, such as a list of one as its element. */
  private boolean mayBeConverted() {
    return words.isEmpty() || words.contains(Takes.ALL);
  }

  /** An id may stand for any object but the whole value. */
  private boolean mayBeOtherThanWhole() {
    return words.isEmpty() ? line.step() != Step.VALUE || has(Step.ANY) : !takesOnly(Takes.WHOLE);
  }

  private boolean namesASubtype(Span part) {
    for (Line each : inside) {
      if (each.step() == Step.TYPE_ID) {
        Span id = part.get(each.name());
        return id != null && isListed(Step.SUBTYPE, id.text());
      }
    }
    return !part.parts().isEmpty()
        && isListed(
            Step.SUBTYPE,
            part.token() == JsonToken.START_ARRAY
                ? part.parts().get(0).text()
                : part.parts().get(0).name());
  }

  private boolean fitsScalar(String kind, Span part, byte[] bytes) {
    Set<String> types = words.isEmpty() || line.kinds().size() > 1 ? widest(kind) : words;
    return fitsConstants(part.text())
        && types.stream()
            .anyMatch(
                word ->
                    word.startsWith(Takes.PATTERN)
                        ? Takes.fitsPattern(word, part.text())
                        : !isPlain || Takes.reads(word, part.json(bytes)));
  }

  /** A time's kind is the name of its class. */
  private static Set<String> widest(String kind) {
    return WIDEST.getOrDefault(kind, Set.of(kind));
  }

  private boolean fitsAsKey(String key) {
    return fitsConstants(key)
        && (words.isEmpty()
            || words.stream()
                .anyMatch(
                    word ->
                        !word.startsWith(Takes.KEYS)
                            || Takes.reads(word.substring(Takes.KEYS.length()), quoted(key))));
  }

  private boolean fitsConstants(String text) {
    return !has(Step.CONSTANT) || has(Step.ANY) || isListed(Step.CONSTANT, text);
  }

  private boolean takesOnly(String word) {
    return words.size() == 1 && words.contains(word);
  }

  private boolean has(Step step) {
    return inside.stream().anyMatch(each -> each.step() == step);
  }

  private boolean isListed(Step step, String name) {
    return inside.stream()
        .anyMatch(
            each ->
                each.step() == step && (each.name().equals(name) || each.aliases().contains(name)));
  }

  private static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private static String shown(String json) {
    return json.length() > MOST_CHARACTERS_SHOWN
        ? json.substring(0, MOST_CHARACTERS_SHOWN) + "..."
        : json;
  }
}
