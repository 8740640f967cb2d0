package dev.leasehold.server.store;

import dev.leasehold.server.store.Database.Range;
import dev.leasehold.server.store.Storage.Entry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes a database's records to its column families, and makes and drops those. Each record is in
 * exactly one. A period begins in the shared family, and is moved to one of its own once it proves
 * busy. Its records are then never merged with others, and expire by the deletion of whole files.
 *
 * <p>A crash cannot leave such a move half done. A replica starts from a checkpoint, and those are
 * taken between writes. One thread writes, and any may {@link #pin}.
 */
final class Families implements AutoCloseable {
  /** To make or drop a family takes 0.4 ms for each one that there is. */
  private static final int MOST_FAMILIES = 512;

  /**
   * So with each so many families, a period needs as many bytes again to be busy. Making them then
   * takes the same small share of the writer's time, however many there are.
   */
  private static final int CHEAP_FAMILIES = 16;

  /** Stands for the bytes of a period that is to stay in the shared family. */
  private static final long STAYS = Long.MIN_VALUE;

  /**
   * An earlier release's period stays where it is if it is this many times as large as a busy one.
   */
  private static final int TOO_LARGE_TO_MOVE = 8;

  private static final int FEW_RECORDS = 256;

  private final RocksDB rocks;
  private final DatabaseOptions options;
  private final long busyBytes;

  /** The names of the families that have not been dropped. */
  private final Set<String> names;

  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();

  /**
   * How much has been written to each period of the shared family since the database was opened.
   */
  private final NavigableMap<byte[], Long> sharedBytes = new TreeMap<>(Arrays::compareUnsigned);

  private final Set<ColumnFamilyHandle> unflushed =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** The families that have expired, and that RocksDB has yet to be told of. */
  private final List<Family> expired = new ArrayList<>();

  /** The maps that readers may still use, oldest first. The last is the present one. */
  private final Deque<Use> uses = new ArrayDeque<>();

  private static final class Use {
    final FamilyMap map;
    int readers;

    /** The families of this map that the next one lacks. */
    List<Family> ended = List.of();

    Use(FamilyMap map) {
      this.map = map;
    }
  }

  /** The records as they were at one moment. Their files stay until it is closed. */
  final class Pin implements AutoCloseable {
    final FamilyMap map;
    final @Nullable Snapshot snapshot;
    private final Use use;

    private Pin(Use use, @Nullable Snapshot snapshot) {
      this.use = use;
      this.map = use.map;
      this.snapshot = snapshot;
      use.readers++;
    }

    @Override
    public void close() {
      if (snapshot != null) {
        rocks.releaseSnapshot(snapshot);
      }
      synchronized (uses) {
        use.readers--;
      }
    }
  }

  /** Takes up the families that were opened. A period that gets {@code busyBytes} is busy. */
  Families(
      RocksDB rocks, DatabaseOptions options, FamilyMap opened, Set<String> names, long busyBytes) {
    this.rocks = rocks;
    this.options = options;
    this.names = names;
    this.busyBytes = busyBytes;
    uses.add(new Use(opened));
  }

  Pin pin() {
    // The map must not change in between, or a period could be in neither of its two places.
    synchronized (uses) {
      return new Pin(uses.getLast(), rocks.getSnapshot());
    }
  }

  /** Keeps the present families open, but none of their older records. */
  Pin hold() {
    synchronized (uses) {
      return new Pin(uses.getLast(), null);
    }
  }

  private FamilyMap map() {
    synchronized (uses) {
      return uses.getLast().map;
    }
  }

  private void change(List<Family> added, List<Family> ended) {
    List<Family> all = new ArrayList<>(map().all());
    all.removeIf(family -> ended.stream().anyMatch(other -> other.name().equals(family.name())));
    all.addAll(added);
    Use next = new Use(new FamilyMap(map().shared, all));
    synchronized (uses) {
      uses.getLast().ended = ended;
      uses.add(next);
    }
  }

  /** Writes a page of records, of which an empty one is a deletion. */
  void write(List<Entry> page) throws RocksDBException {
    FamilyMap map = map();
    List<byte[]> busy = new ArrayList<>();
    for (int start = 0, end; start < page.size(); start = end) {
      byte[] period = Kinds.periodOf(page.get(start).key());
      ColumnFamilyHandle family = period == null ? map.shared : map.handleOf(period);
      long bytes = 0;
      for (end = start; end == start || (end < page.size() && isIn(page.get(end), period)); end++) {
        bytes += add(family, page.get(end));
      }
      unflushed.add(family);
      if (period != null && map.ownOf(period) == null && becomesBusy(period, bytes)) {
        busy.add(period);
      }
    }
    writeBatch();
    for (byte[] period : busy) {
      giveFamily(period);
    }
  }

  private static boolean isIn(Entry record, byte @Nullable [] period) {
    return period == null
        ? Kinds.periodOf(record.key()) == null
        : TableScan.startsWith(record.key(), 0, period);
  }

  private int add(ColumnFamilyHandle family, Entry record) throws RocksDBException {
    if (record.value().length == 0) {
      batch.delete(family, record.key());
    } else {
      batch.put(family, record.key(), record.value());
    }
    return record.key().length + record.value().length;
  }

  private void writeBatch() throws RocksDBException {
    rocks.write(unlogged, batch);
    batch.clear();
  }

  private long busyBytes() {
    return busyBytes * (1 + map().all().size() / CHEAP_FAMILIES);
  }

  private boolean becomesBusy(byte[] period, long moreBytes) {
    boolean busy = sharedBytes.merge(period, moreBytes, Long::sum) >= busyBytes();
    if (busy) {
      sharedBytes.put(period, STAYS);
    }
    return busy;
  }

  private void giveFamily(byte[] period) throws RocksDBException {
    Range range = Range.startingWith(period);
    ColumnFamilyHandle shared = map().shared;
    if (map().all().size() >= MOST_FAMILIES
        || bytesIn(shared, range) > (TOO_LARGE_TO_MOVE - 1) * busyBytes + busyBytes()) {
      return;
    }
    String name = Family.newName(period);
    names.add(name);
    ColumnFamilyHandle own =
        rocks.createColumnFamily(
            new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.UTF_8), options.of(period)));
    try (Slice end = new Slice(range.to());
        ReadOptions reading = new ReadOptions().setFillCache(false).setIterateUpperBound(end);
        RocksIterator records = rocks.newIterator(shared, reading)) {
      for (records.seek(period); records.isValid(); records.next()) {
        batch.put(own, records.key(), records.value());
        if (batch.getDataSize() >= Storage.PAGE_BYTES) {
          writeBatch();
        }
      }
      records.status();
    }
    writeBatch();
    unflushed.add(own);
    change(List.of(Family.of(name, own)), List.of());
    sharedBytes.remove(period);
    deleteIn(shared, range);
  }

  void delete(Range range) throws RocksDBException {
    List<Family> whole = new ArrayList<>();
    for (Family family : map().overlapping(range)) {
      if (range.contains(family.range())) {
        whole.add(family);
        unflushed.remove(family.handle());
      } else {
        deleteIn(family.handle(), range);
      }
    }
    if (!whole.isEmpty()) {
      change(List.of(), whole);
      expired.addAll(whole);
    }
    sharedBytes.subMap(range.from(), range.to()).clear();
    if (!deleteFewShared(range)) {
      deleteIn(map().shared, range);
    }
  }

  /**
   * Deletes a range's records one by one, and returns false if they are too many. Each deletion of
   * a range slows reads and soon forces a flush, and there may be one for each of many small
   * topics.
   */
  private boolean deleteFewShared(Range range) throws RocksDBException {
    List<byte[]> keys = new ArrayList<>();
    if (!Database.forFewKeys(rocks, range, key -> keys.add(key) && keys.size() <= FEW_RECORDS)) {
      return false;
    }
    for (byte[] key : keys) {
      batch.delete(map().shared, key);
      unflushed.add(map().shared);
    }
    writeBatch();
    return true;
  }

  private void deleteIn(ColumnFamilyHandle family, Range range) throws RocksDBException {
    rocks.deleteRange(family, unlogged, range.from(), range.to());
    unflushed.add(family);
  }

  /** Brings the files up to date with all that has been written, and with all that has expired. */
  void flush() throws RocksDBException {
    dropExpired();
    try (FlushOptions flushing = new FlushOptions()) {
      // The first round only starts them, so that they run side by side.
      for (boolean waits : List.of(false, true)) {
        rocks.flush(flushing.setWaitForFlush(waits), List.copyOf(unflushed));
      }
    }
    unflushed.clear();
  }

  private void dropExpired() throws RocksDBException {
    if (!expired.isEmpty()) {
      expired.forEach(family -> names.remove(family.name()));
      rocks.dropColumnFamilies(expired.stream().map(Family::handle).toList());
      expired.clear();
    }
    // A family that has been dropped can be read until its handle is closed.
    List<Family> unused = new ArrayList<>();
    synchronized (uses) {
      while (uses.size() > 1 && uses.getFirst().readers == 0) {
        unused.addAll(uses.removeFirst().ended);
      }
    }
    unused.forEach(family -> rocks.destroyColumnFamilyHandle(family.handle()));
  }

  long bytesIn(Range range) {
    try (Pin held = hold()) {
      return bytesIn(held.map.shared, range)
          + held.map.overlapping(range).stream()
              .mapToLong(family -> bytesIn(family.handle(), range))
              .sum();
    }
  }

  private long bytesIn(ColumnFamilyHandle family, Range range) {
    try (Slice from = new Slice(range.from());
        Slice to = new Slice(range.to())) {
      return rocks
          .getApproximateSizes(
              family,
              List.of(new org.rocksdb.Range(from, to)),
              SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  @Override
  public void close() {
    batch.close();
    unlogged.close();
  }
}
