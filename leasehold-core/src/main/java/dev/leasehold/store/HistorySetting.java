package dev.leasehold.store;

import java.util.Comparator;

/**
 * Whether a table keeps its history, and for how long. Members make these. A store keeps the {@link
 * #newer} of the one that it has and the one that it is given, so order and repeats do not matter.
 *
 * @param revision rises with each change; 0 for a table that has never had a setting
 * @param era rises by one whenever history is turned on or off. A record is filed under the era in
 *     force, and is shown only while that one is, since a history with a gap would rebuild wrong
 *     values.
 * @param keepMillis how long records are kept; 0 while it is off
 * @param sinceMillis a time at which the whole store was known to have this era, or {@link
 *     #NOT_YET}. Only members read it.
 */
public record HistorySetting(
    String table, long revision, long era, long keepMillis, long sinceMillis) {
  public static final long NOT_YET = 0;

  private static final Comparator<HistorySetting> ORDER =
      Comparator.comparingLong(HistorySetting::era)
          .thenComparingLong(HistorySetting::revision)
          .thenComparingLong(HistorySetting::keepMillis)
          .thenComparingLong(HistorySetting::sinceMillis);

  /** Returns the setting of a table that has never had one. */
  public static HistorySetting none(String table) {
    return new HistorySetting(table, 0, 0, 0, NOT_YET);
  }

  public boolean isOn() {
    return keepMillis > 0;
  }

  /** Returns the one of two that counts: the later era's, and then the later revision's. */
  public HistorySetting newer(HistorySetting other) {
    return ORDER.compare(this, other) >= 0 ? this : other;
  }
}
