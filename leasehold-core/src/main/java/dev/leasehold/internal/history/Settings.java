package dev.leasehold.internal.history;

import dev.leasehold.Limits;
import dev.leasehold.store.HistorySetting;
import java.time.Duration;

/** The steps by which a table's setting changes. */
public final class Settings {
  private Settings() {}

  /** Checks for how long a history is to be kept, and returns that in milliseconds. */
  public static long keepMillis(Duration time) {
    if (time.compareTo(Duration.ofSeconds(1)) < 0 || time.compareTo(Limits.MAX_TIME_TO_LIVE) > 0) {
      throw new IllegalArgumentException(
          "A history must be kept for 1 second to 100 years, not " + time);
    }
    return time.toMillis();
  }

  /** Returns the time that somebody has set, or 0. A topic's default is nobody's choice. */
  public static long chosenMillis(HistorySetting setting) {
    return setting.revision() == 0 ? 0 : setting.keepMillis();
  }

  /**
   * Returns the setting to give the store next, or the present one if nothing is left to do.
   *
   * @param present one that the whole store has
   * @param keepMillis 0 to turn history off
   */
  public static HistorySetting next(HistorySetting present, long keepMillis, long nowMillis) {
    String table = present.table();
    // It rises by the time that is added, so that of callers who race, the longest time wins.
    long revision = present.revision() + 1 + Math.max(0, keepMillis - chosenMillis(present));
    if (present.isOn() != (keepMillis > 0)) {
      return new HistorySetting(
          table, revision, present.era() + 1, keepMillis, HistorySetting.NOT_YET);
    }
    boolean begins = present.isOn() && present.sinceMillis() == HistorySetting.NOT_YET;
    if (!begins && present.keepMillis() == keepMillis) {
      return present;
    }
    // A longer time brings back nothing that the shorter one has let go.
    long sinceMillis =
        begins ? nowMillis : Math.max(present.sinceMillis(), nowMillis - present.keepMillis());
    return new HistorySetting(table, revision, present.era(), keepMillis, sinceMillis);
  }
}
