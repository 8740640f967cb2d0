package dev.leasehold.server.store;

import dev.leasehold.internal.shard.HistoryMessages.KeepHistory;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.store.BackupMessages.LoadHistory;
import dev.leasehold.server.store.HistoryLayout.Filed;
import dev.leasehold.server.store.HistoryLayout.Place;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.server.store.HistorySteps.Blank;
import dev.leasehold.server.store.HistorySteps.ClosePeriod;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's history. It also keeps the settings and ages the periods, for {@link ShardFeeds}
 * as well.
 */
final class ShardHistory implements Keeper {
  private final ShardState state;
  private final Storage storage;
  private final Summary summary;
  private final HistoryTables tables;
  private final Holdings holdings;

  private long filedRecords;
  private long filedBytes;

  ShardHistory(ShardState state) {
    this.state = state;
    this.storage = state.storage;
    this.summary = state.summary;
    this.tables = summary.history;
    this.holdings = state.holdings;
  }

  @Override
  public List<Figure> figures() {
    return List.of(
        new Figure(
            "store_history_records_total", "Writes filed in tables' histories", filedRecords),
        new Figure("store_history_bytes_total", "Their size before compression", filedBytes),
        new Figure(
            "store_history_disk_bytes",
            "About how much of the database's files is history",
            storage.bytesIn(HistoryLayout.START, ErasureMarks.START)));
  }

  /** A write must not go around its table's history, or erase a key and not its arguments. */
  @Override
  public boolean refuses(Commit.Write write) {
    return (write.erases() ? tables.keepsAny() : tables.kept(write.key().table()) != null)
        && write.records() == null;
  }

  /** A write that was prepared before a setting may bring nothing. */
  @Override
  public void write(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      Attachment.Records attached = write.records();
      TableHistory table = attached == null ? null : tables.kept(write.key().table());
      if (attached != null && table != null && !attached.records().isEmpty()) {
        file(table, write.key().name(), write.row().version(), attached.records());
      }
    }
  }

  @Override
  public @Nullable Outcome apply(Message step) {
    if (step instanceof KeepHistory keep) {
      keep(keep.setting());
    } else if (step instanceof Age age) {
      age(age);
    } else if (step instanceof ClosePeriod close) {
      TableHistory table = tables.of(close.table());
      if (table.isOpen(close.era(), close.period())) {
        table.closePeriod();
      }
    } else if (step instanceof Blank blank) {
      blank(blank);
    } else if (step instanceof LoadHistory load) {
      return load(load);
    } else {
      return null;
    }
    return Outcome.ACCEPTED;
  }

  private Outcome load(LoadHistory load) {
    if (summary.backup != load.backup()) {
      return Outcome.REFUSED;
    }
    if (summary.loading) {
      tables.merge(load.tables());
      tables.setArrivals(Arrivals.beginnings(holdings.map(), shard -> load.tables().arrivals()));
    }
    return Outcome.ACCEPTED;
  }

  @Override
  public boolean mayHold(String table) {
    return tables.kept(table) != null;
  }

  @Override
  public ErasedSearch searchErased() {
    List<TableHistory.Extent> all = tables.histories();
    return (cursor, key, version, after, found) ->
        all.stream()
            .filter(table -> table.setting().table().equals(key.table()))
            .allMatch(
                table -> new HistorySearch(cursor).addOlder(table, key.name(), version, found));
  }

  @Override
  public Screen screen() {
    return ErasureMarks.screen(recordKey -> Place.of(recordKey).version());
  }

  @Override
  public void lead(Leading leading) {
    new HistoryRequests(state, leading).takeOn();
    leading.onChores(new HistoryUpkeep(state, leading.proposals, leading.env)::run);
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
                Records.numberValue(partner.life())));
    filedRecords += records.size();
  }

  private void add(byte[] key, byte[] value) {
    storage.put(key, value);
    filedBytes += key.length + value.length;
  }

  void keep(HistorySetting setting) {
    if (tables.change(setting.table(), table -> table.take(setting))) {
      expire(List.of(tables.of(setting.table())));
    }
  }

  @Override
  public void resumed(List<HistorySetting> settings, long timeMillis) {
    RangeFloors until = RangeFloors.of(holdings, timeMillis);
    List<TableHistory> begun = new ArrayList<>();
    for (HistorySetting setting : settings) {
      if (tables.change(setting.table(), table -> table.regain(setting, until))) {
        begun.add(tables.of(setting.table()));
      }
    }
    expire(begun);
  }

  private void age(Age step) {
    tables.age(step, summary.timeMillis);
    // A period that is due here may hold young records of keys that are on their way in.
    if (step.mayDrop() && !holdings.holdsOthers()) {
      List<TableHistory> shortened = new ArrayList<>();
      for (TableHistory table : tables.allKept()) {
        if (table.dropOld()) {
          // A copy that went on would leave its target a part of the period.
          holdings.forgetCopy(state.cargo);
          // The count may have gone back with the disks, and a reader may hold any that it had
          // reached.
          table.raiseDrops(summary.leastVersions.highest());
          shortened.add(table);
        }
      }
      expire(shortened);
    }
  }

  /** Some of the records that have come may be dropped already. */
  @Override
  public void adopted() {
    expire(tables.all().stream().filter(TableHistory::mayHaveLeftRecords).toList());
  }

  private void expire(List<TableHistory> some) {
    List<Database.Range> ranges = new ArrayList<>();
    for (TableHistory table : some) {
      HistorySetting setting = table.setting();
      List<byte[]> kinds =
          Feeds.isFeed(setting.table())
              ? List.of(FeedLayout.ENTRIES, FeedLayout.LOCATORS)
              : List.of(HistoryLayout.START);
      for (byte[] kind : kinds) {
        ranges.add(
            new Database.Range(
                HistoryLayout.startOf(kind, setting.table()),
                HistoryLayout.startOf(kind, setting, table.floor())));
      }
    }
    storage.deleteRanges(ranges);
  }

  private void blank(Blank step) {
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
}
