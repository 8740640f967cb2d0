package dev.leasehold.internal.schema;

import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a build has brought back after another had removed them with {@code Retired}.
 * Nothing tells a new use of the name from a rollback, so both are treated as an added field. It is
 * held while a build that drops it runs. Once it has been allowed, such a build only lacks it.
 */
public final class ReturnedFields {
  /**
   * Ends the path in a census. A member of 0.9 does not count a field that it drops as lacking, but
   * does count a path that it cannot find.
   */
  private static final String IN_CENSUS = "\0returned";

  /** The same in a census that counts only the members that drop the field. */
  private static final String DROPPERS_ONLY = "\0dropped";

  /** The kind of the mark, which a count of {@link Arrival}s may follow. */
  private static final String MARK = "field";

  private ReturnedFields() {}

  /** Marks and holds those that a starting build has brought back in making {@code grown}. */
  static SchemaEntry marked(SchemaEntry before, SchemaEntry grown) {
    IdentityHashMap<Line, String> revived = new IdentityHashMap<>();
    for (SchemaEntry.Listed each : grown.list()) {
      Line earlier = each.line().isField() ? before.field(each.path()) : null;
      if (earlier != null
          && earlier.notes().contains(Note.RETIRED)
          && !each.line().notes().contains(Note.RETIRED)) {
        revived.put(each.line(), each.path());
      }
    }
    List<String> paths = new ArrayList<>();
    List<List<Line>> places = new ArrayList<>();
    for (int place = 0; place < grown.places().size(); place++) {
      List<Line> lines = new ArrayList<>();
      for (Line line : grown.at(place)) {
        if (revived.containsKey(line)
            && isDropped(grown, place, line)
            && !has(grown, place, line)) {
          paths.add(revived.get(line));
          lines.add(line.with(Note.ADDED));
          lines.add(Line.remark(Step.RETURNED, line.name(), MARK));
        } else {
          lines.add(line);
        }
      }
      places.add(lines);
    }
    return grown.with(places).with(grown.rollout().holding(paths));
  }

  private static boolean isDropped(SchemaEntry entry, int place, Line field) {
    Set<String> names = field.step() == Step.COLUMN ? field.aliases() : Set.of(field.name());
    return names.stream().anyMatch(name -> entry.find(place, Step.DROPPED, name) != null);
  }

  private static boolean has(SchemaEntry entry, int place, Line field) {
    return entry.find(place, Step.RETURNED, field.name()) != null;
  }

  /** Whether the field at a path is one. */
  public static boolean has(SchemaEntry entry, String path) {
    return markOf(entry, path) != null;
  }

  @SuppressWarnings("ReferenceEquality") // Two classes may have equal lines.
  private static @Nullable Line markOf(SchemaEntry entry, String path) {
    Line field = entry.field(path);
    for (int place = 0; field != null && place < entry.places().size(); place++) {
      if (has(entry, place, field) && entry.at(place).stream().anyMatch(line -> line == field)) {
        return entry.find(place, Step.RETURNED, field.name());
      }
    }
    return null;
  }

  /** Returns how many {@link Arrival}s a field has counted, which is 0 for any other than these. */
  public static long arrivals(SchemaEntry entry, String path) {
    Line mark = markOf(entry, path);
    String count = mark == null ? "" : String.join("", mark.kinds()).replace(MARK, "").strip();
    return count.matches("[0-9]{1,18}") ? Long.parseLong(count) : 0;
  }

  @SuppressWarnings("ReferenceEquality") // Two classes may have equal lines.
  static SchemaEntry withArrival(SchemaEntry entry, String path) {
    Line mark = markOf(entry, path);
    String kind = MARK + " " + (arrivals(entry, path) + 1);
    UnaryOperator<Line> raise =
        line -> line == mark ? Line.remark(Step.RETURNED, line.name(), kind) : line;
    return entry.with(
        entry.places().stream().map(lines -> lines.stream().map(raise).toList()).toList());
  }

  /** Whether it is one that writes may set, so that no build may drop it. */
  @SuppressWarnings("ReferenceEquality") // Two classes may have equal lines.
  static boolean isInUse(SchemaEntry entry, int place, Line field) {
    return has(entry, place, field)
        && entry.rollout().held().stream().noneMatch(path -> entry.field(path) == field);
  }

  public static String inCensus(SchemaEntry entry, String path) {
    return has(entry, path) ? path + IN_CENSUS : path;
  }

  /** Returns what asks only for the members that drop a field. Earlier releases all say yes. */
  public static String inCensusOfDroppers(String path) {
    return path + DROPPERS_ONLY;
  }

  static boolean asksForDroppers(String asked) {
    return asked.endsWith(DROPPERS_ONLY);
  }

  /** Returns the path that a census asks about. */
  public static String pathOf(String asked) {
    return asked.replace(IN_CENSUS, "").replace(DROPPERS_ONLY, "");
  }
}
