package dev.leasehold.server.store;

import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.store.HistoryLayout.Filed;
import dev.leasehold.server.store.HistoryLayout.Place;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.server.store.HistorySteps.Blank;
import dev.leasehold.server.store.HistorySteps.Scrub;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How the steps of a shard's log change its history and its feeds. */
final class ShardHistory {
  private final Storage storage;
  private final Summary summary;
  private final HistoryTables tables;
  private final Holdings holdings;

  /**
   * Whether an erasure's mark may have come since a leader here last looked. It is not replicated.
   */
  boolean mayHaveMarks = true;

  /** Whether this replica is sending keys to another shard. It is not replicated. */
  boolean isBeingCopied;

  private long filedRecords;
  private long filedBytes;
  private long filedEntries;

  ShardHistory(Storage storage, Summary summary, Holdings holdings) {
    this.storage = storage;
    this.summary = summary;
    this.tables = summary.history;
    this.holdings = holdings;
  }

  List<Figure> figures() {
    return List.of(
        new Figure(
            "store_history_records_total", "Writes filed in tables' histories", filedRecords),
        new Figure("store_history_bytes_total", "Their size before compression", filedBytes),
        new Figure(
            "store_history_disk_bytes",
            "About how much of the database's files is history",
            storage.bytesIn(Records.HISTORY, Records.HISTORY_END)),
        new Figure("store_feed_entries_total", "Entries filed in feeds", filedEntries),
        new Figure(
            "store_feed_disk_bytes",
            "About how much of the database's files is feeds",
            storage.bytesIn(Records.FEED_ENTRIES, Records.TIMER_NAMES)
                + storage.bytesIn(Records.FEED_LOCATORS, Records.ATTACHED_END)));
  }

  /**
   * Whether a write would go around its table's history or changes, or erase a key and not its
   * arguments.
   */
  boolean bars(Commit.Write write) {
    String table = write.key().table();
    String changes = tables.changesOf(table);
    boolean needsRecords = write.erases() ? tables.keepsAny() : tables.kept(table) != null;
    return (needsRecords && write.records() == null)
        || (changes != null && write.publishedIn(changes) == null);
  }

  /** Files what a write brings. One that was prepared before a setting may bring nothing. */
  void write(long member, Commit.Write write) {
    Key key = write.key();
    long version = write.row().version();
    if (write.erases() && tables.mayHold(key.table())) {
      storage.put(HistoryLayout.erasureKey(key), HistoryLayout.numberValue(version));
      mayHaveMarks = true;
    }
    for (int i = 0; i < write.attachments().size(); i++) {
      Attachment attachment = write.attachments().get(i);
      if (attachment instanceof Attachment.Published published) {
        publish(member, key, version, published);
      } else if (attachment instanceof Attachment.Records attached) {
        TableHistory table = tables.kept(key.table());
        if (table != null && !attached.records().isEmpty()) {
          file(table, key.name(), version, attached.records());
        }
      }
    }
  }

  private void publish(long member, Key key, long version, Attachment.Published published) {
    if (published.body().length == 0 || !tables.of(published.feed()).setting().isOn()) {
      return;
    }
    TableHistory feed = tables.open(published.feed());
    long serial = tables.nextSerial(key.position(), member, published.timeMillis());
    long period = feed.file(published.timeMillis(), Feeds.partOf(key.position()), serial);
    storage.put(
        FeedLayout.entryKey(feed.setting(), period, serial, key, version), published.body());
    storage.put(
        FeedLayout.locatorKey(feed.setting(), period, key, version),
        HistoryLayout.numberValue(serial));
    filedEntries++;
  }

  private void file(TableHistory table, String name, long version, List<HistoryRecord> records) {
    HistorySetting setting = table.setting();
    long newestMillis = 0;
    for (HistoryRecord record : records) {
      newestMillis = Math.max(newestMillis, record.timeMillis());
    }
    long period = table.file(newestMillis);
    Filed filed = new Filed(records);
    add(HistoryLayout.filedKey(setting, period, name, version), filed.toBytes());
    filed.forEachMentioned(
        partner ->
            add(
                HistoryLayout.mentionKey(setting, period, partner.key(), name, version),
                HistoryLayout.numberValue(partner.life())));
    filedRecords += records.size();
  }

  private void add(byte[] key, byte[] value) {
    storage.put(key, value);
    filedBytes += key.length + value.length;
  }

