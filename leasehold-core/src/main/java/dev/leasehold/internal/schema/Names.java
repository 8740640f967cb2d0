package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.ListedFields;
import dev.leasehold.internal.schema.EntryMerge.Pair;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sees that a stored name means the same field, subtype or constant to every build, in one place.
 */
record Names(SchemaEntry entry, SchemaEntry build, Pair pair) {
  private @Nullable Line listed(Line line) {
    return entry.find(pair.known(), line.step(), line.name());
  }

  private boolean isInBuild(Line line) {
    return build.find(pair.own(), line.step(), line.name()) != null;
  }

  private static Stream<Line> alike(List<Line> lines, Line own) {
    return lines.stream().filter(each -> each.step() == own.step());
  }

  private static Stream<Line> others(List<Line> lines, Line own) {
    return alike(lines, own).filter(each -> !each.name().equals(own.name()));
  }

  /** Throws if two lines are one thing to one build, and two things to another. */
  void requireDistinct(Line own, String above) {
    Line listed = listed(own);
    Line other =
        others(entry.at(pair.known()), own)
            .filter(known -> clashes(own, listed, known))
            .findFirst()
            .orElse(null);
    if (other != null) {
      throw confusion(own, other, above);
    }
    if (own.step() != Step.COLUMN && !isOnlyName(own)) {
      requireOneChain(own, above);
    }
  }

  private boolean isOnlyName(Line own) {
    Line listed = listed(own);
    return own.aliases().isEmpty()
        && (listed == null || listed.aliases().isEmpty())
        && entry.at(pair.known()).stream().noneMatch(own::isAliasOf);
  }

  /** Renames may pass through any number of builds, so their ends must be compared too. */
  private void requireOneChain(Line own, String above) {
    Synonyms known = knownSynonyms(own);
    List<Line> joined =
        alike(entry.at(pair.known()), own)
            .filter(each -> !Collections.disjoint(known.of(each.name()), namesOf(own)))
            .toList();
    for (Line each : joined) {
      if (!known.of(joined.get(0).name()).contains(each.name())) {
        throw confusion(joined.get(0), each, above);
      }
    }
    Synonyms renamed =
        new Synonyms(
            entry.at(pair.known()).stream()
                .filter(each -> each.step() == Step.RENAMED)
                .filter(each -> each.kinds().contains(own.step().name())));
    for (Line other : others(build.at(pair.own()), own).toList()) {
      Set<String> former = new HashSet<>(renamed.of(other.name()));
      former.remove(other.name());
      if (!Collections.disjoint(former, namesOf(own))) {
        throw confusion(own, other, above);
      }
    }
  }

  private static Set<String> namesOf(Line line) {
    return new Synonyms(Stream.of(line)).of(line.name());
  }

  private Synonyms knownSynonyms(Line like) {
    return new Synonyms(alike(entry.at(pair.known()), like));
  }

  /** Returns the build's field that has a line's name as an alias, or null. */
  @Nullable Line readerOf(Line known) {
    return underOtherName(known).filter(own -> own.aliases().contains(known.name())).orElse(null);
  }

  /** Returns the build's field that another build has under a line's name. */
  Optional<Line> underOtherName(Line known) {
    if (known.step() != Step.FIELD || isInBuild(known)) {
      return Optional.empty();
    }
    List<Line> own = alike(build.at(pair.own()), known).toList();
    Set<String> names =
        new Synonyms(Stream.concat(alike(entry.at(pair.known()), known), own.stream()))
            .of(known.name());
    return own.stream().filter(each -> names.contains(each.name())).findFirst();
  }

  private static CodecException confusion(Line one, Line other, String above) {
    return EntryMerge.refusal(
        "One build would read %s as %s. %s",
        one.pathBelow(above),
        other.pathBelow(above),
        one.isField()
            ? "Give a field no name or alias that another has had, and a new one in an array the last place"
            : "Give a new constant or subtype a name that no build has had as an alias. If stored ones are"
                + " meant to change, "
                + ListedFields.TO_REINTERPRET);
  }

  private boolean clashes(Line own, @Nullable Line listed, Line known) {
    if (own.step() == Step.COLUMN) {
      return known.aliases().containsAll(own.aliases());
    }
    boolean takesItsAlias =
        own.aliases().stream()
            .anyMatch(
                alias ->
                    known.aliases().contains(alias)
                        && (listed == null || !listed.aliases().contains(alias)));
    if (listed != null && !listed.isAliasOf(known) && own.isAliasOf(known)) {
      return !knownSynonyms(own).of(own.name()).contains(known.name());
    }
    boolean wereOne =
        listed == null
            ? known.isAliasOf(own)
            : listed.isAliasOf(known) && formerNames(own).contains(known.name());
    return (wereOne || takesItsAlias) && isInBuild(known);
  }

  private Set<String> formerNames(Line own) {
    Line remark = entry.find(pair.known(), Step.RENAMED, own.name());
    return remark == null ? Set.of() : remark.aliases();
  }

