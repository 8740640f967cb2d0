package dev.leasehold.server.store;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of history and feeds in a shard's {@link Summary}. Moves and backups carry it, and merge
 * it.
 */
final class HistoryTables {
  private static final int SERIAL_BITS_IN_MILLISECOND = 16;
  private static final long LATEST_MILLIS = Long.MAX_VALUE >> (SERIAL_BITS_IN_MILLISECOND + 1);

  private static final int HAS_MERGED = 1;
  private static final int HAS_ARRIVALS = 2;
  private static final int HAS_SPLIT_ARRIVALS = 4;
  private static final int HAS_LOSSES = 8;

  /** By the name of the table, or of the feed. */
  private final Map<String, TableHistory> tables = new LinkedHashMap<>();

  /**
   * All but the topics that have never been given a setting. Those can be very many, and what is
   * asked often must not visit them.
   */
  private final Map<String, TableHistory> configured = new LinkedHashMap<>();

  /** Those of them that are feeds of changes, by their tables' names. */
  private final Map<String, TableHistory> changes = new HashMap<>();

  /** Those that stand for indexes, and so keep nothing. */
  private final List<TableHistory> indexes = new ArrayList<>();

  /**
   * The serial of the last entry of any feed. It does not fall when keys move, so it orders the
   * commits of any range of keys across all the shards that have had it.
   */
  private long lastSerial;

  private Arrivals arrivals = new Arrivals();

  private long settingsNoted;

  /** Whether periods have come that may have been open in the time which a leader is counting. */
  private boolean hasMerged;

  /**
   * Whether a member has ever begun to turn history or a feed on, or an event has come here. If
   * not, no shard has a record of history.
   */
  boolean inUse() {
    return !tables.isEmpty();
  }

  /** The same, but for indexes, whose settings keep nothing. */
  boolean mayHaveRecords() {
    return tables.size() > indexes.size();
  }

  boolean hasLosses() {
    return tables.values().stream().anyMatch(table -> !table.lostUntil.isEmpty());
  }

  /** Hears that a backup takes the place of all that this shard has lost. */
  void forgetLosses() {
    tables.values().forEach(table -> table.lostUntil = RangeFloors.NONE);
  }

  /** Returns the settings that members have made. */
  Stream<HistorySetting> settings() {
    return configured.values().stream().map(TableHistory::setting).filter(s -> s.revision() > 0);
  }

  /** Returns a number that rises whenever those may have changed. It is not replicated. */
  long settingsNoted() {
    return settingsNoted;
  }

  boolean keepsAny() {
    return keptHistories().findAny().isPresent();
  }

  private Stream<TableHistory> keptHistories() {
    return configured.values().stream()
        .filter(table -> table.setting().isOn() && !Feeds.isFeed(table.setting().table()));
  }

  /** Returns the length of the shortest period of any history or feed that is on. */
  OptionalLong shortestPeriodMillis() {
    return Stream.concat(configured.values().stream(), Stream.ofNullable(anyPlainTopic()))
        .filter(table -> table.setting().isOn())
        .mapToLong(TableHistory::periodMillis)
        .min();
  }

  private @Nullable TableHistory anyPlainTopic() {
    return tables.size() > configured.size()
        ? new TableHistory(Feeds.firstSetting(Feeds.eventsOf("")))
        : null;
  }

  /** Returns the name of a table's feed of changes, if that is on. */
  @Nullable String changesOf(String table) {
    TableHistory feed = changes.isEmpty() ? null : changes.get(table);
    return feed != null && feed.setting().isOn() ? feed.setting().table() : null;
  }

  TableHistory of(String table) {
    TableHistory known = tables.get(table);
    return known == null ? new TableHistory(Feeds.firstSetting(table)) : known;
  }

  /** Returns a table's state if it keeps its history. */
  @Nullable TableHistory kept(String table) {
    TableHistory known = tables.isEmpty() ? null : tables.get(table);
    return known != null && known.setting().isOn() ? known : null;
  }

  List<TableHistory> indexes() {
    return indexes;
  }

  Collection<TableHistory> all() {
    return Collections.unmodifiableCollection(tables.values());
  }

  /** Returns a table's state, in order to file in it. */
  TableHistory open(String table) {
    TableHistory known = tables.get(table);
    return known == null ? add(of(table)) : known;
  }

  /** Lets a table take up a setting or a state, and returns what that says. */
  boolean change(String name, Predicate<TableHistory> change) {
    TableHistory table = open(name);
    boolean answer = change.test(table);
    noteSetting(table);
    return answer;
  }

  private void noteSetting(TableHistory table) {
    HistorySetting setting = table.setting();
    if (!setting.isOn() || !setting.equals(Feeds.firstSetting(setting.table()))) {
      configured.put(setting.table(), table);
      settingsNoted++;
    }
  }

  private TableHistory add(TableHistory table) {
    tables.put(table.setting().table(), table);
    noteSetting(table);
    String source = Feeds.tableOf(table.setting().table());
    if (source != null) {
      changes.put(source, table);
    } else if (table.setting().table().startsWith(Definition.PREFIX)) {
      indexes.add(table);
    }
    return table;
  }

