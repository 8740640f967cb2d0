package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Adds a build's fields to a table's entry, unless that build and an earlier one would take the
 * same JSON in different senses. No line is ever removed, so a build that was admitted once can
 * come back.
 *
 * <p>Each place of the result stands for a pair of places, one of the entry and one of the build.
 * So where one class was used in two fields and a build gives each its own, their lines part too.
 */
final class EntryMerge {
  /** The kinds whose JSON is up to a serializer or to the value. They fit any other. */
  private static final Set<String> UNSTATED = Set.of("any", "converted");

  /** Two places that are at the same path. */
  record Pair(int known, int own) {}

  private final SchemaEntry entry;
  private final BuildFields build;
  private final List<List<Line>> places = new ArrayList<>();
  private final Map<Pair, Integer> merged = new HashMap<>();
  private boolean changed;

  private EntryMerge(SchemaEntry entry, BuildFields build) {
    this.entry = entry;
    this.build = build;
  }

  /**
   * Returns the entry with the build's fields. That is an equal one if it had them all.
   *
   * @throws CodecException if the build does not fit
   */
  static SchemaEntry of(SchemaEntry entry, BuildFields build) {
    EntryMerge merge = new EntryMerge(entry, build);
    merge.place(new Pair(SchemaEntry.TOP, SchemaEntry.TOP), "", false);
    return merge.changed ? new SchemaEntry(merge.places, entry.rollout()) : entry;
  }

  /** {@code converts} says that the nearest field above is listed in {@code Retired}. */
  private int place(Pair pair, String path, boolean converts) {
    if (pair.known == SchemaEntry.NOTHING && pair.own == SchemaEntry.NOTHING) {
      return SchemaEntry.NOTHING;
    }
    int place = places.size();
    Integer earlier = merged.putIfAbsent(pair, place);
    if (earlier != null) {
      return earlier;
    }
    List<Line> lines = new ArrayList<>();
    places.add(lines);
    for (Line known : entry.at(pair.known)) {
      Line own = build.entry.find(pair.own, known.step(), known.name());
      boolean retired = isRetired(pair, known, converts);
      Line line = own == null ? lacked(pair, known, retired) : shared(known, own, path, retired);
      changed |= !line.equals(known);
      Pair below = new Pair(known.holds(), own == null ? SchemaEntry.NOTHING : own.holds());
      lines.add(line.holding(place(below, line.pathBelow(path), retired)));
    }
    for (Line own : build.entry.at(pair.own)) {
      requireDistinct(pair, own, path);
      if (entry.find(pair.known, own.step(), own.name()) == null) {
        changed = true;
        lines.add(added(pair, own, path, isRetired(pair, own, converts)));
      }
    }
    return place;
  }

  private boolean isRetired(Pair pair, Line line, boolean above) {
    Set<String> retired = build.retired(pair.own);
    return switch (line.step()) {
      case FIELD -> retired.contains(line.name());
      case COLUMN -> !retired.isEmpty();
      default -> above;
    };
  }

  private Line lacked(Pair pair, Line known, boolean retired) {
    if (known.step() != Step.FIELD || pair.own == SchemaEntry.NOTHING) {
      return known;
    } else if (retired) {
      return known.with(Note.RETIRED);
    }
    return hasUnderAnyName(entry, build, pair, known) ? known : asGuest(known);
  }

  /** A build that lacks a field leaves it out while it is unset, which fixes its default. */
  private static Line asGuest(Line line) {
    boolean hasDefault = line.unset() != null && !line.notes().contains(Note.DEFAULTS_DIFFER);
    return hasDefault ? line.with(Note.LEFT_OUT) : line;
  }

  /** Throws if two lines are one field to one build, and two fields to another. */
  private void requireDistinct(Pair pair, Line own, String above) {
    Line listed = entry.find(pair.known, own.step(), own.name());
    for (Line known : entry.at(pair.known)) {
      if (known.step() != own.step() || known.name().equals(own.name())) {
        continue;
      }
      boolean clash;
      if (own.step() == Step.COLUMN) {
        clash = known.aliases().containsAll(own.aliases());
      } else if (listed == null) {
        clash =
            known.isAliasOf(own) && build.entry.find(pair.own, known.step(), known.name()) != null;
      } else {
        clash =
            own.isAliasOf(known)
                && !listed.isAliasOf(known)
                && !known.notes().contains(Note.RETIRED);
      }
      if (clash) {
        throw refusal(
            "One build would read %s as %s. Give a new field a name that no build has as an alias, and"
                + " in an array the last place",
            own.pathBelow(above), known.pathBelow(above));
      }
    }
  }

