package dev.leasehold.server.store;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.shard.Deliveries;
import dev.leasehold.internal.shard.IndexMessages.ReadIndex;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.index.LayeredIndex;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's indexes. It makes their entries itself as it writes rows, and builds an index
 * from the rows when it lacks one. So no commit, move or backup carries an entry, and no step of
 * the log depends on one.
 */
final class ShardIndexes implements Keeper {
  /** The entries of an erased key leave the disk with the next merge. */
  private static final long LONGEST_MERGE_GAP_NANOS = TimeUnit.HOURS.toNanos(1);

  long queries;

  private final ShardState state;
  private final IndexShelf shelf;
  private final Map<String, LayeredIndex> byName = new LinkedHashMap<>();
  private final Map<String, IndexedTable> byTable = new HashMap<>();

  /** The sum of the eras of the settings that it has followed. Each change raises that. */
  private long followedEras;

  private long followedBackup;
  private @Nullable IndexBuild build;
  private long mergedNanos;
  private boolean isStopped;

  ShardIndexes(ShardState state) {
    this.state = state;
    this.shelf = new IndexShelf(state.ownStorage, state.env);
    this.followedBackup = state.summary.backup;
    this.mergedNanos = state.env.clock().nanos();
    byte[] saved = state.summary.kept.get(IndexLayout.FIRST_BYTE);
    if (saved != null) {
      Buffer in = new Buffer(saved);
      shelf.lastRun = Wire.getNumber(in);
      followedBackup = in.readLong();
      for (LayeredIndex index : Wire.getList(in, from -> LayeredIndex.read(from, shelf, seed()))) {
        byName.put(index.definition.name(), index);
      }
      regroup();
    }
  }

  private long seed() {
    return state.env.random().nextLong();
  }

  @Override
  public void save() {
    if (shelf.lastRun > 0) {
      state.summary.kept.put(
          IndexLayout.FIRST_BYTE,
          Wire.toBytes(
              out -> {
                Wire.putNumber(out, shelf.lastRun);
                out.writeLong(followedBackup);
                Wire.putList(out, byName.values(), (to, index) -> index.write(to));
              }));
    }
  }

  @Nullable LayeredIndex named(String name) {
    follow();
    return byName.get(name);
  }

  @Override
  public void write(Commit commit) {
    for (int i = 0; !byTable.isEmpty() && i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      IndexedTable table = byTable.get(write.key().table());
      if (table != null && !Deliveries.isDelivery(write)) {
        put(table, write.key(), write.isPatch() ? storedValue(write.key()) : write.row().value());
      }
    }
  }

  @Override
  public void rowReplaced(byte[] recordKey) {
    if (!byTable.isEmpty()) {
      Key key = Records.keyOf(recordKey);
      IndexedTable table = byTable.get(key.table());
      if (table != null) {
        put(table, key, storedValue(key));
      }
    }
  }

  private void put(IndexedTable table, Key key, byte @Nullable [] value) {
    table.put(key, value);
    if (build != null) {
      build.wrote(key);
    }
  }

  private byte @Nullable [] storedValue(Key key) {
    byte[] claimKey = Records.claimKey(key);
    byte[] whole = state.storage.get(Records.rowKey(claimKey));
    return whole == null
        ? null
        : IndexBuild.valueOf(whole, state.storage.get(Records.patchKey(claimKey)));
  }

  @Override
  public boolean isPreparing() {
    return byName.values().stream().anyMatch(LayeredIndex::isLoading);
  }

  @Override
  public boolean isBuilding() {
    follow();
    return !byName.values().stream().allMatch(LayeredIndex::isReady);
  }

  @Override
  public long endTurn() {
    follow();
    if (!byName.isEmpty()) {
      work();
    }
    return Long.MAX_VALUE;
  }

  private void work() {
    long now = state.env.clock().nanos();
    if (now - mergedNanos >= LONGEST_MERGE_GAP_NANOS) {
      mergedNanos = now;
      byName.values().forEach(LayeredIndex::beginMerge);
    }
    LayeredIndex unbuilt = null;
    for (LayeredIndex index : byName.values()) {
      index.work();
      unbuilt = unbuilt == null && index.unbuiltFrom != null ? index : unbuilt;
    }
    if (build != null && !build.goOn()) {
      build = null;
    }
    if (build == null && unbuilt != null) {
      build = new IndexBuild(state, builtWith(unbuilt));
    }
  }

  /** Returns the indexes that need the same rows as this one. */
  private List<LayeredIndex> builtWith(LayeredIndex first) {
    return byName.values().stream()
        .filter(index -> index.definition.table().equals(first.definition.table()))
        .filter(index -> Arrays.equals(index.unbuiltFrom, first.unbuiltFrom))
        .toList();
  }

  /** Takes up the settings. A backup's rows do not pass here, so all is built anew after one. */
  private void follow() {
    List<TableHistory> settings =
        state.summary.loading ? List.of() : state.summary.history.indexes();
    long eras = 0;
    for (int i = 0; i < settings.size(); i++) {
      eras += settings.get(i).setting().era();
    }
    if (eras == followedEras && state.summary.backup == followedBackup) {
      return;
    }
    Map<String, LayeredIndex> former = new HashMap<>(byName);
    byName.clear();
    for (TableHistory each : settings) {
      Definition definition = Definition.existingBy(each.setting());
      if (definition != null) {
        String name = definition.name();
        LayeredIndex kept = state.summary.backup == followedBackup ? former.remove(name) : null;
        byName.put(name, kept != null ? kept : new LayeredIndex(definition, shelf, seed()));
      }
    }
    followedEras = eras;
    followedBackup = state.summary.backup;
    if (!former.isEmpty()) {
      endBuild();
      former.values().forEach(LayeredIndex::drop);
    }
    regroup();
  }

  private void regroup() {
    byTable.clear();
    byName.values().stream()
        .collect(Collectors.groupingBy(index -> index.definition.table()))
        .forEach((table, indexes) -> byTable.put(table, new IndexedTable(indexes)));
    byName.values().forEach(index -> index.allow(state.ownStorage.indexBytes() / byName.size()));
  }

  private void endBuild() {
    if (build != null) {
      build.end();
      build = null;
    }
  }

  @Override
  public void lead(Leading leading) {
    leading.onQuery(ReadIndex.class, new IndexQueries(state, this, shelf, leading)::add);
  }

  @Override
  public void stop() {
    isStopped = true;
    byName.values().forEach(LayeredIndex::close);
    endBuild();
  }

  boolean isStopped() {
    return isStopped;
  }

  @Override
  public List<Figure> figures() {
    byte[] start = {IndexLayout.FIRST_BYTE};
    return List.of(
        new Figure("store_index_queries_total", "Pages of indexes that were read", queries),
        new Figure(
            "store_index_heap_bytes",
            "The heap that indexes' recent changes take",
            byName.values().stream().mapToLong(LayeredIndex::heapBytes).sum()),
        new Figure(
            "store_index_disk_bytes",
            "About how much of the database's files is indexes",
            state.storage.bytesIn(start, Database.Range.startingWith(start).to())),
        new Figure(
            "store_indexes_unready",
            "Indexes that are being built",
            byName.values().stream().filter(index -> !index.isReady()).count()));
  }
}
