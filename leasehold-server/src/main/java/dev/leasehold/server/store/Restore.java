package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.VersionFloor;
import dev.leasehold.server.store.BackupFile.Contents;
import dev.leasehold.server.store.BackupFile.Origin;
import dev.leasehold.server.store.BackupMessages.Load;
import dev.leasehold.server.store.BackupMessages.LoadHistory;
import dev.leasehold.server.store.BackupMessages.Loaded;
import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntFunction;

/** The command's side of a restore. */
final class Restore {

  private final String clusterId;
  private final RangeMap listed;
  private final Backups.Shards shards;
  private final Clock clock;

  Restore(String clusterId, RangeMap listed, Backups.Shards shards, Clock clock) {
    this.clusterId = clusterId;
    this.listed = listed;
    this.shards = shards;
    this.clock = clock;
  }

  long from(Path source) throws IOException {
    if (listed.isAmended()) {
      throw new IllegalArgumentException(
          "Shards have been added to this cluster or removed. Make a new cluster with init, and restore into that");
    }
    // The whole file is checked before any shard is touched.
    LongAccumulator highest = new LongAccumulator(Math::max, 0);
    LongAccumulator newest = new LongAccumulator(Math::max, 0);
    Contents checked =
        BackupFile.read(
            source,
            page ->
                page.forEach(
                    entry -> {
                      highest.accumulate(versionOf(entry));
                      newest.accumulate(Records.requestMillisOf(entry));
                    }));
    Origin origin = checked.origin();
    if (origin.clusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "The backup was taken from this cluster, whose members may hold newer values. Make a"
              + " new cluster with init, and restore into that");
    }
    highest.accumulate(checked.floors().versionFloor);
    long nowMillis = Math.max(clock.wallMillis(), origin.takenMillis());
    long version =
        VersionFloor.after(highest.get() + 1, nowMillis - origin.takenMillis(), nowMillis);
    List<Integer> unfinished = unfinished(origin);
    Map<Integer, Long> histories = new HashMap<>();
    for (int shard : unfinished) {
      histories.put(shard, shards.historyOf(shard));
    }
    load(unfinished, shard -> new Load(origin.id(), List.of(), Load.Stage.ADD, 0, 0));
    if (checked.floors().hasAttached()) {
      HistoryTables tables = checked.floors().history;
      Queue<TableHistory> left = new ArrayDeque<>(tables.all());
      do {
        Message page = new LoadHistory(origin.id(), tables.withOnly(HistoryTables.pageOf(left)));
        load(unfinished, shard -> page);
      } while (!left.isEmpty());
    }
    // A backup that 0.3.0 wrote holds patches.
    WholeRows wholeRows = new WholeRows();
    Contents contents =
        BackupFile.read(
            source,
            page -> {
              Map<Integer, List<Entry>> parts = new HashMap<>();
              for (Entry entry : wholeRows.of(page)) {
                int shard = Records.keyOf(entry.key()).slot(listed.groups().size());
                parts
                    .computeIfAbsent(shard, unused -> new ArrayList<>())
                    .add(renew(entry, version));
              }
              load(
                  unfinished,
                  s ->
                      new Load(
                          origin.id(), parts.getOrDefault(s, List.of()), Load.Stage.ADD, 0, 0));
            });
    long horizonMillis = horizonOf(contents.floors(), newest.get());
    requireUnrepaired(histories, "Run restore again");
    load(
        unfinished,
        shard -> new Load(origin.id(), List.of(), Load.Stage.LAST, version, horizonMillis));
    requireUnrepaired(
        histories,
        "It may count the backup as loaded, so do not run restore here again. Make a new cluster with init, and restore into that");
    return contents.rows();
  }

  /** A shard that has lost the earlier pages accepts the later ones. */
  private void requireUnrepaired(Map<Integer, Long> histories, String remedy) throws IOException {
    for (var before : histories.entrySet()) {
      if (shards.historyOf(before.getKey()) != before.getValue()) {
        throw new IOException(
            "Shard %d was given trust-disk during the restore, and may lack rows. Start no member. %s"
                .formatted(before.getKey(), remedy));
      }
    }
  }

  /** A horizon that a wrong clock has put in the future need only cover the requests that ran. */
  private long horizonOf(Summary floors, long newestRowMillis) {
    long newestMillis = Math.max(newestRowMillis, floors.purgedRequestMillis);
    return floors.horizonMillis < clock.wallMillis()
        ? floors.horizonMillis
        : Math.min(floors.horizonMillis, newestMillis);
  }

  private static long versionOf(Entry entry) {
    if (Records.isClaim(entry.key())) {
      return ClaimRecord.of(entry.value()).version();
    }
    return Records.isRow(entry.key()) || Records.isPatch(entry.key())
        ? RowRecord.versionOf(entry.value())
        : 0;
  }

  /**
   * Epochs and member ids start again in the new cluster. Versions jump past any that an earlier
   * one can have given out, so that a caller who kept one never sees it again.
   */
  private static Entry renew(Entry entry, long version) {
    if (Records.isClaim(entry.key())) {
      ClaimRecord old = ClaimRecord.of(entry.value());
      return new Entry(
          entry.key(),
          new ClaimRecord(0, version, old.claimedMillis(), Store.Reading.UNKNOWN).toBytes());
    }
    if (Records.isRow(entry.key())) {
      Row row = Rows.atLeast(version, RowRecord.of(entry.value()).row());
      return new Entry(entry.key(), new RowRecord(0, 0, 0, row, Margins.NONE).toBytes());
    }
    return entry;
  }

  /**
   * Returns the shards that have yet to load the file. The others serve, since an earlier run was
   * cut off in its last stage, and keep what members have written there.
   */
  private List<Integer> unfinished(Origin origin) throws IOException {
    Load check = new Load(origin.id(), List.of(), Load.Stage.CHECK, 0, clock.wallMillis());
    List<Integer> unfinished = new ArrayList<>();
    boolean used = false;
    for (var answer : shards.callEach(listed.owners(), shard -> check).entrySet()) {
      if (answer.getValue() instanceof Loaded loaded) {
        used |= loaded.used();
      } else if (answer.getValue().equals(new Verdict(true))) {
        unfinished.add(answer.getKey());
      } else {
        throw refusal();
      }
    }
    if (used && unfinished.isEmpty()) {
      throw new IOException(
          "This backup has been restored here in full, and the store has been used since. Nothing was changed. To go back to the backup, make a new cluster with init");
    }
    return unfinished;
  }

  private void load(List<Integer> which, IntFunction<Message> request) throws IOException {
    if (!shards.refusing(which, request).isEmpty()) {
      throw refusal();
    }
  }

  private static IOException refusal() {
    return new IOException(
        "The store has been used, or given a setting of history or feeds, or holds another backup, or its clock is far ahead of this one,"
            + " or this cluster file orders the shards otherwise than the servers' own. Make a new cluster with init, and restore into it before any member starts");
  }
}
