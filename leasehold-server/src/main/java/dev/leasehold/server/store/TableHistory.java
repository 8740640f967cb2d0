package dev.leasehold.server.store;

import dev.leasehold.internal.shard.HistoryForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.HistorySetting;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;

/**
 * One table's setting at a shard, and the periods in which its records are filed. Records go to the
 * last period, and periods are dropped whole, the first one first. So a key's history never has a
 * gap, whatever the clocks do.
 *
 * @param floor the periods below this one have been dropped
 * @param horizonMillis no record that has been dropped was filed after this time
 * @param periods each period's id, and a time by which all of its records had been filed. An id is
 *     the time at which the period was to start, so shards that merge theirs have the same ones.
 */
record TableHistory(
    HistorySetting setting, long floor, long horizonMillis, NavigableMap<Long, Long> periods) {
  /** A read seeks in every period, and a record outlives its time by up to one. */
  private static final int PERIODS_KEPT = 16;

  /** The end of a period that has not been closed. */
  private static final long OPEN = Long.MAX_VALUE;

  /** Returns the state of a shard that has filed nothing in this setting's era. */
  static TableHistory starting(HistorySetting setting) {
    return new TableHistory(
        setting, 0, 0, new TreeMap<>(setting.isOn() ? Map.of(0L, OPEN) : Map.of()));
  }

  /** Takes up a setting, if it is newer. */
  TableHistory given(HistorySetting other) {
    HistorySetting newer = setting.newer(other);
    if (isInEraOf(newer)) {
      return new TableHistory(newer, floor, horizonMillis, periods);
    } else if (newer.isOn() && newer.sinceMillis() != HistorySetting.NOT_YET) {
      // The whole store had this era, so this shard has lost it with its disks. An empty period
      // below the floor counts as dropped just now, and so the horizon tells of the gap.
      return new TableHistory(newer, 0, 0, new TreeMap<>(Map.of(-1L, OPEN, 0L, OPEN)));
    }
    return starting(newer);
  }

  /**
   * Returns the state of a shard that has the records of both. A period that only one has dropped
   * lives on, since the other may have filed in it much later.
   */
  TableHistory merge(TableHistory other) {
    HistorySetting newer = setting.newer(other.setting);
    if (!isInEraOf(other.setting)) {
      return isInEraOf(newer) ? this : other;
    }
    NavigableMap<Long, Long> all = new TreeMap<>(periods);
    other.periods.forEach((id, endMillis) -> all.merge(id, endMillis, Math::max));
    return new TableHistory(
        newer, Math.min(floor, other.floor), Math.max(horizonMillis, other.horizonMillis), all);
  }

  private boolean isInEraOf(HistorySetting other) {
    return other.era() == setting.era() && other.isOn() == setting.isOn();
  }

  /**
   * Starts, closes and drops the periods that are due. The shard's time lags after an outage, and a
   * leader's clock may be wrong. So the later of the two ends a period, and the earlier drops it.
   */
  TableHistory aged(long wallMillis, long shardMillis) {
    if (!setting.isOn()) {
      return this;
    }
    long earlier = Math.min(wallMillis, shardMillis);
    long later = Math.max(wallMillis, shardMillis);
    long lengthMillis = Math.max(1, setting.keepMillis() / PERIODS_KEPT);
    long last = Math.max(periods.lastKey(), earlier - earlier % lengthMillis);
    NavigableMap<Long, Long> left = new TreeMap<>();
    long nextFloor = floor;
    long nextHorizon = horizonMillis;
    for (Map.Entry<Long, Long> period : periods.headMap(last).entrySet()) {
      // This also mends an end that a wrong clock has put in the future.
      long endMillis = Math.min(period.getValue(), later);
      boolean due = earlier - endMillis >= setting.keepMillis();
      if (period.getKey() < floor || (due && left.isEmpty())) {
        nextFloor = Math.max(nextFloor, period.getKey() + 1);
        nextHorizon = Math.max(nextHorizon, endMillis);
      } else {
        left.put(period.getKey(), endMillis);
      }
    }
    left.put(last, OPEN);
    return new TableHistory(setting, nextFloor, nextHorizon, left);
  }

  /** Returns the periods whose records are all here, the newest first. */
  NavigableSet<Long> whole() {
    return periods.tailMap(floor, true).descendingKeySet();
  }

  /** Returns the horizon, counting a period that is still below the floor. */
  long horizonAt(long nowMillis) {
    return periods.headMap(floor).values().stream()
        .map(endMillis -> Math.min(endMillis, nowMillis))
        .reduce(horizonMillis, Math::max);
  }

  static void put(Buffer out, TableHistory table) {
    HistoryForm.putSetting(out, table.setting);
    out.writeLong(table.floor).writeLong(table.horizonMillis);
    Wire.putList(
        out,
        table.periods.entrySet(),
        (to, period) -> to.writeLong(period.getKey()).writeLong(period.getValue()));
  }

  static TableHistory get(Buffer in) {
    TableHistory table =
        new TableHistory(HistoryForm.getSetting(in), in.readLong(), in.readLong(), new TreeMap<>());
    for (int left = Wire.getCount(in); left > 0; left--) {
      table.periods.put(in.readLong(), in.readLong());
    }
    return table;
  }
}
