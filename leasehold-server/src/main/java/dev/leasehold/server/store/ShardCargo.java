package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.reshape.Cargo;
import dev.leasehold.server.reshape.Item;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What moves with a shard's keys: all of their {@link Records} as they are, so rows, epochs and all
 * that is attached to them.
 */
final class ShardCargo implements Cargo {
  /** Where {@link Summary#kept} has the pages. */
  private static final byte PAGES = HistoryLayout.START[0];

  BooleanSupplier areCommitsSlow = () -> false;

  private final ShardState state;
  private final WatchedStorage storage;
  private final Env env;

  /** The source's pages of floors, in the session that is open here. */
  private final List<byte[]> pages = new ArrayList<>();

  private long floorsSent;

  ShardCargo(ShardState state, WatchedStorage storage, Env env) {
    this.state = state;
    this.storage = storage;
    this.env = env;
    byte[] kept = state.summary.kept.remove(PAGES);
    if (kept != null) {
      pages.addAll(Wire.getList(new Buffer(kept), Wire::getBytes));
    }
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return Records.keyOf(recordKey);
  }

  @Override
  public void put(Item item) {
    if (item.isGone()) {
      storage.delete(item.key());
    } else {
      state.keepers.take(new Entry(item.key(), item.value()));
    }
    state.summary.watchedRequestMillis = Long.MAX_VALUE;
    state.rows.replaced(item.key());
    if (Records.isRow(item.key()) || Records.isPatch(item.key())) {
      state.keepers.forEach(keeper -> keeper.rowReplaced(item.key()));
    }
  }

  @Override
  public byte[] floors() {
    return floorsInPages().rest();
  }

  @Override
  public Floors floorsInPages() {
    return new ShardFloors(state.summary.history, ++floorsSent, this::floorsWith);
  }

  @Override
  public void keepPage(byte[] page) {
    pages.add(page);
  }

  @Override
  public void forgetPages() {
    pages.clear();
  }

  /** Puts the pages into the summary, for a snapshot. */
  void save() {
    if (pages.isEmpty()) {
      state.summary.kept.remove(PAGES);
    } else {
      state.summary.kept.put(PAGES, Wire.toBytes(out -> Wire.putList(out, pages, Wire::putBytes)));
    }
  }

  private byte[] floorsWith(HistoryTables tables) {
    Summary floors = new Summary();
    raise(floors, state.summary);
    floors.history = tables;
    floors.timeMillis = state.summary.timeMillis;
    floors.horizonMillis = state.summary.horizonMillis;
    floors.fence.adopt(state.summary.fence);
    return floors.toBytes();
  }

  @Override
  public void adopt(byte[] floors, RangeMap before) {
    Summary source = Summary.of(floors);
    if (isBlank()) {
      // A new shard's first leader had nothing to check its clock against.
      state.summary.timeMillis = 0;
    }
    source.history.joining(state.summary.history);
    state.summary.history.joining(source.history);
    raise(state.summary, source);
    pages.forEach(page -> state.summary.history.merge(HistoryTables.get(new Buffer(page))));
    state.summary.history.merge(source.history);
    Arrivals own = state.summary.history.arrivals();
    state.summary.history.setArrivals(
        own.adopting(
            source.history.arrivals(), state.holdings.group(), before, state.holdings.map()));
    // A target with no fence yet may have a replica of 0.7.2, which would not do the same.
    if (state.summary.fence.isSet()) {
      state.summary.fence.adopt(source.fence);
    }
    state.summary.use = Summary.Use.WRITTEN;
    state.summary.watchedRequestMillis = Long.MAX_VALUE;
    state.advance(source.timeMillis, source.horizonMillis);
    state.rows.adopted();
    state.keepers.forEach(Keeper::adopted);
  }

  @Override
  public byte[] definitions() {
    List<TableHistory> indexes = state.summary.history.indexes();
    // Those that have been dropped can be many, and go with the floors.
    List<TableHistory> existing =
        indexes.stream().filter(index -> Definition.existingBy(index.setting()) != null).toList();
    return indexes.isEmpty()
        ? new byte[0]
        : Wire.toBytes(out -> Wire.putList(out, existing, TableHistory::put));
  }

  @Override
  public void define(byte[] definitions) {
    for (TableHistory index : Wire.getList(new Buffer(definitions), TableHistory::get)) {
      state.summary.history.merge(index);
    }
  }

  @Override
  public boolean isBuilding() {
    return state.keepers.stream().anyMatch(Keeper::isBuilding);
  }

  private static void raise(Summary summary, Summary other) {
    summary.epochFloor = Math.max(summary.epochFloor, other.epochFloor);
    summary.versionFloor = Math.max(summary.versionFloor, other.versionFloor);
    summary.leastVersions = summary.leastVersions.with(other.leastVersions);
    summary.purgedRequestMillis = Math.max(summary.purgedRequestMillis, other.purgedRequestMillis);
    summary.hasErased |= other.hasErased;
  }

  @Override
  public boolean isBlank() {
    return !state.summary.used() && state.summary.backup == 0;
  }

  @Override
  public Scan scan(Predicate<Key> wanted, byte[] rest) {
    return new CargoScan(storage, env, wanted, true, rest);
  }

  @Override
  public Scan scanKeys(Predicate<Key> wanted) {
    return new CargoScan(storage, env, wanted, false, new byte[0]);
  }

  @Override
  public boolean isStrained() {
    return areCommitsSlow.getAsBoolean();
  }

  @Override
  public void watch(@Nullable Consumer<Item> watcher) {
    storage.watcher = watcher;
  }

  /** Whether this replica knows of a copy to another shard. It is not replicated. */
  boolean isBeingCopied() {
    return storage.watcher != null;
  }

  @Override
  public boolean isUnsettled(Predicate<Key> keys) {
    return state.summary.loading || !state.attemptsOn(keys).isEmpty() || isTidying(keys);
  }

  @Override
  public boolean isTidying(Predicate<Key> keys) {
    return state.keepers.stream().anyMatch(keeper -> keeper.isTidying(keys));
  }

  @Override
  public boolean owesOutcomes() {
    return !state.summary.decided.isEmpty();
  }
}
