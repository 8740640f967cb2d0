package dev.leasehold.internal.codec.json;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one place in a codec's JSON holds. Outlines form a graph that may have cycles, and are
 * compared by identity.
 */
public interface Outline {
  /**
   * A field of an object, the element of a list, set or map, or one subtype.
   *
   * @param name "" for an element, and the type id for a subtype
   * @param defaultJson what a missing field reads as, or null unless that is a proven constant
   * @param leftOut a write may leave the field out
   * @param computed each write replaces it with a getter's result
   */
  record Member(
      String name,
      Set<String> aliases,
      Outline value,
      @Nullable String defaultJson,
      boolean leftOut,
      boolean computed) {}

  /**
   * Returns a word that never changes between releases: number, float, text, boolean, bytes, list,
   * set (one that does not keep an order), map, unordered-map, object, row (an object that is
   * written as an array), one-of, any, converted, or the simple name of a class of times, such as
   * Instant.
   */
  String kind();

  /** Returns the class of an object or a row. */
  default @Nullable Class<?> type() {
    return null;
  }

  /** Lists an unwrapped object's fields among its holder's. It may run constructors. */
  default List<Member> members() {
    return List.of();
  }

  /** Returns the names in an object's {@code Retired}. */
  default Set<String> retired() {
    return Set.of();
  }

  /**
   * Returns further names that an object may have although they are no fields: its object id, the
   * results of getters that earlier releases stored, and names that are only read.
   */
  default Set<String> tolerated() {
    return Set.of();
  }

  /** Whether it may hold names that {@link #members} does not list. */
  default boolean open() {
    return false;
  }

  /** Returns the field that holds a one-of's type id, or null if the id is stored otherwise. */
  default @Nullable String typeProperty() {
    return null;
  }
}
