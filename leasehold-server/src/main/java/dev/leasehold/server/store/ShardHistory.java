package dev.leasehold.server.store;

import dev.leasehold.internal.member.Invariant;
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
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How the steps of a shard's log change its history. */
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

  /** The time of the last record that this replica has filed. It is not replicated. */
  long lastRecordMillis;

  private long filedRecords;
  private long filedBytes;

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
            storage.bytesIn(Records.HISTORY, Records.HISTORY_END)));
  }

  /** Whether a write would go around its table's history, or erase a key and not its arguments. */
  boolean bars(Commit.Write write) {
    return (write.erases() ? tables.keepsAny() : tables.kept(write.key().table()) != null)
        && write.records() == null;
  }

  /**
   * Does history's part of a write. One that was prepared before the setting may have no records.
   */
  void write(Commit.Write write) {
    TableHistory table = tables.kept(write.key().table());
    if (table == null) {
      return;
    }
    long version = write.row().version();
    if (write.erases()) {
      storage.put(HistoryLayout.erasureKey(write.key()), HistoryLayout.versionValue(version));
      mayHaveMarks = true;
    }
    Attachment.Records attached = write.records();
    if (attached != null && !attached.records().isEmpty()) {
      file(table, write.key().name(), version, attached.records());
    }
  }

  private void file(TableHistory table, String name, long version, List<HistoryRecord> records) {
    HistorySetting setting = table.setting();
    long period = table.periods().lastKey();
    Filed filed = new Filed(tables.nextPosition(), records);
    add(HistoryLayout.filedKey(setting, period, name, version), filed.toBytes());
    filed.forEachMentioned(
        partner ->
            add(
                HistoryLayout.mentionKey(setting, period, partner.key(), name, version),
                HistoryLayout.versionValue(partner.version())));
    filedRecords += records.size();
    lastRecordMillis = records.get(records.size() - 1).timeMillis();
  }

  private void add(byte[] key, byte[] value) {
    storage.put(key, value);
    filedBytes += key.length + value.length;
  }

  void keep(HistorySetting setting) {
    replace(tables.of(setting.table()).given(setting));
  }

  /** Whether this step would change anything, and would leave no move with a part of a period. */
  boolean isDue(Age step) {
    return !isBeingCopied
        && !holdings.holdsOthers()
        && tables.all().stream().anyMatch(table -> !aged(table, step).equals(table));
  }

  void age(Age step) {
    // A period that is due here may hold young records of keys that are on their way in.
    if (!holdings.holdsOthers()) {
      tables.all().forEach(table -> replace(aged(table, step)));
    }
  }

  private TableHistory aged(TableHistory table, Age step) {
    return table.aged(step.wallMillis(), summary.timeMillis);
  }

  private void replace(TableHistory next) {
    TableHistory before = tables.of(next.setting().table());
    Invariant.check(next.setting().era() >= before.setting().era(), "an era does not return");
    tables.replace(next);
    if (next.floor() != before.floor() || next.setting().era() != before.setting().era()) {
      expire(next);
    }
  }

  /** Hears that records have come from another shard or a backup. Some may be dropped already. */
  void adopted() {
    tables.all().forEach(this::expire);
    mayHaveMarks = true;
  }

  private void expire(TableHistory table) {
    storage.deleteRange(
        HistoryLayout.startOf(table.setting().table()),
        HistoryLayout.startOf(table.setting(), table.floor()));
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
                  r ->
                      r.hasArgumentOf(step.erased(), step.upToVersion())
                          ? r.withArgumentErased()
                          : r)
              .toList();
      storage.put(key, new Filed(filed.position(), left).toBytes());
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

  /**
   * Returns a page of history with an empty value for each record that one of these marks hides.
   */
  static List<Entry> withoutErased(List<Entry> page, List<Entry> marks) {
    Map<Key, Long> erasedAt = new HashMap<>();
    marks.forEach(
        mark -> erasedAt.put(Records.keyOf(mark.key()), HistoryLayout.versionIn(mark.value())));
    return page.stream()
        .map(
            entry -> {
              Place place = Records.isHistory(entry.key()) ? Place.of(entry.key()) : null;
              return place != null && place.version() < erasedAt.getOrDefault(place.key(), 0L)
                  ? new Entry(entry.key(), new byte[0])
                  : entry;
            })
        .toList();
  }
}
