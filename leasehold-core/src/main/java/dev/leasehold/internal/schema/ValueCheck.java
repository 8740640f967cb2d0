package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.Line.Step;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Says, without any classes, why no build of a table could use a value that an operator has
 * written.
 */
public final class ValueCheck {
  /** For some kinds, all texts that Jackson might convert to them. */
  private static final Map<String, Pattern> TEXTS =
      Map.of(
          "number", Pattern.compile("[-+\\d.eE\\s]*|NaN|-?Infinity"),
          "float", Pattern.compile("[-+\\d.eE\\s]*|NaN|-?Infinity"),
          "boolean", Pattern.compile("(?i)true|false|"),
          "Instant", Pattern.compile("(?i)[-+\\d.]*|[-+\\d]+T[\\d:.]+(Z|[-+][\\d:]+)"));

  private final SchemaEntry entry;
  private final boolean knowsTexts;

  public ValueCheck(SchemaEntry entry) {
    this.entry = entry;
    knowsTexts = !entry.isOfRelease08();
  }

  /**
   * Throws {@link IllegalArgumentException} with the reason. A table with no entry takes any bytes.
   */
  public void require(String table, byte[] value) {
    if (entry.equals(SchemaEntry.NONE)) {
      return;
    }
    requireJson(table, value);
    Set<String> misfits = new LinkedHashSet<>();
    StoredFields fields =
        new StoredFields(entry, value, (line, path, part) -> look(line, path, part, misfits));
    misfits.addAll(fields.strangers());
    if (!misfits.isEmpty()) {
      throw new IllegalArgumentException(
          "the value has %s, which no build of the table '%s' has. `leasehold schema` lists its fields"
              .formatted(String.join(" and ", misfits), table));
    }
  }

  private static void requireJson(String table, byte[] value) {
    try (JsonParser in = JsonCodec.FACTORY.createParser(value)) {
      if (in.nextToken() == null || in.skipChildren().nextToken() != null) {
        throw new JsonParseException(in, "It must be one value");
      } else if (in.currentLocation().getByteOffset() < 0) {
        // Jackson also reads UTF-16, but the tools and PostgreSQL's views do not.
        throw new IllegalArgumentException("the value must be saved as UTF-8");
      }
    } catch (IOException e) {
      String line =
          e instanceof JsonParseException at ? ", at its line " + at.getLocation().getLineNr() : "";
      throw new IllegalArgumentException(
          "the table '%s' holds JSON, and the value is %s"
              .formatted(table, value.length == 0 ? "empty" : "not JSON" + line),
          e);
    }
  }

  private void look(Line line, String path, Span part, Set<String> misfits) {
    if (!knowsTexts || entry.find(line.holds(), Step.ANY, "") != null) {
      return;
    }
    if (part.token() == JsonToken.VALUE_STRING
        && !(fitsKind(line, part.text()) && fitsConstants(line, part.text()))) {
      misfits.add("\"" + part.text() + "\" in " + path);
    } else if (part.token() == JsonToken.START_OBJECT
        && entry.find(line.holds(), Step.MAP_VALUE, "") != null) {
      part.parts().stream()
          .filter(each -> !fitsConstants(line, each.name()))
          .forEach(each -> misfits.add("the key \"" + each.name() + "\" in " + path));
    }
  }

  private static boolean fitsKind(Line line, String text) {
    return line.kinds().stream()
        .map(TEXTS::get)
        .anyMatch(texts -> texts == null || texts.matcher(text).matches());
  }

  private boolean fitsConstants(Line line, String text) {
    List<Line> inside = entry.at(line.holds());
    return line.kinds().contains("converted")
        || inside.stream().noneMatch(each -> each.step() == Step.CONSTANT)
        || inside.stream()
            .anyMatch(each -> each.name().equals(text) || each.aliases().contains(text));
  }
}
