package dev.leasehold.server.store;

import dev.leasehold.server.store.FeedLayout.Locator;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds erased keys' entries in the feeds, and their locators. Any key may have emitted to any
 * topic, so the search for one key goes through all of them, some at a time.
 */
final class ErasedEntries implements Keeper.ErasedSearch {
  /** The search holds up the store's only writer. */
  static final int MOST_SEEKS = 4096;

  private final List<Feed> feeds = new ArrayList<>();

  /** The key that is being searched for, and the first feed that may still have its entries. */
  private @Nullable Key searched;

  private int next;

  private record Feed(TableHistory.Extent extent, int parts) {}

  /** Takes the feeds as they are now. */
  ErasedEntries(HistoryTables tables) {
    for (TableHistory table : tables.all()) {
      int parts = table.parts();
      if (parts != 0) {
        feeds.add(new Feed(table.extent(), parts));
      }
    }
  }

  static boolean mayHold(HistorySetting feed, String table) {
    return Feeds.isFeed(feed.table())
        && Objects.requireNonNullElse(Feeds.tableOf(feed.table()), table).equals(table);
  }

  @Override
  public boolean add(
      Storage.Cursor cursor, Key key, long version, byte[] after, List<byte[]> found) {
    if (!key.equals(searched)) {
      searched = key;
      next = 0;
    }
    int part = 1 << Feeds.partOf(key.position());
    for (int seeks = 0; next < feeds.size(); next++) {
      Feed feed = feeds.get(next);
      if ((feed.parts & part) != 0 && mayHold(feed.extent.setting(), key.table())) {
        if (seeks >= MOST_SEEKS || !addOlder(cursor, feed.extent, key, version, found)) {
          return false;
        }
        seeks += feed.extent.periods().size();
      }
    }
    return true;
  }

  /** Adds those of one feed from before a version, and returns whether all had room. */
  private static boolean addOlder(
      Storage.Cursor cursor, TableHistory.Extent feed, Key key, long erasedAt, List<byte[]> keys) {
    for (long period : feed.periods()) {
      byte[] first = FeedLayout.locatorKey(feed.setting(), period, key, 0);
      byte[] prefix = Arrays.copyOf(first, first.length - Long.BYTES);
      cursor.seekIn(prefix, first);
      for (byte[] locator = cursor.keyIn(prefix);
          locator != null && FeedLayout.versionOf(locator) < erasedAt;
          locator = cursor.nextIn(prefix)) {
        if (keys.size() >= Erasures.MOST_DELETED) {
          return false;
        }
        Locator at = Locator.of(cursor.value());
        keys.add(locator);
        keys.add(
            FeedLayout.entryKey(feed.setting(), period, at, key, FeedLayout.versionOf(locator)));
      }
    }
    return true;
  }
}