  void keep(HistorySetting setting) {
    TableHistory table = tables.open(setting.table());
    if (table.take(setting)) {
      expire(table);
    }
  }

  /** Takes up the cluster's settings after a loss of disks, which was over by this time. */
  void regain(List<HistorySetting> settings, long timeMillis) {
    RangeFloors until = RangeFloors.of(holdings, timeMillis);
    for (HistorySetting setting : settings) {
      TableHistory table = tables.open(setting.table());
      if (table.regain(setting, until)) {
        expire(table);
      }
    }
  }

  void age(Age step) {
    tables.age(step, summary.timeMillis);
    // A period that is due here may hold young records of keys that are on their way in.
    if (step.mayDrop() && !holdings.holdsOthers()) {
      for (TableHistory table : tables.allKept()) {
        if (table.dropOld()) {
          // The count may have gone back with the disks, and a reader may hold any that it had
          // reached.
          table.raiseDrops(summary.leastVersions.highest());
          expire(table);
        }
      }
    }
  }

  /** Hears that records have come from another shard or a backup. Some may be dropped already. */
  void adopted() {
    tables.all().forEach(this::expire);
    mayHaveMarks = true;
  }

  private void expire(TableHistory table) {
    HistorySetting setting = table.setting();
    List<byte[]> kinds =
        Feeds.isFeed(setting.table())
            ? List.of(Records.FEED_ENTRIES, Records.FEED_LOCATORS)
            : List.of(Records.HISTORY);
    for (byte[] kind : kinds) {
      storage.deleteRange(
          HistoryLayout.startOf(kind, setting.table()),
          HistoryLayout.startOf(kind, setting, table.floor()));
    }
  }

  void scrub(Scrub step) {
    if (step.mapVersion() == holdings.map().version() && !holdings.isSealed()) {
      step.records().forEach(storage::delete);
      for (Entry mark : step.marks()) {
        if (Arrays.equals(storage.get(mark.key()), mark.value())) {
          storage.delete(mark.key());
        }
      }
    }
  }

  void blank(Blank step) {
    for (byte[] mention : step.mentions()) {
      Place place = Place.of(mention);
      TableHistory table = tables.of(place.key().table());
      // Replicas delete a dropped period at different times, so none may read it.
      if (holdings.serves(place.key())
          && place.era() == table.setting().era()
          && place.period() >= table.floor()) {
        blank(step, table.setting(), place);
        storage.delete(mention);
      }
    }
  }

  private void blank(Blank step, HistorySetting setting, Place place) {
    byte[] key =
        HistoryLayout.filedKey(setting, place.period(), place.key().name(), place.version());
    byte[] stored = storage.get(key);
    // The record is gone if its own key has been erased.
    if (stored != null) {
      Filed filed = Filed.of(stored, place.version());
      List<HistoryRecord> left =
          filed.records().stream()
              .map(
                  r -> r.hasArgumentOf(step.erased(), step.upToLife()) ? r.withArgumentErased() : r)
              .toList();
      storage.put(key, new Filed(left).toBytes());
    }
  }

  /** Returns the keys of the marks that could hide a page's records. */
  static List<byte[]> marksFor(List<Entry> page) {
    return page.stream()
        .map(entry -> Records.keyOf(entry.key()))
        .distinct()
        .map(HistoryLayout::erasureKey)
        .toList();
  }

  /** Returns a page with an empty value for each record that one of these marks hides. */
  static List<Entry> withoutErased(List<Entry> page, List<Entry> marks) {
    Map<Key, Long> erasedAt = new HashMap<>();
    marks.forEach(
        mark -> erasedAt.put(Records.keyOf(mark.key()), HistoryLayout.numberIn(mark.value())));
    return page.stream()
        .map(
            entry ->
                versionOf(entry.key()) < erasedAt.getOrDefault(Records.keyOf(entry.key()), 0L)
                    ? new Entry(entry.key(), new byte[0])
                    : entry)
        .toList();
  }

  /** Returns the version of which a record tells, or the highest if no mark can hide it. */
  private static long versionOf(byte[] recordKey) {
    if (Records.isHistory(recordKey)) {
      return Place.of(recordKey).version();
    }
    return FeedLayout.holds(recordKey) ? FeedLayout.versionOf(recordKey) : Long.MAX_VALUE;
  }
}
