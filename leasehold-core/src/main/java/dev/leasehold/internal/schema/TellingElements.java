package dev.leasehold.internal.schema;

import dev.leasehold.internal.schema.Line.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The scalars of a payload's arrays that a {@link Legend} can have a fact about: the first few, and
 * the first of each code. Millions of others would only fill the heap.
 */
final class TellingElements implements Span.Elements {
  /** One more than the array that wraps a subtype has. */
  private static final int FIRST = 3;

  /** How many places other builds may have added to an object that is stored as an array. */
  private static final int FURTHER_COLUMNS = 256;

  private final SchemaEntry entry;
  private @Nullable Set<String> codes;
  private int columns;

  TellingElements(SchemaEntry entry) {
    this.entry = entry;
  }

  @Override
  public boolean keeps(List<Span> earlier, String text) {
    if (earlier.size() < FIRST) {
      return true;
    }
    Set<String> known = codes != null ? codes : survey();
    return earlier.size() < columns
        || (known.contains(text) && earlier.stream().noneMatch(each -> each.text().equals(text)));
  }

  private Set<String> survey() {
    Set<String> found = new HashSet<>();
    for (List<Line> lines : entry.places()) {
      for (Line line : lines) {
        if (line.isCode()) {
          found.add(line.name());
        } else if (line.step() == Step.COLUMN) {
          columns = Math.max(columns, lines.size() + FURTHER_COLUMNS);
        }
      }
    }
    codes = found;
    return found;
  }
}
