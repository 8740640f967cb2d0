package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.reshape.Cargo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/**
 * Sends the states of a shard's tables and feeds ahead of a move's seal, since topics can be many.
 */
final class ShardFloors implements Cargo.Floors {
  private final HistoryTables tables;
  private final long id;
  private final Function<HistoryTables, byte[]> withOtherFloors;

  /** Those that were unsent when the present pass began. */
  private final Queue<TableHistory> left = new ArrayDeque<>();

  private long leftBytes;

  /** It doubles with each pass, since a busy shard may never have so few changes. */
  private long shortBytes = Storage.PAGE_BYTES / 2;

  /** Takes a number that no earlier one of this replica had, and that is not 0. */
  ShardFloors(HistoryTables tables, long id, Function<HistoryTables, byte[]> withOtherFloors) {
    this.tables = tables;
    this.id = id;
    this.withOtherFloors = withOtherFloors;
  }

  private List<TableHistory> unsent() {
    return tables.all().stream().filter(table -> table.sentIn != id).toList();
  }

  @Override
  public long restBytes() {
    if (left.isEmpty()) {
      left.addAll(unsent());
      leftBytes = left.stream().mapToLong(TableHistory::mostBytes).sum();
      shortBytes = Math.min(2 * shortBytes, MOST_REST_BYTES);
    }
    return leftBytes;
  }

  @Override
  public boolean isShort() {
    return restBytes() <= shortBytes;
  }

  @Override
  public byte[] nextPage() {
    HistoryTables page = new HistoryTables();
    for (TableHistory table : HistoryTables.pageOf(left)) {
      page.merge(table);
      table.sentIn = id;
    }
    return Wire.toBytes(out -> HistoryTables.put(out, page));
  }

  @Override
  public byte[] rest() {
    left.clear();
    List<TableHistory> rest = new ArrayList<>(unsent());
    // The target asks the rest alone whether any feed has had an entry here.
    tables.all().stream().filter(TableHistory::hasHadEntries).findAny().ifPresent(rest::add);
    return withOtherFloors.apply(tables.withOnly(rest));
  }
}
