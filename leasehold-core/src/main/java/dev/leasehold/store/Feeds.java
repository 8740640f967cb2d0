package dev.leasehold.store;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The names of feeds. A feed has a {@link HistorySetting} under its name, which no table can have.
 */
public final class Feeds {
  /** Into how many equal ranges of keys each feed is divided. Stored data depends on it. */
  public static final int PARTS = 16;

  private static final String CHANGES = "leasehold.changes/";
  private static final String EVENTS = "leasehold.events/";
  private static final long EVENTS_KEPT_MILLIS = Duration.ofDays(7).toMillis();

  private Feeds() {}

  public static String changesOf(String table) {
    return CHANGES + table;
  }

  public static String eventsOf(String topic) {
    return EVENTS + topic;
  }

  public static boolean isFeed(String name) {
    return name.startsWith(CHANGES) || name.startsWith(EVENTS);
  }

  /** Returns the table whose changes a feed carries, or null if the name is of no such feed. */
  public static @Nullable String tableOf(String name) {
    return name.startsWith(CHANGES) ? name.substring(CHANGES.length()) : null;
  }

  /** Returns the setting of a feed that has never been given one. Events are never off. */
  public static HistorySetting firstSetting(String feed) {
    return feed.startsWith(EVENTS)
        ? new HistorySetting(feed, 0, 1, EVENTS_KEPT_MILLIS, HistorySetting.NOT_YET)
        : HistorySetting.none(feed);
  }

  /** Returns the part that holds a {@link Key#position}. It equals {@code key.slot(PARTS)}. */
  public static int partOf(long position) {
    return (int) ((position * PARTS) >>> 32);
  }

  /** Returns the lowest position in a part, or for {@link #PARTS} the end of the last. */
  public static long startOf(int part) {
    return ((long) part << 32) / PARTS;
  }
}
