package dev.leasehold.server.store;

import dev.leasehold.internal.shard.HistoryForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The setting of a table's history, or of a feed, at a shard, and the periods in which its records
 * are filed. Records go to the last period, and periods are dropped whole, the first one first. So
 * a key's history never has a gap.
 *
 * <p>No two clocks are ever compared. A period is dropped by the time that leaders have counted
 * since it was closed, and the horizon is made of the dropped records' own dates.
 */
final class TableHistory {
  /** A read seeks in every period, and a record outlives its time by up to one. */
  private static final int PERIODS_KEPT = 16;

  private HistorySetting setting;

  /** An id is the time at which the period was to start, so that shards have the same ones. */
  private final NavigableMap<Long, Period> periods = new TreeMap<>();

  /** How long the last period has been open. */
  private long openMillis;

  /** All of this era's periods that have been dropped, as one. */
  private Period dropped = new Period();

  /** Rises whenever a period is dropped, and does not fall when keys move. */
  private long drops;

  /** Whether this shard has lost the era's records with its disks, and has yet to note when. */
  private boolean lost;

  /** Up to when the records of some keys are missing, since their shard lost the era. */
  RangeFloors lostUntil = RangeFloors.NONE;

  /**
   * The move that has been sent this state, or 0 if it has changed since in more than its age. It
   * is not replicated.
   */
  long sentIn;

  /** Makes the state of a shard that has filed nothing in this setting's era. */
  TableHistory(HistorySetting setting) {
    this.setting = setting;
    beginEra();
  }

  private void beginEra() {
    periods.clear();
    dropped = new Period();
    lost = false;
    lostUntil = RangeFloors.NONE;
    if (setting.isOn()) {
      periods.put(0L, new Period());
    }
  }

  HistorySetting setting() {
    return setting;
  }

  /** Takes up a setting if it is newer, and returns whether that began an era. */
  boolean take(HistorySetting other) {
    boolean began = follow(other);
    // The whole store is known to have had this era, so this shard had it too.
    lost |= began && setting.isOn() && setting.sinceMillis() != HistorySetting.NOT_YET;
    return began;
  }

  /** Does the same for a shard that has lost its disks, and so any era that it lacks. */
  boolean regain(HistorySetting other, RangeFloors until) {
    boolean began = follow(other);
    if (began && setting.isOn() && !Feeds.isFeed(setting.table())) {
      lostUntil = until;
    }
    return began;
  }

  /** Whether it is a feed that holds an entry of this era, or has dropped one. */
  boolean hasHadEntries() {
    return Feeds.isFeed(setting.table()) && hasFiled();
  }

  private boolean hasFiled() {
    return !dropped.isEmpty() || !periods.values().stream().allMatch(Period::isEmpty);
  }

  private boolean follow(HistorySetting other) {
    sentIn = 0;
    boolean begins = !isInEraOf(setting.newer(other));
    setting = setting.newer(other);
    if (begins) {
      beginEra();
    }
    return begins;
  }

  /**
   * Hears that another shard's records are now here too. A period that only one has dropped lives
   * on, since the other may have filed in it much later.
   */
  void merge(TableHistory other) {
    if (follow(other.setting)) {
      periods.clear();
    }
    if (isInEraOf(other.setting)) {
      other.periods.forEach((id, its) -> periods.put(id, its.with(periods.getOrDefault(id, its))));
      dropped = dropped.with(other.dropped);
      drops = Math.max(drops, other.drops);
      lost |= other.lost;
      lostUntil = lostUntil.with(other.lostUntil);
    }
  }

  private boolean isInEraOf(HistorySetting other) {
    return other.era() == setting.era() && other.isOn() == setting.isOn();
  }

  /** Notes a record that bears this time, and returns the period in which to file it. */
  long file(long timeMillis) {
    sentIn = 0;
    periods.lastEntry().getValue().file(timeMillis);
    return periods.lastKey();
  }

  /** Does the same for an entry of a feed. */
  long file(long timeMillis, int part, long serial) {
    periods.lastEntry().getValue().raiseSerial(part, serial);
    return file(timeMillis);
  }

