package dev.leasehold.server.store;

import dev.leasehold.internal.shard.CommitForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.store.Commit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The replicated state that belongs to no one key. It is stored only when a snapshot is taken. */
final class Summary {
  /**
   * The version of all of a shard's {@link Records}. 1 has no patches, 2 no erasures, 3 no history,
   * feeds or timers, 4 nothing that follows a trust-disk, and 5 no {@link ReceiptLayout} and no
   * {@link Families}.
   */
  private static final int VERSION = 6;

  /** Whether a key may have been erased. */
  boolean hasErased;

  /** What each {@link Keeper} has saved, under the first of its kind's {@link Kind#firstBytes}. */
  final Map<Byte, byte[]> kept = new TreeMap<>();

  /** The wall time that leaders have put in the log. It never goes back once a key is written. */
  long timeMillis;

  long horizonMillis;

  /**
   * No request to a purged key is dated after this, which is never past the horizon. Replicas may
   * have different bounds, so no step depends on it.
   */
  long purgedRequestMillis;

  /** The latest date of a request that has come here since the last {@link Steps.WatchDates}. */
  long watchedRequestMillis = Long.MAX_VALUE;

  /** Whether it needs no {@link ReplicaComparison}. One that an earlier release stored does. */
  boolean isCompared = true;

  /** The highest epoch of any purged key. A claim of a key with no record must exceed it. */
  long epochFloor;

  /** The highest version of any purged key. A key with no record has this version. */
  long versionFloor;

  /** A key whose record has a lower version is at this one, since it may have lost later writes. */
  RangeFloors leastVersions = RangeFloors.NONE;

  /** The last history from trust-disk in which the shard was allowed to serve, or 0. */
  long resumedHistory;

  final ShardFence fence = new ShardFence();

  HistoryTables history = new HistoryTables();

  /** Whether a timer has ever been here. */
  boolean hasTimers;

  final ErasedTimers erasedTimers = new ErasedTimers();

  final Delivered delivered = new Delivered();

  Use use = Use.NONE;

  /** The backup that has been loaded, or is being loaded; 0 if none. */
  long backup;

  /** Whether that backup is still incomplete. */
  boolean loading;

  /** This shard's parts of attempts whose outcome it has not applied. */
  final Map<Attempt, Commit> prepared = new LinkedHashMap<>();

  /** Those of them that have their home here, with the other shards. */
  final Map<Attempt, List<Integer>> staged = new LinkedHashMap<>();

  /** For each home, the latest reign of which an attempt has been polled here. */
  final Map<Integer, Long> polledReigns = new TreeMap<>();

  /** Attempts that committed here, with the other shards, until all of those have finished. */
  final Map<Attempt, List<Integer>> decided = new LinkedHashMap<>();

  /** The start of a batch of steps whose last piece has not been applied. */
  final List<byte[]> pieces = new ArrayList<>();

  /** The {@link Holdings}. Empty until the cluster's shape first changes. */
  byte[] holdings = {};

  /**
   * The ends of the {@link NameIndex}'s periods, and whether it covers every receipt. They are this
   * replica's own. An earlier release leaves them out of its snapshots, so the index is built
   * again.
   */
  final NavigableSet<Long> namePeriods = new TreeSet<>();

  boolean namesIndexed = true;

  /** The most that members have done here. The ordinals are stored. */
  enum Use {
    NONE,
    WRITTEN,
    ONLY_CLAIMED
  }

  /** Whether any key has ever been claimed. */
  boolean used() {
    return use != Use.NONE;
  }

  /** Whether there may be records of history, feeds or timers. */
  boolean hasAttached() {
    return history.inUse() || hasTimers;
  }

