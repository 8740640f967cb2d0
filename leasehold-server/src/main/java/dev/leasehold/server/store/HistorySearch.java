package dev.leasehold.server.store;

import dev.leasehold.History;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.store.HistoryLayout.Filed;
import dev.leasehold.server.store.HistoryLayout.Place;
import dev.leasehold.server.store.HistorySteps.Blank;
import dev.leasehold.server.store.HistorySteps.Scrub;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Looks things up in a shard's history, off the role's thread. */
final class HistorySearch {
  /** Each costs every replica a read of the database, on its role's thread. */
  private static final int MOST_MENTIONS = 128;

  private static final int MOST_SCRUBBED = 2000;
  private static final int MOST_MARKS = 16;

  private final Storage.Cursor cursor;

  HistorySearch(Storage.Cursor cursor) {
    this.cursor = cursor;
  }

  /** Some of a key's records, and whether it has older ones. */
  record Found(List<HistoryRecord> records, boolean more) {}

  /** Reads a page. A key's versions rise from each period to the next. */
  Found page(TableHistory.Extent table, HistoryQuery query) {
    History.Id before = query.before();
    String name = query.key().name();
    long newest = before == null ? Long.MAX_VALUE : before.version();
    long erasedAt = erasedAt(query.key());
    List<HistoryRecord> page = new ArrayList<>();
    long bytes = 0;
    for (long period : table.periods()) {
      byte[] prefix = HistoryLayout.filedOf(table.setting(), period, name);
      cursor.seek(HistoryLayout.filedKey(table.setting(), period, name, newest));
      for (byte[] key = keyIn(prefix); key != null; key = nextIn(prefix)) {
        long version = Place.of(key).version();
        if (version < erasedAt) {
          return new Found(page, false);
        }
        List<HistoryRecord> filed = Filed.of(cursor.value(), version).records();
        int end =
            before != null && version == newest
                ? Math.min(before.index(), filed.size())
                : filed.size();
        for (int i = end - 1; i >= 0; i--) {
          if (page.size() >= query.limit() || bytes >= HistoryQuery.PAGE_BYTES) {
            return new Found(page, true);
          }
          page.add(filed.get(i));
          bytes += filed.get(i).bytes();
        }
      }
    }
    return new Found(page, false);
  }

  private long erasedAt(Key key) {
    byte[] mark = HistoryLayout.erasureKey(key);
    cursor.seek(mark);
    return keyIn(mark) == null ? 0 : HistoryLayout.numberIn(cursor.value());
  }

  /** Returns the next step in erasing a key's arguments. It has no mention if none is left. */
  Blank nextBlank(
      List<TableHistory.Extent> tables,
      Key erased,
      long upToLife,
      Predicate<Key> own,
      byte[] from) {
    Blank step = new Blank(erased, upToLife, new ArrayList<>());
    for (TableHistory.Extent table : tables) {
      for (long period : table.periods()) {
        byte[] prefix = HistoryLayout.mentionsOf(table.setting(), period, erased);
        cursor.seek(Arrays.mismatch(from, prefix) == prefix.length ? from : prefix);
        for (byte[] key = keyIn(prefix); key != null; key = nextIn(prefix)) {
          if (HistoryLayout.numberIn(cursor.value()) <= upToLife && own.test(Place.of(key).key())) {
            step.mentions().add(key);
          }
          if (step.mentions().size() == MOST_MENTIONS) {
            return step;
          }
        }
      }
    }
    return step;
  }

  /** Returns the next step in deleting what erasures hide. It is empty if nothing is left. */
  Scrub nextScrub(List<TableHistory.Extent> tables, RangeMap map, int shard) {
    Scrub step = new Scrub(map.version(), new ArrayList<>(), new ArrayList<>());
    for (Entry mark : marks(key -> map.groupOf(key) == shard)) {
      Key key = Records.keyOf(mark.key());
      long erasedAt = HistoryLayout.numberIn(mark.value());
      for (TableHistory.Extent table : tables) {
        if (table.setting().table().equals(key.table())) {
          addOlder(table, key.name(), erasedAt, step.records());
        } else if (table.mayHold(key.table())) {
          addOlderEntries(table, key, erasedAt, step.records());
        }
      }
      if (step.records().size() >= MOST_SCRUBBED) {
        break;
      }
      step.marks().add(mark);
    }
    return step;
  }

  private List<Entry> marks(Predicate<Key> own) {
    List<Entry> marks = new ArrayList<>();
    byte[] prefix = HistoryLayout.ERASURES;
    cursor.seek(prefix);
    for (byte[] key = keyIn(prefix);
        key != null && marks.size() < MOST_MARKS;
        key = nextIn(prefix)) {
      if (own.test(Records.keyOf(key))) {
        marks.add(new Entry(key, cursor.value()));
      }
    }
    return marks;
  }

  /** Adds the keys of a name's records from before a version, and those of their mentions. */
  private void addOlder(TableHistory.Extent table, String name, long erasedAt, List<byte[]> keys) {
    HistorySetting setting = table.setting();
    for (long period : table.periods()) {
      byte[] prefix = HistoryLayout.filedOf(setting, period, name);
      cursor.seek(HistoryLayout.filedKey(setting, period, name, erasedAt - 1));
      for (byte[] key = keyIn(prefix); key != null; key = nextIn(prefix)) {
        if (keys.size() >= MOST_SCRUBBED) {
          return;
        }
        long version = Place.of(key).version();
        keys.add(key);
        Filed.of(cursor.value(), version)
            .forEachMentioned(
                partner ->
                    keys.add(
                        HistoryLayout.mentionKey(setting, period, partner.key(), name, version)));
      }
    }
  }

  /** Adds the keys of a key's entries in a feed from before a version, and of their locators. */
  private void addOlderEntries(
      TableHistory.Extent feed, Key key, long erasedAt, List<byte[]> keys) {
    for (long period : feed.periods()) {
      byte[] first = FeedLayout.locatorKey(feed.setting(), period, key, 0);
      byte[] prefix = Arrays.copyOf(first, first.length - Long.BYTES);
      cursor.seek(first);
      for (byte[] locator = keyIn(prefix);
          locator != null
              && FeedLayout.versionOf(locator) < erasedAt
              && keys.size() < MOST_SCRUBBED;
          locator = nextIn(prefix)) {
        long serial = HistoryLayout.numberIn(cursor.value());
        keys.add(locator);
        keys.add(
            FeedLayout.entryKey(
                feed.setting(), period, serial, key, FeedLayout.versionOf(locator)));
      }
    }
  }

  private byte @Nullable [] nextIn(byte[] prefix) {
    cursor.next();
    return keyIn(prefix);
  }

  /** Returns the cursor's key, if it has this prefix. */
  private byte @Nullable [] keyIn(byte[] prefix) {
    byte[] key = cursor.key();
    return key != null && TableScan.startsWith(key, 0, prefix) ? key : null;
  }
}