  private static Line shared(Line known, Line own, String above, boolean converts) {
    Set<Note> notes = union(known.notes(), own.notes());
    String unset = notes.remove(Note.RETIRED) ? own.unset() : known.unset();
    if (!Objects.equals(unset, own.unset())) {
      notes.add(Note.DEFAULTS_DIFFER);
    }
    if (!converts) {
      requireSameKind(known, own, own.pathBelow(above));
      if (isAmbiguous(notes) && !isAmbiguous(known.notes())) {
        throw refusal(
            "A build leaves out %s while it is unset, and builds would read a missing one differently:"
                + " this one as %s, and the first as %s. Keep its default and its @JsonInclude as they"
                + " were, or give it a new name. If values in which it is unset are meant to change, list it in its class's @Retired",
            own.pathBelow(above), shownDefault(own), shownDefault(known));
      }
    }
    return new Line(
        known.step(),
        known.name(),
        known.holds(),
        union(known.kinds(), own.kinds()),
        union(known.aliases(), own.aliases()),
        unset,
        notes);
  }

  private static boolean isAmbiguous(Set<Note> notes) {
    return notes.contains(Note.LEFT_OUT) && notes.contains(Note.DEFAULTS_DIFFER);
  }

  private static String shownDefault(Line line) {
    return Objects.requireNonNullElse(line.unset(), "something that is not constant");
  }

  private static void requireSameKind(Line known, Line own, String path) {
    String kind = String.join("", own.kinds());
    boolean computed =
        kind.equals(BuildFields.COMPUTED) || known.kinds().equals(Set.of(BuildFields.COMPUTED));
    if (known.kinds().containsAll(own.kinds())
        || (!computed && (UNSTATED.contains(kind) || UNSTATED.containsAll(known.kinds())))) {
      return;
    }
    throw refusal(
        "%s is of the kind '%s' in this build, and '%s' in an earlier one. %s",
        path,
        kind,
        String.join("' or '", new TreeSet<>(known.kinds())),
        path.contains(".")
            ? "Give the field a new name. Or, to convert what is stored, list it in its class's @Retired"
            : "Give the table a new name");
  }

  private Line added(Pair pair, Line own, String above, boolean converts) {
    String path = own.pathBelow(above);
    if (own.step() == Step.FIELD && entry.find(pair.known, Step.DROPPED, own.name()) != null) {
      throw refusal(
          "An earlier build lists %s in @Retired, and would drop it. Give it another name", path);
    }
    for (Line known : entry.at(pair.known)) {
      if (known.isAliasOf(own)) {
        shared(known, own, above, converts);
        return own.holding(place(new Pair(known.holds(), own.holds()), path, converts));
      }
    }
    Line line = own.holding(place(new Pair(SchemaEntry.NOTHING, own.holds()), path, converts));
    if (own.step() != Step.FIELD || pair.known == SchemaEntry.NOTHING) {
      return line;
    }
    for (Line known : entry.at(pair.known)) {
      if (known.kinds().containsAll(own.kinds()) && isDropped(pair, known)) {
        throw refusal(
            "This build adds %s and lacks %s. If that is a new name, put @JsonAlias(\"%s\") on it."
                + " If not, put @Retired(\"%3$s\") on its class",
            path, known.pathBelow(above), known.name());
      }
    }
    return asGuest(line.with(Note.ADDED));
  }

  /** Whether the build lacks a field that is in use, and nothing says what became of it. */
  private boolean isDropped(Pair pair, Line known) {
    return known.step() == Step.FIELD
        && !known.notes().contains(Note.RETIRED)
        && !build.retired(pair.own).contains(known.name())
        && !hasUnderAnyName(entry, build, pair, known);
  }

  static boolean hasUnderAnyName(SchemaEntry entry, BuildFields build, Pair pair, Line known) {
    for (Line own : build.entry.at(pair.own)) {
      Line listed = entry.find(pair.known, own.step(), own.name());
      if (own.is(known.step(), known.name())
          || own.isAliasOf(known)
          || (listed != null && listed.isAliasOf(known))) {
        return true;
      }
    }
    return false;
  }

  private static <T> Set<T> union(Set<T> some, Set<T> others) {
    Set<T> all = new HashSet<>(some);
    all.addAll(others);
    return all;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The library has no need of Error Prone's annotations.
  private static CodecException refusal(String text, Object... parts) {
    return new CodecException(text.formatted(parts), null);
  }
}