  byte[] toBytes() {
    return Wire.toBytes(
        out -> {
          out.writeByte(VERSION);
          HistoryTables.put(out, history);
          delivered.write(out.writeBoolean(hasTimers));
          RangeFloors.put(out.writeLong(resumedHistory), leastVersions);
          out.writeLong(timeMillis).writeLong(horizonMillis);
          out.writeLong(epochFloor).writeLong(versionFloor);
          out.writeByte(use.ordinal()).writeLong(backup).writeBoolean(loading);
          putMap(out, prepared, Steps::putPart);
          putMap(out, decided, Steps::putShards);
          Wire.putList(out, pieces, Wire::putBytes);
          Wire.putBytes(out, holdings);
          Wire.putList(out.writeBoolean(namesIndexed), List.copyOf(namePeriods), Wire::putNumber);
          putMap(out, staged, Steps::putShards);
          Wire.putNumber(out, polledReigns.size());
          polledReigns.forEach(
              (home, reign) -> {
                Wire.putNumber(out, home);
                Wire.putNumber(out, reign);
              });
          fence.write(out);
          erasedTimers.write(out.writeLong(0));
          out.writeLong(purgedRequestMillis).writeLong(watchedRequestMillis);
          out.writeBoolean(isCompared).writeBoolean(hasErased);
          Wire.putList(
              out,
              kept.entrySet(),
              (to, part) -> Wire.putBytes(to.writeByte(part.getKey()), part.getValue()));
        });
  }

  /** Releases before 0.11.0 kept no such date. A key that was never written has version 0. */
  private long assumedPurgedMillis() {
    return versionFloor == 0 ? 0 : horizonMillis;
  }

  static Summary of(byte[] bytes) {
    Buffer in = new Buffer(bytes);
    int version = in.readUnsignedByte();
    if (version < 1 || version > VERSION) {
      throw new MalformedException(
          "the store's data of version " + version + "; this build reads up to " + VERSION);
    }
    Summary summary = new Summary();
    summary.hasErased = version > 2;
    if (version >= 4) {
      summary.history = HistoryTables.get(in);
      summary.hasTimers = in.readBoolean();
      summary.delivered.read(in);
    }
    if (version >= 5) {
      summary.resumedHistory = in.readLong();
      summary.leastVersions = RangeFloors.get(in);
    }
    summary.timeMillis = in.readLong();
    summary.horizonMillis = in.readLong();
    summary.epochFloor = in.readLong();
    summary.versionFloor = in.readLong();
    summary.use = Use.values()[in.readUnsignedByte()];
    summary.backup = in.readLong();
    summary.loading = in.readBoolean();
    getMap(in, summary.prepared, version == 1 ? CommitForm.WHOLE::get : Steps::getPart);
    getMap(in, summary.decided, Steps::getShards);
    summary.pieces.addAll(Wire.getList(in, Wire::getBytes));
    if (in.isReadable()) {
      summary.holdings = Wire.getBytes(in);
    }
    summary.namesIndexed = false;
    if (in.isReadable()) {
      summary.namesIndexed = in.readBoolean();
      summary.namePeriods.addAll(Wire.getList(in, Wire::getNumber));
    }
    if (in.isReadable()) {
      getMap(in, summary.staged, Steps::getShards);
      for (int left = Wire.getCount(in); left > 0; left--) {
        summary.polledReigns.put(Math.toIntExact(Wire.getNumber(in)), Wire.getNumber(in));
      }
    }
    if (in.isReadable()) {
      summary.fence.read(in);
    }
    if (in.isReadable()) {
      in.readLong(); // Every release writes 0.
      summary.erasedTimers.read(in);
    }
    summary.purgedRequestMillis = summary.assumedPurgedMillis();
    if (in.isReadable()) {
      summary.purgedRequestMillis = in.readLong();
      summary.watchedRequestMillis = in.readLong();
    }
    summary.isCompared = in.isReadable() && in.readBoolean();
    if (version >= 6) {
      summary.hasErased = in.readBoolean();
      for (int left = Wire.getCount(in); left > 0; left--) {
        summary.kept.put((byte) in.readUnsignedByte(), Wire.getBytes(in));
      }
    }
    return summary;
  }

  static <V> void putMap(Buffer out, Map<Attempt, V> map, BiConsumer<Buffer, V> put) {
    Wire.putNumber(out, map.size());
    map.forEach(
        (attempt, value) -> {
          attempt.write(out);
          put.accept(out, value);
        });
  }

  static <V> void getMap(Buffer in, Map<Attempt, V> map, Function<Buffer, V> get) {
    for (int left = Wire.getCount(in); left > 0; left--) {
      map.put(Attempt.read(in), get.apply(in));
    }
  }
}
