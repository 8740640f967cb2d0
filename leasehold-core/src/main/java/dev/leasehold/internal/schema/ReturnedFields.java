package dev.leasehold.internal.schema;

import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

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
          lines.add(Line.remark(Step.RETURNED, line.name(), "field"));
        } else {
          lines.add(line);
        }
      }
      places.add(lines);
    }
    return new SchemaEntry(places, grown.rollout().holding(paths));
  }

  private static boolean isDropped(SchemaEntry entry, int place, Line field) {
    Set<String> names = field.step() == Step.COLUMN ? field.aliases() : Set.of(field.name());
    return names.stream().anyMatch(name -> entry.find(place, Step.DROPPED, name) != null);
  }

  private static boolean has(SchemaEntry entry, int place, Line field) {
    return entry.find(place, Step.RETURNED, field.name()) != null;
  }

  /** Whether the field at a path is one. */
  @SuppressWarnings("ReferenceEquality") // Two classes may have equal lines.
  static boolean has(SchemaEntry entry, String path) {
    Line field = entry.field(path);
    for (int place = 0; field != null && place < entry.places().size(); place++) {
      if (has(entry, place, field) && entry.at(place).stream().anyMatch(line -> line == field)) {
        return true;
      }
    }
    return false;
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

  /** Returns the path that a census asks about. */
  public static String pathOf(String asked) {
    return asked.replace(IN_CENSUS, "");
  }
}
