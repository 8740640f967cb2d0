package dev.leasehold.store;

import dev.leasehold.History;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of a key's records, the newest first.
 *
 * @param before only records with a lower id, which need not be any record's. If it is null, the
 *     page starts at the newest record and comes with the key's row.
 * @param limit the most records. With 0 only the setting is wanted, and no row.
 */
public record HistoryQuery(Key key, History.@Nullable Id before, int limit) {
  /** The highest limit. */
  public static final int MOST_RECORDS = 10_000;

  /** A store ends a page once it holds about this much. */
  public static final int PAGE_BYTES = 256 << 10;

  public HistoryQuery {
    if (limit < 0 || limit > MOST_RECORDS) {
      throw new IllegalArgumentException(
          "A page holds at most " + MOST_RECORDS + " records, not " + limit);
    }
  }

  /** Whether the answer has the key's row. */
  public boolean wantsRow() {
    return before == null && limit > 0;
  }

  /**
   * The answer.
   *
   * @param setting the one by which the store now judges commits of this key
   * @param horizonMillis no record of the key that bears a later time, in this era, has been
   *     dropped. It does not go back when the setting's time is raised, and may be 0.
   * @param reading as from {@link Store#read} if the query {@linkplain #wantsRow wants it}, and
   *     else null. The records are those of that very moment: all up to its version, and none
   *     after.
   * @param records the newest that match, with none left out between them
   * @param more false if there is no older record. If it is true, the page has at least one.
   */
  public record Page(
      HistorySetting setting,
      long horizonMillis,
      Store.@Nullable Reading reading,
      List<HistoryRecord> records,
      boolean more) {
    /** Returns the answer of a store that keeps no history. It need not have the row. */
    public static Page none(String table) {
      return new Page(HistorySetting.none(table), 0, null, List.of(), false);
    }
  }
}
