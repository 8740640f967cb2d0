package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.json.Assumption;
import dev.leasehold.internal.codec.json.FieldDefault;
import dev.leasehold.internal.codec.json.FieldDefault.Likeness;
import dev.leasehold.internal.codec.json.ListedFields;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an entry says of one field's default. A missing field stands for what it did in the first
 * build that had it. If any build leaves the field out, a build with another default is refused.
 * One whose code only <i>may</i> make something else of it is admitted, and held to the first. So
 * is one that makes another with the very code that has made the first, as from the order of a set.
 *
 * @param remark its line of the step {@link Step#DEFAULT}
 */
record Defaults(Line field, Line remark) {
  /** Begins an alias of the remark that is no default, but names code that has made the first. */
  private static final String MADE_BY = "made by ";

  static Line remarkOn(String name, String json, String code) {
    return new Line(
        Step.DEFAULT, name, SchemaEntry.NOTHING, Set.of(code), Set.of(), json, Set.of());
  }

  /**
   * Where release 0.8.0 has found no default, the first later build is taken to have the same code.
   */
  private static Defaults of(Line known, @Nullable Line remark, Defaults own) {
    if (remark != null) {
      return new Defaults(known, remark);
    }
    String unset = known.unset();
    return new Defaults(
        known, unset == null ? own.remark : remarkOn(known.name(), unset, FieldDefault.NO_CODE));
  }

  private String first() {
    return Objects.requireNonNullElse(
        field.unset(), Objects.requireNonNullElse(remark.unset(), FieldDefault.VARIES));
  }

  private boolean isLeftOutAlike() {
    return field.notes().contains(Note.LEFT_OUT) && !field.notes().contains(Note.DEFAULTS_DIFFER);
  }

  /** Compares this process's default with the first. */
  private Likeness likenessOf(FieldDefault mine) {
    Likeness likeness = mine.comparedWith(first());
    return likeness == Likeness.OTHER
            && isLeftOutAlike()
            && remark.aliases().contains(MADE_BY + mine.maker())
            && Assumption.of(mine, first(), true).isPresent()
        ? Likeness.UNSURE
        : likeness;
  }

  /** Returns these lines with the code of a default that is the first, if it may make others. */
  Defaults madeBy(FieldDefault mine) {
    String maker = mine.maker();
    if (maker == null
        || mine.readsAsEmpty(first())
        || mine.comparedWith(first()) != Likeness.SAME) {
      return this;
    }
    Set<String> aliases = new HashSet<>(remark.aliases());
    aliases.add(MADE_BY + maker);
    return new Defaults(field, remark.withAliases(aliases));
  }

  private boolean hasOtherCodeThan(Defaults own) {
    return field.unset() == null && !remark.kinds().equals(own.remark.kinds());
  }

  /**
   * Returns an entry's lines once this build, whose default {@code mine} is, has been added.
   *
   * @throws CodecException unless that is safe, or {@code isMeant}
   */
  Defaults addedTo(
      Line known, @Nullable Line knownRemark, FieldDefault mine, boolean isMeant, String path) {
    Set<Note> notes = new HashSet<>(known.notes());
    // Values keep a retired field where it is unset, so it comes back with the same default.
    notes.remove(Note.RETIRED);
    Defaults earlier = of(known, knownRemark, this);
    if (!earlier.hasOtherCodeThan(this) || !mine.canKeepStoring()) {
      notes.addAll(field.notes());
    }
    Set<String> others = new HashSet<>(earlier.remark.aliases());
    boolean isNew = false;
    if ((isMeant ? mine.comparedWith(earlier.first()) : earlier.likenessOf(mine))
        == Likeness.OTHER) {
      notes.add(Note.DEFAULTS_DIFFER);
      isNew =
          others.stream().allMatch(other -> mine.comparedWith(other) == Likeness.OTHER)
              && others.add(first());
    }
    if (!isMeant
        && isAmbiguous(notes)
        && (!isAmbiguous(known.notes()) || (isNew && knownRemark != null))) {
      throw EntryMerge.refusal(
          "A build leaves out %s while it is unset, and builds would read a missing one differently:"
              + " this one as %s, and the first as %s. Keep its default and its @JsonInclude as they"
              + " were, or give it a new name. If values in which it is unset are meant to change, %s",
          path, shown(), earlier.shown(), ListedFields.TO_REINTERPRET);
    }
    return new Defaults(
        known.withDefault(earlier.field.unset(), notes), earlier.remark.withAliases(others));
  }

  /** As {@link #addedTo}, for a build that writes the field but gives it its own value. */
  static Line neverRead(Line known, boolean isMeant, String path) {
    Line differing = known.with(Note.DEFAULTS_DIFFER);
    if (!isMeant && isAmbiguous(differing.notes()) && !isAmbiguous(known.notes())) {
      throw EntryMerge.refusal(
          "A build leaves out %s while it is %s, and this one never reads it. If that is meant, %s",
          path, String.valueOf(known.unset()), ListedFields.TO_REINTERPRET);
    }
    return differing;
  }

  private static boolean isAmbiguous(Set<Note> notes) {
    return notes.contains(Note.LEFT_OUT) && notes.contains(Note.DEFAULTS_DIFFER);
  }

  private String shown() {
    return first().equals(FieldDefault.VARIES) ? "something that is not constant" : first();
  }

  /** Returns the same for the line of the field's new name. */
  Defaults passedTo(Line renamed) {
    Set<Note> notes = new HashSet<>(field.notes());
    notes.remove(Note.ADDED);
    return new Defaults(
        renamed.withDefault(field.unset(), notes),
        remarkOn(renamed.name(), first(), String.join("", remark.kinds()))
            .withAliases(remark.aliases()));
  }

  /**
   * Makes this build keep to an entry's lines. It stores the field wherever another build might
   * misread a missing one. Returns what it must assume of one that it reads.
   */
  Optional<Assumption> keepTo(Line known, @Nullable Line knownRemark, FieldDefault mine) {
    Defaults earlier = of(known, knownRemark, this);
    String first = earlier.first();
    Likeness likeness = earlier.likenessOf(mine);
    boolean agreed = likeness != Likeness.OTHER && !known.notes().contains(Note.DEFAULTS_DIFFER);
    if (earlier.hasOtherCodeThan(this)) {
      mine.keepStoring();
      // Where code may fill a field, an empty one has been stored since 0.8.0.
      return agreed && known.notes().contains(Note.LEFT_OUT) && !mine.readsAsEmpty(first)
          ? Assumption.of(mine, first, false)
          : Optional.empty();
    }
    if (likeness == Likeness.UNSURE
        || (known.unset() == null && field.unset() != null && mine.readsAsEmpty(first))) {
      mine.keepStoring();
    }
    return agreed
            && (likeness == Likeness.UNSURE || (known.unset() != null && field.unset() == null))
        ? Assumption.of(mine, first, true)
        : Optional.empty();
  }
}