  /** Returns the remark that a line has taken the place of others, if it has. */
  Optional<Line> renaming(Line own) {
    Line listed = listed(own);
    Set<String> former =
        others(entry.at(pair.known()), own)
            .filter(known -> known.isAliasOf(own) && !isInBuild(known))
            .filter(known -> listed == null || !known.notes().contains(Note.RETIRED))
            .map(Line::name)
            .collect(Collectors.toSet());
    return former.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Line(
                Step.RENAMED,
                own.name(),
                SchemaEntry.NOTHING,
                Set.of(own.step().name()),
                former,
                null,
                Set.of()));
  }

  /** Whether a remark no longer holds, since the build has both of its names. */
  boolean parts(Line remark) {
    Set<String> names =
        build.at(pair.own()).stream()
            .filter(Line::isStored)
            .map(Line::name)
            .collect(Collectors.toSet());
    return names.contains(remark.name()) && !Collections.disjoint(names, remark.aliases());
  }

  /**
   * Throws if a constant gets a new text, and the build cannot read what has been stored for it.
   */
  void requireFormerText(Line own, String path) {
    for (Line known : others(entry.at(pair.known()), own).toList()) {
      // One that is stored as an object may have gained a field.
      if (known.kinds().containsAll(own.kinds())
          && !known.name().startsWith("{")
          && !isInBuild(known)
          && build.at(pair.own()).stream().noneMatch(known::isAliasOf)) {
        throw EntryMerge.refusal(
            "%s has been stored as %s, which this build cannot read. Keep that form, or put it in @JsonAlias",
            path, known.name());
      }
    }
  }

  /** A class that takes the id of a removed one looks like a renamed one, so that is declared. */
  void requireSameClass(Line known, Line own, String path) {
    requireNoSwap(known, own, path);
    Line subtype = build.find(pair.own(), Step.SUBTYPE, own.name());
    if (subtype == null || known.kinds().containsAll(own.kinds())) {
      return;
    }
    if (Collections.disjoint(subtype.aliases(), known.kinds())) {
      requireNoNewId(known, own, path);
    }
    if (!declaresNewName(known, own.withAliases(subtype.aliases()))) {
      throw EntryMerge.refusal(
          "%s is %s in this build, and %s in an earlier one. Give a new subtype a new id. If its class only has"
              + " a new name, say names = {\"%s\", \"%3$s\"} in @JsonSubTypes.Type",
          path, String.join("", own.kinds()), Collections.min(known.kinds()), own.name());
    }
  }

  /** However an id is spelled, its class has not been renamed if that now has a new id. */
  private void requireNoNewId(Line known, Line own, String path) {
    for (Line other : others(build.at(pair.own()), own).toList()) {
      Line listed = listed(other);
      if (known.kinds().containsAll(other.kinds())
          && (listed == null || listed.kinds().equals(other.kinds()))) {
        throw EntryMerge.refusal(
            "%s is %s in this build, and in an earlier one %s, which is now <%s>. Give a new subtype a new id",
            path, String.join("", own.kinds()), String.join("", other.kinds()), other.name());
      }
    }
  }

  private static boolean declaresNewName(Line known, Line own) {
    return !Collections.disjoint(own.aliases(), known.kinds())
        || Stream.concat(known.kinds().stream(), own.kinds().stream())
            .anyMatch(own.name()::equalsIgnoreCase);
  }

  /**
   * A class may take the name of one that is renamed in turn. But two that swap names have more
   * likely swapped ids.
   */
  private void requireNoSwap(Line known, Line own, String path) {
    for (Line other : others(build.at(pair.own()), own).toList()) {
      Line listed = listed(other);
      if (listed != null
          && !known.kinds().containsAll(own.kinds())
          && listed.kinds().containsAll(own.kinds())
          && known.kinds().containsAll(other.kinds())) {
        throw EntryMerge.refusal(
            "%s and <%s> have swapped their classes. If that is meant, "
                + ListedFields.TO_REINTERPRET,
            path,
            other.name());
      }
    }
  }

  /**
   * Throws if what is stored for one constant has been stored for another. A code that has passed
   * to a new constant looks like one whose constant has a new name, so that must be declared.
   */
  void requireSameConstant(Line known, Line own, String path) {
    if (known.kinds().containsAll(own.kinds())) {
      return;
    }
    boolean moved =
        others(entry.at(pair.known()), own)
                .anyMatch(other -> other.kinds().containsAll(own.kinds()))
            || others(build.at(pair.own()), own)
                .anyMatch(other -> known.kinds().containsAll(other.kinds()));
    if (moved || !declaresNewName(known, own)) {
      throw EntryMerge.refusal(
          "%s is %s in this build, and %s in an earlier one. Keep each constant's place and code, and add"
              + " new ones at the end. If it only has a new name, put the former in @JsonAlias",
          path, String.join("", own.kinds()), String.join(" or ", new TreeSet<>(known.kinds())));
    }
  }
}