  /**
   * Returns the periods that have entries of a feed's part from this serial on, the oldest first.
   */
  List<Long> periodsFrom(int part, long serial) {
    return periods.entrySet().stream()
        .filter(period -> period.getValue().lastSerial(part) >= Math.max(1, serial))
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean hasDroppedFrom(int part, long serial) {
    return dropped.lastSerial(part) >= Math.max(1, serial);
  }

  long drops() {
    return drops;
  }

  void raiseDrops(long least) {
    drops = Math.max(drops, least);
  }

  long periodMillis() {
    return Math.max(1, setting.keepMillis() / PERIODS_KEPT);
  }

  /**
   * Counts time that has passed, and starts a period if one is due. The clocks only name it, so a
   * wrong one can make periods longer or shorter, but no record's life.
   */
  void age(long elapsedMillis, long wallMillis, long shardMillis) {
    long last = periods.lastKey();
    periods.headMap(last).values().forEach(period -> period.ageMillis += elapsedMillis);
    openMillis += elapsedMillis;
    long now = Math.min(wallMillis, shardMillis);
    long next = now - now % periodMillis();
    if (next > last || openMillis >= 2 * periodMillis()) {
      periods.put(Math.max(next, last + 1), new Period());
      openMillis = 0;
    }
    periods.headMap(periods.lastKey()).values().removeIf(Period::isEmpty);
    dropped.newestMillis = horizonAt(Math.max(wallMillis, shardMillis));
    lost = false;
  }

  boolean isOpen(long era, long period) {
    return setting.isOn() && setting.era() == era && periods.lastKey() == period;
  }

  void closePeriod() {
    periods.put(periods.lastKey() + 1, new Period());
    openMillis = 0;
  }

  /** Drops the periods that have had their time, and returns whether there were any. */
  boolean dropOld() {
    int before = periods.size();
    while (periods.firstEntry().getValue().ageMillis >= setting.keepMillis()) {
      dropped = dropped.with(periods.pollFirstEntry().getValue());
      drops++;
    }
    return periods.size() < before;
  }

  /** Returns the id below which all periods have been dropped. */
  long floor() {
    return periods.isEmpty() ? 0 : periods.firstKey();
  }

  /** Whether any record can lie in an earlier era, or below the {@link #floor}. */
  boolean mayHaveLeftRecords() {
    return setting.era() != Feeds.firstSetting(setting.table()).era() || (floor() > 0 && drops > 0);
  }

  /** Returns the latest time that a record can bear which is here no more. */
  long horizonAt(long nowMillis) {
    return Math.max(dropped.newestMillis, lost ? nowMillis : 0);
  }

  /** Does the same for one key's records. */
  long horizonOf(Key key, long nowMillis) {
    return Math.max(horizonAt(nowMillis), lostUntil.at(key));
  }

  /** Returns where its records are now, for a search on another thread. */
  Extent extent() {
    return new Extent(
        setting,
        periods.descendingMap().entrySet().stream()
            .filter(period -> !period.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .toList());
  }

  /** Returns a bit for each part of a feed that has entries here. */
  int parts() {
    int parts = 0;
    for (Period period : periods.values()) {
      for (int part = 0; part < Feeds.PARTS; part++) {
        parts |= period.lastSerial(part) > 0 ? 1 << part : 0;
      }
    }
    return parts;
  }

  /** A setting, and the ids of those of its periods that have records, with the newest first. */
  record Extent(HistorySetting setting, List<Long> periods) {}

  /** Returns about the most that it can take in a message. */
  long mostBytes() {
    long bytes = 128 + 3L * setting.table().length() + dropped.mostBytes();
    for (Period period : periods.values()) {
      bytes += Long.BYTES + period.mostBytes();
    }
    return bytes;
  }

  static void put(Buffer out, TableHistory table) {
    HistoryForm.putSetting(out, table.setting);
    out.writeBoolean(table.lost).writeLong(table.openMillis).writeLong(table.drops);
    Period.put(out, table.dropped);
    Wire.putList(
        out,
        table.periods.entrySet(),
        (to, period) -> Period.put(to.writeLong(period.getKey()), period.getValue()));
  }

  static TableHistory get(Buffer in) {
    TableHistory table = new TableHistory(HistoryForm.getSetting(in));
    table.lost = in.readBoolean();
    table.openMillis = in.readLong();
    table.drops = in.readLong();
    table.dropped = Period.get(in);
    table.periods.clear();
    for (int left = Wire.getCount(in); left > 0; left--) {
      table.periods.put(in.readLong(), Period.get(in));
    }
    return table;
  }

  @Override
  public String toString() {
    return setting + " in " + periods + " without those " + dropped;
  }
}
