package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.store.HistorySetting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** History's part of a shard's {@link Summary}. Moves and backups carry it, and merge it. */
final class HistoryTables {
  private final Map<String, TableHistory> tables = new LinkedHashMap<>();

  /**
   * Counts what has been filed. It does not fall when keys move, so it orders the commits of any
   * range of keys across all the shards that have had it.
   */
  private long position;

  /** Whether periods have come that may have been open in the time which a leader is counting. */
  private boolean hasMerged;

  /** Whether a member has ever begun to turn history on. If not, no shard has a record. */
  boolean inUse() {
    return !tables.isEmpty();
  }

  boolean keepsAny() {
    return tables.values().stream().anyMatch(table -> table.setting().isOn());
  }

  TableHistory of(String table) {
    TableHistory known = tables.get(table);
    return known == null ? new TableHistory(HistorySetting.none(table)) : known;
  }

  /** Returns a table's state if it keeps its history. */
  @Nullable TableHistory kept(String table) {
    TableHistory known = tables.isEmpty() ? null : tables.get(table);
    return known != null && known.setting().isOn() ? known : null;
  }

  List<TableHistory> all() {
    return List.copyOf(tables.values());
  }

  /** Returns a table's state, in order to change it. */
  TableHistory open(String table) {
    return tables.computeIfAbsent(table, name -> new TableHistory(HistorySetting.none(name)));
  }

  /** Returns the states of the tables that keep their history. */
  List<TableHistory> allKept() {
    return tables.values().stream().filter(table -> table.setting().isOn()).toList();
  }

  List<TableHistory.Extent> extents() {
    return allKept().stream().map(TableHistory::extent).toList();
  }

  void age(Age step, long shardMillis) {
    long elapsedMillis = hasMerged ? 0 : step.elapsedMillis();
    hasMerged = false;
    allKept().forEach(table -> table.age(elapsedMillis, step.wallMillis(), shardMillis));
  }

  long nextPosition() {
    return ++position;
  }

  void merge(HistoryTables other) {
    other.tables.forEach((name, table) -> open(name).merge(table));
    hasMerged |= other.inUse();
    position = Math.max(position, other.position);
  }

  static void put(Buffer out, HistoryTables history) {
    out.writeLong(history.position).writeBoolean(history.hasMerged);
    Wire.putList(out, history.tables.values(), TableHistory::put);
  }

  static HistoryTables get(Buffer in) {
    HistoryTables history = new HistoryTables();
    history.position = in.readLong();
    history.hasMerged = in.readBoolean();
    for (TableHistory table : Wire.getList(in, TableHistory::get)) {
      history.tables.put(table.setting().table(), table);
    }
    return history;
  }

  @Override
  public String toString() {
    return tables.values() + " at " + position;
  }
}
