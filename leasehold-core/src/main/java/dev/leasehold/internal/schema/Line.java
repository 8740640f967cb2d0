package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.json.Guest;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One step into a value, such as a field, and what the builds that have it say about it.
 *
 * @param name of the field or the subtype, or ""
 * @param holds the place in its {@link SchemaEntry} to which the step leads
 * @param kinds what builds store there. It has several only after a change that was meant
 * @param aliases the other names under which a build reads it
 * @param unset what a missing field reads as in the first build that had it, as JSON, if that is a
 *     constant.
 */
public record Line(
    Step step,
    String name,
    int holds,
    Set<String> kinds,
    Set<String> aliases,
    @Nullable String unset,
    Set<Note> notes) {

  /** The sorts of line. Their names are stored. */
  public enum Step {
    VALUE,
    FIELD,
    /**
     * A field of an object that is stored as an array. Its name is its position, and its aliases
     * are the field's names.
     */
    COLUMN,
    ELEMENT,
    MAP_VALUE,
    SUBTYPE,
    /** The field that names a subtype. */
    TYPE_ID,
    /** A name that a build passes over, although it is no field. */
    IGNORED,
    /** A name that a build drops, since its class lists it in {@code Retired}. */
    DROPPED,
    /** Says that a build takes any name here. */
    ANY,
    /** An enum's constant. Its name is what is stored, and its kinds are its names in the code. */
    CONSTANT,
    /**
     * More about the default of the field of this name. It has what the first build's creator gave
     * a missing one, as its kind the code that might have changed that, and as its aliases the
     * other defaults that have been admitted. A field that only builds of 0.8.0 have had has none.
     */
    DEFAULT,
    /** Says that no build has told its name from any of its aliases. Its kind is their step. */
    RENAMED,
    /** A type that is somewhere inside a converted leaf. */
    PART,
    /** What each of an object's further names holds, which {@code JsonAnyGetter} writes. */
    FURTHER,
    /** The field of its holder that names a subtype. */
    OUTER_ID,
    /** Has the names in the code of the subtype with this id, as its kinds. */
    CLASS,
    /**
     * The form of the field, the subtype or the value of this name. Its kinds are the facts of all
     * admitted builds, and its aliases the field's names in the code.
     */
    FORM,
    /** Its name is the code of some changes of forms that an operator has accepted. */
    ACCEPTED,
    /** Says that the {@link #PART} of this name is the value of a {@code Map.Entry}. */
    ENTRY_VALUE,
    /** Says that a build has brought the field of this name back after another had dropped it. */
    RETURNED,
    /**
     * What builds can read in the field, the element or the value of this name. Its kinds are words
     * of {@link dev.leasehold.internal.codec.json.Takes}. Releases before 0.10.0 add none.
     */
    TAKES,
    /** Says that a build moves what the retired field of this name holds into another. */
    MOVED,
    /**
     * Says that a scan has found that field in no value, so that a build may do without the move.
     */
    DRAINED;

    boolean isNewerThan08() {
      return compareTo(ANY) > 0;
    }
  }

  /** What is known of a field. Their names are stored. */
  public enum Note {
    /** An earlier build had its class without it. */
    ADDED,
    /** A build does not store it while it is unset, by an annotation or because it lacks it. */
    LEFT_OUT,
    /** Builds read a missing one differently. */
    DEFAULTS_DIFFER,
    /** A build or an operator has ended it, and no build that has it has started since. */
    RETIRED
  }

  boolean is(Step wanted, String wantedName) {
    return step == wanted && name.equals(wantedName);
  }

  /** Whether it has a known place in the values, as a remark on another line has not. */
  public boolean isStored() {
    return !kinds.isEmpty()
        && (step == Step.CONSTANT || step == Step.FURTHER || !step.isNewerThan08());
  }

  /** Returns it as a build that lacks it sees it. */
  Guest asGuest() {
    return unset == null || notes.contains(Note.DEFAULTS_DIFFER)
        ? Guest.NEVER_UNSET
        : new Guest(unset);
  }

  /** Whether it is a constant that is stored as an ordinal or a code, and not as its name. */
  boolean isCode() {
    return step == Step.CONSTANT && !name.equalsIgnoreCase(String.join("", kinds));
  }

  boolean isField() {
    return step == Step.FIELD || step == Step.COLUMN;
  }

  Line withDefault(@Nullable String json, Set<Note> all) {
    return new Line(step, name, holds, kinds, aliases, json, all);
  }

  Line withAliases(Set<String> others) {
    return new Line(step, name, holds, kinds, others, unset, notes);
  }

  Line holding(int place) {
    return new Line(step, name, place, kinds, aliases, unset, notes);
  }

  Line with(Note note) {
    Set<Note> more = EnumSet.of(note);
    more.addAll(notes);
    return new Line(step, name, holds, kinds, aliases, unset, more);
  }

  /** Whether one of the two is read under the other's name. */
  boolean isAliasOf(Line other) {
    return step == other.step && (aliases.contains(other.name) || other.aliases.contains(name));
  }

  /** Returns its path, such as {@code $.bag[].wear}, given that of its place. */
  String pathBelow(String above) {
    return switch (step) {
      case VALUE, ACCEPTED -> "$";
      case FIELD,
          TYPE_ID,
          IGNORED,
          DROPPED,
          DEFAULT,
          RENAMED,
          OUTER_ID,
          FORM,
          RETURNED,
          TAKES,
          MOVED,
          DRAINED ->
          above + "." + name;
      case CONSTANT -> above + "=" + name;
      case COLUMN, ELEMENT -> above + "[" + name + "]";
      case MAP_VALUE -> above + "{}";
      case SUBTYPE, PART, ENTRY_VALUE, CLASS -> above + "<" + name + ">";
      case ANY, FURTHER -> above + ".*";
    };
  }

  static Line remark(Step step, String name, String kind) {
    return new Line(step, name, SchemaEntry.NOTHING, Set.of(kind), Set.of(), null, Set.of());
  }

  static Line bare(Step step, String name) {
    return new Line(step, name, SchemaEntry.NOTHING, Set.of(), Set.of(), null, Set.of());
  }
}
