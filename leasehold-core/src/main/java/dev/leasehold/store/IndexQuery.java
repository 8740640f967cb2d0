package dev.leasehold.store;

import dev.leasehold.Limits;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of an index. An entry is bytes that sort as its fields do, followed by its
 * key's name.
 *
 * @param index the name of the index's {@link HistorySetting}
 * @param from the lowest entry that is wanted
 * @param to what all wanted entries are below. Nothing is wanted unless it is above {@code from}.
 * @param backwards whether the page starts with the highest
 */
public record IndexQuery(String index, byte[] from, byte[] to, boolean backwards, int limit) {
  /** No entry is longer. */
  public static final int MOST_ENTRY_BYTES =
      Limits.MAX_INDEX_FIELDS * (Limits.MAX_INDEXED_TEXT_BYTES + 3) + Limits.MAX_KEY_BYTES;

  public IndexQuery {
    if (limit < 1 || limit > Limits.MAX_INDEX_PAGE) {
      throw new IllegalArgumentException(
          "A page of an index holds 1 to " + Limits.MAX_INDEX_PAGE + " keys, not " + limit);
    }
  }

  /** Whether it asks for this entry. */
  public boolean covers(byte[] entry) {
    return Arrays.compareUnsigned(entry, from) >= 0 && Arrays.compareUnsigned(entry, to) < 0;
  }

  /** Returns the order in which it wants entries. */
  public Comparator<byte[]> order() {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    return backwards ? ascending.reversed() : ascending;
  }

  /** Returns the query for so many of the entries that come after this one. */
  public IndexQuery after(byte[] entry, int most) {
    boolean precedes = Arrays.compareUnsigned(entry, from) < 0;
    return backwards
        ? new IndexQuery(index, from, precedes || covers(entry) ? entry : to, true, most)
        : new IndexQuery(
            index, precedes ? from : Arrays.copyOf(entry, entry.length + 1), to, false, most);
  }

  /** Whether an index can answer. The ordinals are sent. */
  public enum State {
    READY,
    /** It has not been created, or has been dropped. */
    ABSENT,
    BUILDING
  }

  /**
   * The answer. It may be short, or even empty, before the end.
   *
   * @param next the entry up to which the store has looked, or null if it has reached the end
   */
  public record Page(State state, List<Entry> entries, byte @Nullable [] next) {
    /** Returns the answer of an index that is not ready. */
    public static Page of(State state) {
      return new Page(state, List.of(), null);
    }
  }

  /**
   * One key's entry.
   *
   * @param expiresMillis when its value expires, or 0 if it does not
   */
  public record Entry(byte[] bytes, long expiresMillis) {}
}
