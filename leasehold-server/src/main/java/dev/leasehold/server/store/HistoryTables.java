package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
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

  /** Whether a member has ever begun to turn history on. If not, no shard has a record. */
  boolean inUse() {
    return !tables.isEmpty();
  }

  boolean keepsAny() {
    return tables.values().stream().anyMatch(table -> table.setting().isOn());
  }

  TableHistory of(String table) {
    TableHistory known = tables.get(table);
    return known == null ? TableHistory.starting(HistorySetting.none(table)) : known;
  }

  /** Returns a table's state if it keeps its history. */
  @Nullable TableHistory kept(String table) {
    TableHistory known = tables.isEmpty() ? null : tables.get(table);
    return known != null && known.setting().isOn() ? known : null;
  }

  List<TableHistory> all() {
    return List.copyOf(tables.values());
  }

  void replace(TableHistory table) {
    tables.put(table.setting().table(), table);
  }

  long nextPosition() {
    return ++position;
  }

  void merge(HistoryTables other) {
    other.tables.forEach((name, table) -> tables.merge(name, table, TableHistory::merge));
    position = Math.max(position, other.position);
  }

  static void put(Buffer out, HistoryTables history) {
    Wire.putList(out.writeLong(history.position), history.tables.values(), TableHistory::put);
  }

  static HistoryTables get(Buffer in) {
    HistoryTables history = new HistoryTables();
    history.position = in.readLong();
    Wire.getList(in, TableHistory::get).forEach(history::replace);
    return history;
  }

  @Override
  public String toString() {
    return tables.values() + " at " + position;
  }
}
