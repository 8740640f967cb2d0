package dev.leasehold;

import java.util.List;

/**
 * A JSON table's keys, sorted by some fields of their values. Get one from {@link Table#index}.
 *
 * <pre>{@code
 * Index<Lot> byPrice = lots.index("type", "price").create();
 * Page<Page.Item<Lot>> cheapest = byPrice.where("sword").page(null, 50);
 * Page<String> dearest = byPrice.where("sword").below(1000).descending().keys(null, 50);
 * }</pre>
 *
 * <p>The store changes an index in the same step as the value, whichever process or command writes
 * it. A query shows every write that was acknowledged before it began, and none that never
 * committed. From the first page to the last, a key whose fields do not change comes exactly once,
 * in order. One whose fields do change may come twice, or not at all. A page is not one snapshot.
 *
 * <p>An index files each value as the table's class reads it:
 *
 * <ul>
 *   <li>A value that lacks a field is filed under the field's default, and one that has it under an
 *       alias is found too. A key is left out if any of the fields is null or NaN, or is missing
 *       and has no constant default.
 *   <li>Numbers sort by their exact value, so 5 equals 5.0, and their first 100 digits count. The
 *       infinities come first and last. Text sorts by Unicode code point, so capitals come first,
 *       and only its first {@link Limits#MAX_INDEXED_TEXT_BYTES} bytes count. An enum is the text
 *       of its name. Dates and times sort by time, whatever their offsets. One with a pattern of
 *       your own sorts as that text. A {@code Duration} is refused; store its milliseconds.
 *   <li>A field of any other class, such as {@code Object} or one with a serializer of your own,
 *       sorts as the JSON that is stored. Booleans come first, then numbers, and then text, of
 *       which one that names an instant sorts by time. A range then finds only values of its own
 *       type, so 5 never matches "5".
 *   <li>Keys whose fields are all equal sort by their names.
 * </ul>
 *
 * <p>The store can run neither a migration's functions nor the class's own code. If one of those
 * changes an indexed field of a stored value, queries throw {@link IllegalStateException} until
 * such values have been converted or written again.
 *
 * <p>The index itself is the query for all of its keys. It is cheap to make, and thread-safe.
 */
public interface Index<V> extends Query<V> {
  /** Returns its fields, which are its only name. */
  List<String> fields();

  /**
   * Has the store keep this index from now on, unless it does already, and returns it. Call it at
   * each start, or once. The store sorts in the keys that exist while the table serves. This waits
   * for that for at most the timeout, and a large table takes longer; see {@link #isReady}.
   *
   * @throws IllegalArgumentException if the table's class has no such field, or one that cannot be
   *     sorted
   * @throws IllegalStateException if the table has {@link Limits#MAX_INDEXES} others
   * @throws NotAppliedException if the store did not answer before anything was sent
   * @throws OutcomeUnknownException if it may have taken effect, or may yet. Call its {@code
   *     retry()}.
   */
  Index<V> create();

  /** Returns whether it has been created, and can answer queries now. */
  boolean isReady();

  /**
   * Removes the index for every process, if it exists. No value changes.
   *
   * @throws NotAppliedException as {@link #create} does
   * @throws OutcomeUnknownException as {@link #create} does
   */
  void drop();
}
