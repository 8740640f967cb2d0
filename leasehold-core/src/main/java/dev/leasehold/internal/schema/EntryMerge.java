package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.ListedFields;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final Map<List<Object>, Integer> merged = new HashMap<>();
  private final boolean isOfRelease08;

  /** Where one build has an enum, and this one takes any text. */
  private final Set<Pair> mixesTexts = new HashSet<>();

  private final Forms forms;

  private boolean changed;

  /** Whether every field counts as one whose change is meant. */
  private boolean acceptsAll;

  private EntryMerge(SchemaEntry entry, BuildFields build, Forms forms) {
    this.forms = forms;
    this.entry = entry;
    this.build = build;
    isOfRelease08 = entry.isOfRelease08();
  }

  /**
   * Returns the entry with the build's fields. That is an equal one if it had them all.
   *
   * @throws CodecException if the build does not fit
   */
  static SchemaEntry of(SchemaEntry entry, BuildFields build) {
    Forms forms = new Forms("");
    SchemaEntry grown = of(entry, build, forms);
    forms.requireAccepted(entry);
    return grown;
  }

  /** The same, but the caller must ask {@code forms} whether they have changed. */
  static SchemaEntry of(SchemaEntry entry, BuildFields build, Forms forms) {
    EntryMerge merge = new EntryMerge(entry, build, forms);
    merge.place(new Pair(SchemaEntry.TOP, SchemaEntry.TOP), "", false);
    return merge.changed ? entry.with(merge.places) : entry;
  }

  /** Adds a build with whatever forms and defaults it has, so that it fits from then on. */
  static SchemaEntry accepting(SchemaEntry entry, BuildFields build) {
    EntryMerge merge = new EntryMerge(entry, build, new Forms(""));
    merge.acceptsAll = true;
    merge.place(new Pair(SchemaEntry.TOP, SchemaEntry.TOP), "", true);
    return merge.changed ? entry.with(merge.places) : entry;
  }

  /** {@code converts} says that the nearest field above is listed as retired or reinterpreted. */
  private int place(Pair pair, String path, boolean converts) {
    if (pair.known == SchemaEntry.NOTHING && pair.own == SchemaEntry.NOTHING) {
      return SchemaEntry.NOTHING;
    }
    int place = places.size();
    // A class has its own lists. An enum's constants may be meant to change in one field only.
    Outline outline = build.outline(pair.own);
    Integer earlier =
        merged.putIfAbsent(
            List.of(pair, converts && outline != null && outline.type() == null), place);
    if (earlier != null) {
      return earlier;
    }
    List<Line> lines = new ArrayList<>();
    places.add(lines);
    Names names = new Names(entry, build.entry, pair);
    for (Line own : build.entry.at(pair.own)) {
      if (own.isField() || (own.isStored() && !converts && !isOfRelease08)) {
        names.requireDistinct(own, path);
      }
    }
    for (Line known : entry.at(pair.known)) {
      if (known.step() != Step.DEFAULT
          && known.step() != Step.FORM
          && !(known.step() == Step.RENAMED && names.parts(known))) {
        keep(names, known, path, isRetired(pair, known, converts), lines);
      }
    }
    for (Line own : build.entry.at(pair.own)) {
      boolean isNew = entry.find(pair.known, own.step(), own.name()) == null;
      if (isNew && own.step() == Step.CONSTANT && !converts) {
        names.requireFormerText(own, own.pathBelow(path));
      }
      if (isNew && own.step() != Step.DEFAULT && own.step() != Step.FORM) {
        changed = true;
        add(pair, own, path, isRetired(pair, own, converts), lines);
      }
      if ((isNew || isOfRelease08) && own.isStored() && own.step() != Step.COLUMN) {
        names.renaming(own).ifPresent(lines::add);
      }
    }
    addForms(pair, path, converts, lines);
    Line any = Line.bare(Step.ANY, "");
    if (mixesTexts.contains(pair) && !lines.contains(any)) {
      changed = true;
      lines.add(any);
    }
    return place;
  }

  /** A line with a new name is held to the forms that it has had under its others. */
  private void addForms(Pair pair, String above, boolean converts, List<Line> lines) {
    List<Line> known = entry.at(pair.known);
    known.stream()
        .filter(line -> line.step() == Step.FORM)
        .filter(line -> build.entry.find(pair.own, Step.FORM, line.name()) == null)
        .forEach(lines::add);
    for (Line own : build.entry.at(pair.own)) {
      if (own.isStored()) {
        boolean isMeant = isRetired(pair, own, converts);
        String path = own.pathBelow(above);
        mergeForm(pair, own, name -> name, path, isMeant).ifPresent(lines::add);
        mergeForm(pair, own, Forms::nameOfDetails, path, isMeant).ifPresent(lines::add);
      }
    }
  }

  private Optional<Line> mergeForm(
      Pair pair, Line own, UnaryOperator<String> naming, String path, boolean isMeant) {
    Line form = build.entry.find(pair.own, Step.FORM, naming.apply(own.name()));
    if (form == null) {
      return Optional.empty();
    }
    Line same = entry.find(pair.known, Step.FORM, form.name());
    List<Line> earlier =
        same != null
            ? List.of(same)
            : entry.at(pair.known).stream()
                .filter(own::isAliasOf)
                .flatMap(
                    each ->
                        Stream.ofNullable(
                            entry.find(pair.known, Step.FORM, naming.apply(each.name()))))
                .toList();
    if (same != null && !isMeant) {
      forms.compareSources(entry.at(pair.known), same, form, path);
    }
    Line both = forms.merge(earlier, form, path, isMeant);
    changed |= !both.equals(same);
    return Optional.of(both);
  }

  private static boolean hasConstants(List<Line> lines) {
    return lines.stream().anyMatch(line -> line.step() == Step.CONSTANT);
  }

  /** Passes one of the entry's lines on, with what the build says of it. */
  private void keep(Names names, Line known, String above, boolean converts, List<Line> lines) {
    Pair pair = names.pair();
    String path = known.pathBelow(above);
    Line own = build.entry.find(pair.own, known.step(), known.name());
    Line line =
        own == null ? lacked(pair, known, converts) : shared(names, known, own, path, converts);
    Line remark = remarkOn(pair, known);
    BuildFields.Field field = build.field(pair.own, known);
    if (field != null) {
      boolean isMeant = converts || (remark == null && wasHiddenFrom08(pair, field));
      Defaults both =
          field
              .lines()
              .addedTo(line, remark, field.missing(), isMeant, path)
              .madeBy(field.missing());
      changed |= !both.remark().equals(remark);
      line = both.field();
      remark = both.remark();
    } else if (own != null && known.unset() != null) {
      line = Defaults.neverRead(line, converts, path);
    }
    changed |= !line.equals(known);
    if (own != null
        && hasConstants(entry.at(known.holds()))
        && !hasConstants(build.entry.at(own.holds()))) {
      mixesTexts.add(below(known, own));
    }
    Line reader = own != null || converts ? own : names.readerOf(known);
    boolean isMeant = converts || (reader != null && isRetired(pair, reader, false));
    lines.add(line.holding(place(below(known, reader), path, isMeant)));
    Stream.ofNullable(remark).forEach(lines::add);
  }

  /**
   * Release 0.8.0 saw no fields in a class that Jackson writes. It admitted such a build with any
   * defaults, as one that takes any name and leaves out all the fields of the other builds.
   */
  private boolean wasHiddenFrom08(Pair pair, BuildFields.Field field) {
    return !field.missing().canKeepStoring() && entry.find(pair.known, Step.ANY, "") != null;
  }

  private @Nullable Line remarkOn(Pair pair, Line known) {
    return known.isField() ? entry.find(pair.known, Step.DEFAULT, known.name()) : null;
  }

  /** The fields that a build finds where no earlier one could look are not new for that. */
  private Pair below(Line known, @Nullable Line own) {
    int place = own == null ? SchemaEntry.NOTHING : own.holds();
    boolean opens =
        UNSTATED.containsAll(known.kinds())
            && entry.at(known.holds()).stream().noneMatch(Line::isStored)
            && build.entry.at(place).stream().anyMatch(Line::isStored);
    return new Pair(opens ? SchemaEntry.NOTHING : known.holds(), place);
  }

  private boolean isRetired(Pair pair, Line line, boolean above) {
    if (acceptsAll && build.entry.find(pair.own, line.step(), line.name()) != null) {
      return true;
    }
    Set<String> retired = build.retired(pair.own);
    return switch (line.step()) {
      case FIELD -> retired.contains(line.name());
      case COLUMN ->
          build.dropsColumn(pair.own, line)
              || column(pair, line).filter(own -> retired.contains(own.name())).isPresent();
      default -> above;
    };
  }

  private Optional<Outline.Member> column(Pair pair, Line line) {
    return Stream.ofNullable(build.outline(pair.own))
        .flatMap(row -> row.members().stream())
        .skip(Integer.parseInt(line.name()))
        .findFirst();
  }

  /**
   * A field that takes another's place looks like one with a new name, so that must be declared.
   */
  private static void requireSameColumn(Line known, Outline.Member own, String path) {
    if (!known.aliases().contains(own.name())
        && Collections.disjoint(known.aliases(), own.aliases())) {
      throw refusal(
          "%s is %s in this build, and %s in an earlier one. Give a new field a new last place. If it only has a new name, put the former in @JsonAlias",
          path, own.name(), String.join(" or ", new TreeSet<>(known.aliases())));
    }
  }

  /** A build that drops a place would go on doing so until it had heard of the new name. */
  private void requireNotDropped(Pair pair, Line known, String path) {
    if (!known.aliases().isEmpty()
        && known.aliases().stream()
            .allMatch(name -> entry.find(pair.known, Step.DROPPED, name) != null)) {
      throw refusal(
          "An earlier build lists %s in @Retired, and would drop %s. Bring that field back, and give a new one a new last place",
          String.join(" and ", new TreeSet<>(known.aliases())), path);
    }
  }

  private Line lacked(Pair pair, Line known, boolean retired) {
    if (!known.isField() || pair.own == SchemaEntry.NOTHING) {
      return known;
    } else if (retired) {
      return known.with(Note.RETIRED);
    }
    return hasUnderAnyName(entry, build, pair, known) ? known : asGuest(known);
  }

  /** A build that lacks a field leaves it out while it is unset, which fixes its default. */
  static Line asGuest(Line line) {
    return line.asGuest().equals(Guest.NEVER_UNSET) ? line : line.with(Note.LEFT_OUT);
  }

  private Line shared(Names names, Line known, Line own, String path, boolean converts) {
    if (!converts && own.step() == Step.COLUMN) {
      column(names.pair(), own).ifPresent(member -> requireSameColumn(known, member, path));
    }
    if (own.step() == Step.COLUMN && !known.aliases().containsAll(own.aliases())) {
      requireNotDropped(names.pair(), known, path);
    }
    if (!converts && own.step() == Step.CONSTANT) {
      names.requireSameConstant(known, own, path);
    } else if (!converts && own.step() == Step.CLASS) {
      names.requireSameClass(known, own, path);
    } else if (!converts
        && own.step() != Step.TAKES
        && !isKindOfSamples(names.pair(), known, own)) {
      requireSameKind(known, own, path);
    }
    return new Line(
        known.step(),
        known.name(),
        known.holds(),
        union(known.kinds(), own.kinds()),
        union(known.aliases(), own.aliases()),
        known.unset(),
        known.notes());
  }

  private boolean isKindOfSamples(Pair pair, Line known, Line own) {
    Outline outline = build.outline(own.holds());
    String sampled = outline == null ? null : outline.sampledKind();
    return sampled != null && known.kinds().contains(sampled) && remarkOn(pair, known) == null;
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
            ? "Give the field a new name. Or, to convert what is stored, "
                + ListedFields.TO_REINTERPRET
            : "Give the table a new name");
  }

  private void add(Pair pair, Line own, String above, boolean converts, List<Line> lines) {
    String path = own.pathBelow(above);
    if (own.step() == Step.FIELD && entry.find(pair.known, Step.DROPPED, own.name()) != null) {
      throw refusal(
          "An earlier build lists %s in @Retired, and would drop it. Give it another name", path);
    }
    Line former =
        entry.at(pair.known).stream()
            .filter(known -> known.isAliasOf(own))
            .findFirst()
            .orElse(null);
    if (former != null && !converts && own.step() != Step.CONSTANT) {
      requireSameKind(former, own, path);
    }
    Line line =
        own.holding(
            place(
                former == null ? new Pair(SchemaEntry.NOTHING, own.holds()) : below(former, own),
                path,
                converts));
    BuildFields.Field field = build.field(pair.own, own);
    if (former == null && own.isField() && pair.known != SchemaEntry.NOTHING) {
      requireNoRename(pair, own, above);
      if (field != null) {
        line = line.withDefault(field.missing().constantIfAdded(), line.notes());
      }
      line = asGuest(line.with(Note.ADDED));
    }
    if (field == null) {
      lines.add(line);
      return;
    }
    Defaults both =
        former == null
            ? new Defaults(line, field.lines().remark())
            : field
                .lines()
                .addedTo(former, remarkOn(pair, former), field.missing(), converts, path)
                .passedTo(line);
    Collections.addAll(lines, both.field(), both.madeBy(field.missing()).remark());
  }

  private void requireNoRename(Pair pair, Line own, String above) {
    for (Line known : entry.at(pair.known)) {
      if (known.kinds().containsAll(own.kinds()) && isDropped(pair, known)) {
        throw refusal(
            "This build adds %s and lacks %s. If that is a new name, put @JsonAlias(\"%s\") on it."
                + " If not, put @Retired(\"%3$s\") on its class, and writes drop what it holds, which is then lost",
            own.pathBelow(above), known.pathBelow(above), known.name());
      }
    }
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
  static CodecException refusal(String text, Object... parts) {
    return new CodecException(text.formatted(parts), null);
  }
}