  /** Returns the states of the histories and feeds that are on. */
  List<TableHistory> allKept() {
    return tables.values().stream().filter(table -> table.setting().isOn()).toList();
  }

  /** Returns where the records of the tables that keep their history are. */
  List<TableHistory.Extent> histories() {
    return keptHistories().map(TableHistory::extent).toList();
  }

  void age(Age step, long shardMillis) {
    long elapsedMillis = hasMerged ? 0 : step.elapsedMillis();
    hasMerged = false;
    // Or a quiet shard's cursors would lie before what a busy one has dropped, should they merge.
    long nowMillis = Math.min(step.wallMillis(), shardMillis + ShardTime.LONGEST_TICK_MILLIS);
    lastSerial = Math.max(lastSerial, firstSerialAt(nowMillis) - 1);
    allKept().forEach(table -> table.age(elapsedMillis, step.wallMillis(), shardMillis));
  }

  long lastSerial() {
    return lastSerial;
  }

  Arrivals arrivals() {
    return arrivals;
  }

  void setArrivals(Arrivals arrivals) {
    this.arrivals = arrivals;
  }

  /**
   * Serials keep up with the entries' times, so that a shard on an older disk repeats none. That
   * protects a reader whose {@link Arrivals} are no longer kept.
   */
  long nextSerial(long position, long member, long timeMillis) {
    lastSerial = Math.max(lastSerial + 1, firstSerialAt(timeMillis));
    if (arrivals.hasNoneAt(position)) {
      beginIfQuiet(lastSerial);
    }
    arrivals.filed(position, member, lastSerial);
    return lastSerial;
  }

  /** If no feed has had an entry here in its present era, notes the least serial of the first. */
  private void beginIfQuiet(long serial) {
    if (tables.values().stream().noneMatch(TableHistory::hasHadEntries)) {
      arrivals.beginAt(serial);
    }
  }

  /** Hears that this shard's keys are about to share their serials with the other's. */
  void joining(HistoryTables other) {
    if (other.lastSerial > lastSerial) {
      beginIfQuiet(other.lastSerial + 1);
    }
  }

  private static long firstSerialAt(long timeMillis) {
    return Math.max(0, Math.min(timeMillis, LATEST_MILLIS)) << SERIAL_BITS_IN_MILLISECOND;
  }

  /** Takes up all but the other's arrivals, which hold only for its own keys and cluster. */
  void merge(HistoryTables other) {
    other.tables.values().forEach(this::merge);
    hasMerged |= other.inUse();
    lastSerial = Math.max(lastSerial, other.lastSerial);
  }

  void merge(TableHistory other) {
    TableHistory table = open(other.setting().table());
    table.merge(other);
    noteSetting(table);
  }

  /** Returns a copy that has only these of its tables. */
  HistoryTables withOnly(Collection<TableHistory> some) {
    HistoryTables part = new HistoryTables();
    some.forEach(part::merge);
    part.lastSerial = lastSerial;
    part.arrivals = arrivals;
    return part;
  }

  /** Takes as many tables from a queue as suit one message, and at least one. */
  static List<TableHistory> pageOf(Queue<TableHistory> left) {
    List<TableHistory> page = new ArrayList<>();
    for (long bytes = 0; bytes < Storage.PAGE_BYTES && !left.isEmpty(); ) {
      bytes += left.element().mostBytes();
      page.add(left.remove());
    }
    return page;
  }

  static void put(Buffer out, HistoryTables history) {
    boolean hasArrivals = !history.arrivals.isEmpty();
    boolean hasLosses = history.hasLosses();
    out.writeLong(history.lastSerial);
    out.writeByte(
        (history.hasMerged ? HAS_MERGED : 0)
            | (hasArrivals ? HAS_ARRIVALS : 0)
            | (hasLosses ? HAS_LOSSES : 0)
            | (history.arrivals.isSplit() ? HAS_SPLIT_ARRIVALS : 0));
    if (hasArrivals) {
      Arrivals.put(out, history.arrivals);
    }
    Wire.putList(out, history.tables.values(), TableHistory::put);
    if (hasLosses) {
      history.tables.values().forEach(table -> RangeFloors.put(out, table.lostUntil));
    }
  }

  static HistoryTables get(Buffer in) {
    HistoryTables history = new HistoryTables();
    history.lastSerial = in.readLong();
    int flags = in.readUnsignedByte();
    history.hasMerged = (flags & HAS_MERGED) != 0;
    if ((flags & HAS_ARRIVALS) != 0) {
      history.arrivals = Arrivals.get(in, (flags & HAS_SPLIT_ARRIVALS) != 0);
    }
    Wire.getList(in, TableHistory::get).forEach(history::add);
    if ((flags & HAS_LOSSES) != 0) {
      history.tables.values().forEach(table -> table.lostUntil = RangeFloors.get(in));
    }
    return history;
  }

  @Override
  public String toString() {
    return tables.values() + " at " + lastSerial;
  }
}
