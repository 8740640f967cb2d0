package dev.leasehold;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Some keys of an {@link Index}, in its order. Give the values of its first fields with {@link
 * #where}, then any range of the next field, and read pages. A query never changes: each of those
 * calls returns a new one.
 *
 * <p>A value may be a number, a text, a boolean, an enum constant, a UUID, or a date or time. Each
 * call throws {@link IllegalArgumentException} for any other, for one that cannot be compared with
 * the field, such as an {@code Instant} with a {@code long}, and if the index has no field left. A
 * constant, a UUID or a time of the field's own type stands for what the table's codec stores for
 * it. A text is read as it would be in that field of the JSON. A time that is stored in a pattern
 * of your own is refused as a bound.
 */
public interface Query<V> {
  /** Keeps the keys whose next fields have these values, in the order of the index's fields. */
  Query<V> where(Object... values);

  /** Keeps the keys whose next field is this or more. */
  Query<V> atLeast(Object value);

  /** Keeps the keys whose next field is more than this. */
  Query<V> above(Object value);

  /** Keeps the keys whose next field is this or less. */
  Query<V> atMost(Object value);

  /** Keeps the keys whose next field is less than this. */
  Query<V> below(Object value);

  /** Keeps the keys whose next field is a text that starts with this one. */
  Query<V> startingWith(String text);

  /** Returns the same keys in the opposite of the index's order. */
  Query<V> descending();

  /**
   * Reads a page of keys. It does not wait as {@link Table#scan} does, so it can reflect a write up
   * to 50 ms before {@link Table#get} shows it. It lists no key whose time to live has run out.
   *
   * @param after null for the first page, and then the last one's {@link Page#next}
   * @param limit the most keys in the page, from 1 to {@link Limits#MAX_INDEX_PAGE}
   * @throws NotAppliedException if no answer came in time, or the index is being built; ask for the
   *     same page again
   * @throws IllegalStateException if the index has not been created or has been dropped, or values
   *     await a migration that changes its fields
   */
  Page<String> keys(@Nullable String after, int limit);

  /**
   * As {@link #keys}, with each key's value as {@link Table#get} reads it. Every value matches the
   * query, and the page is in the order of those values. A page ends early once its values pass
   * about a megabyte, or half of the timeout has gone by.
   */
  Page<Page.Item<V>> page(@Nullable String after, int limit);

  /** See {@link #keys}. */
  CompletableFuture<Page<String>> keysAsync(@Nullable String after, int limit);

  /** See {@link #page}. */
  CompletableFuture<Page<Page.Item<V>>> pageAsync(@Nullable String after, int limit);
}
