package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a table's added fields have come, each named by its path.
 *
 * @param held the fields that no write may set yet, since a running build may lack them
 * @param retired a field for each time that an operator has removed one from the table's values, in
 *     order. It is "" where 0.8.0, which only counts them, has written the entry since
 */
public record Rollout(List<String> held, List<String> retired) {
  public static final Rollout NONE = new Rollout(List.of(), List.of());

  /** Reads it from the top of a stored entry, where 0.8.0 passes over what it does not know. */
  static Rollout read(Span entry) {
    Span count = entry.get("retirements");
    List<String> retired = texts(entry.get("retired"));
    return new Rollout(
        texts(entry.get("held")),
        count != null && retired.isEmpty()
            ? Collections.nCopies(Integer.parseInt(count.text()), "")
            : retired);
  }

  private static List<String> texts(@Nullable Span array) {
    return array == null ? List.of() : array.parts().stream().map(Span::text).toList();
  }

  void write(JsonGenerator out) throws IOException {
    if (!retired.isEmpty()) {
      out.writeNumberField("retirements", retired.size());
      out.writeFieldName("retired");
      out.writeArray(retired.toArray(String[]::new), 0, retired.size());
    }
    if (!held.isEmpty()) {
      out.writeFieldName("held");
      out.writeArray(held.toArray(String[]::new), 0, held.size());
    }
  }

  Rollout holding(Collection<String> paths) {
    return new Rollout(Stream.concat(held.stream(), paths.stream()).distinct().toList(), retired);
  }

  /** Returns a stored entry, if there is one, with a field that writes may set from now on. */
  public static byte @Nullable [] allowing(byte @Nullable [] stored, String path) {
    SchemaEntry entry = SchemaEntry.of(stored);
    return entry.rollout().held.contains(path)
        ? entry.with(entry.rollout().allowing(path)).toBytes()
        : stored;
  }

  /** The same, unless the field's count of arrivals is another than before a census began. */
  public static byte @Nullable [] allowing(byte @Nullable [] stored, String path, long arrivals) {
    return ReturnedFields.arrivals(SchemaEntry.of(stored), path) == arrivals
        ? allowing(stored, path)
        : stored;
  }

  Rollout allowing(String path) {
    return new Rollout(held.stream().filter(each -> !each.equals(path)).toList(), retired);
  }

  Rollout retiring(String path) {
    return new Rollout(held, Stream.concat(retired.stream(), Stream.of(path)).toList());
  }
}
