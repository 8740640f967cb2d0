package dev.leasehold.internal.codec.json;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one place in a codec's JSON holds. Outlines form a graph that may have cycles, and are
 * compared by identity.
 */
public interface Outline {
  /** The kind of a field that each write replaces with a getter's result. */
  String COMPUTED = "computed";

  /**
   * A field of an object, the element of a list, set or map, or one subtype.
   *
   * @param name "" for an element, and the type id for a subtype
   * @param kind its value's, unless the field is computed or has a conversion of its own
   * @param missing what it reads as if it is missing, or null if it is not a field that is read
   * @param leftOut a write may leave the field out
   */
  record Member(
      String name,
      Set<String> aliases,
      String kind,
      Outline value,
      @Nullable FieldDefault missing,
      boolean leftOut) {}

  /**
   * Returns a word that never changes between releases: number, float, text, boolean, bytes, list,
   * set (one that does not keep an order), map, unordered-map, object, row (an object that is
   * written as an array), one-of, any, converted, or the simple name of a class of times, such as
   * Instant.
   */
  String kind();

  /** Returns what of its kind it can read, as one of the words of {@link Takes}. */
  default String takes() {
    return Takes.ALL;
  }

  /** False if one of its members is sure not to read a null. */
  default boolean takesNullAs(Member member) {
    return true;
  }

  /** Returns what its type is declared as, whatever its holder's code makes of it. */
  default Outline declared() {
    return this;
  }

  /** Whether it is a set, with an order or without. */
  default boolean isSet() {
    return kind().equals("set");
  }

  /** Returns another kind that release 0.8.0 may have found for the same code, by its samples. */
  default @Nullable String sampledKind() {
    return null;
  }

  /** Returns those of an enum, or of a map's keys. */
  default List<EnumConstant> constants() {
    return List.of();
  }

  /** Returns the class of an object or a row. */
  default @Nullable Class<?> type() {
    return null;
  }

  /** Lists an unwrapped object's fields among its holder's. It may run constructors. */
  default List<Member> members() {
    return List.of();
  }

  /** Returns the form of a field or a subtype, or null for a member that has none of its own. */
  default @Nullable Form formOf(Member member) {
    return null;
  }

  /** Returns the names in an object's {@code Retired}, and its own in {@code Reinterpreted}. */
  default Set<String> retired() {
    return Set.of();
  }

  /** Returns those of an object's retired names whose contents its code is given. */
  default Set<String> moved() {
    return Set.of();
  }

  /** Returns the names in the {@code Retired} of a class whose own code converts it. */
  default List<String> retiredByLeaf() {
    return List.of();
  }

  /**
   * Returns further names that an object may have although they are no fields: its object id, the
   * results of getters that earlier releases stored, and names that are only read.
   */
  default Set<String> tolerated() {
    return Set.of();
  }

  /** Whether it may hold names that {@link #members} does not list. */
  default boolean isPartial() {
    return open();
  }

  /** Returns what an object holds under each name that is none of its fields', if anything. */
  default @Nullable Member further() {
    return null;
  }

  /** Whether it may take any name. */
  default boolean open() {
    return false;
  }

  /** Returns the member that is a map entry's value, which stands under its key, or null. */
  default @Nullable String entryValue() {
    return null;
  }

  /** Returns the field beside a one-of that holds its type id, if one does. */
  default @Nullable String outerTypeProperty() {
    return null;
  }

  /** Returns the field that holds a one-of's type id, or null if the id is stored otherwise. */
  default @Nullable String typeProperty() {
    return null;
  }
}
