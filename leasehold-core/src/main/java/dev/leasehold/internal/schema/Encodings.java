package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.schema.Line.Step;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How the builds that have opened a table of messages encode each numbered field. The bytes do not
 * say so: those of an {@code int64} of 501 are also those of an {@code sint64} of -251.
 */
public final class Encodings {
  private Encodings() {}

  /**
   * Returns their key. Under the table's own name, every release takes an entry for one of JSON.
   */
  public static String keyOf(String table) {
    return "leasehold.encodings." + table;
  }

  /**
   * Returns an entry with one build's encodings. That is an equal one if it had them all.
   *
   * @throws CodecException if an earlier build has another for one of the paths
   */
  public static SchemaEntry addedTo(SchemaEntry entry, String table, Map<String, String> byPath) {
    Line own = Forms.lineOfDetails("", byPath);
    Line known = entry.find(SchemaEntry.TOP, Step.FORM, own.name());
    Forms forms = new Forms("");
    Line both = forms.merge(Stream.ofNullable(known).toList(), own, "$", false);
    forms.requireAccepted(entry, "number", keyOf(table));
    if (both.equals(known)) {
      return entry;
    }
    Stream<Line> others = entry.at(SchemaEntry.TOP).stream().filter(line -> !line.equals(known));
    return new SchemaEntry(
        List.of(Stream.concat(others, Stream.of(both)).toList()), entry.rollout());
  }
}
