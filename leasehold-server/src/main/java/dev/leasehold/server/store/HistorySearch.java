package dev.leasehold.server.store;

import dev.leasehold.History;
import dev.leasehold.server.store.HistoryLayout.Filed;
import dev.leasehold.server.store.HistoryLayout.Place;
import dev.leasehold.server.store.HistorySteps.Blank;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Looks things up in a shard's history, off the role's thread. */
final class HistorySearch {
  /** Each costs every replica a read of the database, on its role's thread. */
  private static final int MOST_MENTIONS = 128;

  /** The search for an erased key's records holds up the store's only writer. */
  private static final int MOST_READ_BYTES = 16 << 20;

  private final Storage.Cursor cursor;

  HistorySearch(Storage.Cursor cursor) {
    this.cursor = cursor;
  }

  /** Some of a key's records, and whether it has older ones. */
  record Found(List<HistoryRecord> records, boolean more) {}

  /** Returns the records that a {@link #page} looks at, for {@link Storage#readFew}. */
  static List<byte[]> wantedForPage(TableHistory.Extent table, Key key) {
    List<byte[]> wanted = new ArrayList<>(List.of(ErasureMarks.of(key)));
    for (long period : table.periods()) {
      wanted.add(HistoryLayout.filedOf(table.setting(), period, key.name()));
    }
    return wanted;
  }

  /** Returns those that {@link #nextBlank} looks at. */
  static List<byte[]> wantedForBlank(List<TableHistory.Extent> tables, Key erased) {
    List<byte[]> wanted = new ArrayList<>();
    for (TableHistory.Extent table : tables) {
      for (long period : table.periods()) {
        wanted.add(HistoryLayout.mentionsOf(table.setting(), period, erased));
      }
    }
    return wanted;
  }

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
      cursor.seekIn(prefix, HistoryLayout.filedKey(table.setting(), period, name, newest));
      for (byte[] key = cursor.keyIn(prefix); key != null; key = cursor.nextIn(prefix)) {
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
    byte[] mark = ErasureMarks.of(key);
    cursor.seekIn(mark, mark);
    return cursor.keyIn(mark) == null ? 0 : Records.numberIn(cursor.value());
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
        cursor.seekIn(prefix, Arrays.mismatch(from, prefix) == prefix.length ? from : prefix);
        for (byte[] key = cursor.keyIn(prefix); key != null; key = cursor.nextIn(prefix)) {
          if (Records.numberIn(cursor.value()) <= upToLife && own.test(Place.of(key).key())) {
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

  /**
   * Adds the keys of a name's records from before a version, and those of their mentions. Returns
   * whether all had room.
   */
  boolean addOlder(TableHistory.Extent table, String name, long erasedAt, List<byte[]> keys) {
    HistorySetting setting = table.setting();
    long bytes = 0;
    for (long period : table.periods()) {
      byte[] prefix = HistoryLayout.filedOf(setting, period, name);
      cursor.seekIn(prefix, HistoryLayout.filedKey(setting, period, name, erasedAt - 1));
      for (byte[] key = cursor.keyIn(prefix); key != null; key = cursor.nextIn(prefix)) {
        if (keys.size() >= Erasures.MOST_DELETED || bytes >= MOST_READ_BYTES) {
          return false;
        }
        long version = Place.of(key).version();
        byte[] filed = cursor.value();
        bytes += filed.length;
        keys.add(key);
        Filed.of(filed, version)
            .forEachMentioned(
                partner ->
                    keys.add(
                        HistoryLayout.mentionKey(setting, period, partner.key(), name, version)));
      }
    }
    return true;
  }
}
