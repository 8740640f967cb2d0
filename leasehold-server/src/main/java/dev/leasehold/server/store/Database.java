package dev.leasehold.server.store;

import dev.leasehold.server.replication.log.DamagedDiskException;
import dev.leasehold.server.store.Families.Pin;
import dev.leasehold.server.store.Storage.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.Holder;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * An open RocksDB database, with no write-ahead log of its own. It is one sorted map, though its
 * {@link Families} keep what expires apart from what lasts. Every failure is thrown.
 */
final class Database implements AutoCloseable {
  /** The memory that a shard's database may use outside the heap. */
  static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 2;

  private static final int MOST_SKIPPED = 1024;

  /** A period is busy once it has had this share of a write buffer. */
  private static final int BUSY_PERIODS_IN_BUFFER = 64;

  private static final String SHARED = "default";

  final FullMerges merges;

  private final Path folder;
  private final CompletableFuture<UncheckedIOException> failedCompaction =
      new CompletableFuture<>();

  /** The names of the column families that have not been dropped. */
  private final Set<String> names = ConcurrentHashMap.newKeySet();

  private final DatabaseOptions options;
  private final RocksDB rocks;
  private final Families families;

  /**
   * Opens a database that is given about {@code bufferBytes} between flushes.
   *
   * @param onFailure told, on another thread, if a compaction fails. No flush succeeds after that
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task is itself the report of a failure.
  Database(
      Path folder,
      boolean create,
      long bufferBytes,
      long cacheBytes,
      SlowDeleter deleter,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.folder = folder;
    this.options = new DatabaseOptions(create, bufferBytes, cacheBytes, new CompactionWatch());
    List<Family> opened = new ArrayList<>();
    try {
      this.rocks = open(opened);
    } catch (RocksDBException e) {
      options.close();
      throw failure(e).getCause();
    }
    this.families =
        new Families(
            rocks,
            options,
            new FamilyMap(rocks.getDefaultColumnFamily(), opened),
            names,
            bufferBytes / BUSY_PERIODS_IN_BUFFER);
    this.merges =
        new FullMerges(
            rocks,
            families,
            names,
            new ReplacedFiles(deleter),
            e -> failedCompaction.complete(failure(e)));
    failedCompaction.thenAccept(
        failure -> {
          onFailure.accept(failure);
          // This wakes a flush that waits for the number of files to fall.
          rocks.cancelAllBackgroundWork(false);
        });
  }

  private RocksDB open(List<Family> opened) throws RocksDBException {
    List<String> periods;
    try (Options listing = new Options()) {
      // The list is empty if it cannot be read. Opening then fails, since it needs all families.
      periods =
          RocksDB.listColumnFamilies(listing, folder.toString()).stream()
              .map(name -> new String(name, StandardCharsets.UTF_8))
              .filter(name -> !name.equals(SHARED))
              .toList();
    }
    names.add(SHARED);
    names.addAll(periods);
    List<ColumnFamilyDescriptor> all = new ArrayList<>();
    for (String name : periods) {
      all.add(
          new ColumnFamilyDescriptor(
              name.getBytes(StandardCharsets.UTF_8), options.of(Family.periodIn(name))));
    }
    all.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.shared));
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    RocksDB database =
        OpenDatabases.open(() -> RocksDB.open(options.whole, folder.toString(), all, handles));
    for (int i = 0; i < periods.size(); i++) {
      opened.add(Family.of(periods.get(i), handles.get(i)));
    }
    return database;
  }

  /** Whether RocksDB never changes this file, so that a hard link is as good as a copy. */
  static boolean isImmutable(Path file) {
    return file.toString().endsWith(".sst");
  }

  byte @Nullable [] get(byte[] key) {
    if (Kinds.periodOf(key) != null) {
      try (Pin now = pin()) {
        return get(List.of(key), now).stream().map(Entry::value).findAny().orElse(null);
      }
    }
    try {
      return rocks.get(key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Returns a record if RocksDB has it in memory. Null does not mean that there is none. */
  byte @Nullable [] cached(byte[] key) {
    try (Pin held = families.hold()) {
      Holder<byte[]> value = new Holder<>();
      return rocks.keyMayExist(held.map.handleOf(key), key, value) ? value.getValue() : null;
    }
  }

  List<Entry> get(List<byte[]> keys, Pin pinned) {
    return withRecords(pinned, records -> Entry.found(keys, records));
  }

  /**
   * Lets the reader get one record after another. RocksDB's {@code multiGetAsList} hides failures.
   */
  <T> T withRecords(Pin pinned, Function<Function<byte[], byte @Nullable []>, T> reader) {
    try (ReadOptions reading = new ReadOptions().setSnapshot(pinned.snapshot)) {
      return reader.apply(
          key -> {
            try {
              return rocks.get(pinned.map.handleOf(key), reading, key);
            } catch (RocksDBException e) {
              throw failure(e);
            }
          });
    }
  }

  /** Whether its memory shows that it has none of these records. It does no I/O. */
  boolean surelyLacks(List<byte[]> keys) {
    try (Pin now = pin();
        ReadOptions reading =
            new ReadOptions().setSnapshot(now.snapshot).setReadTier(ReadTier.BLOCK_CACHE_TIER)) {
      for (byte[] key : keys) {
        if (rocks.get(now.map.handleOf(key), reading, key) != null) {
          return false;
        }
      }
      return true;
    } catch (RocksDBException e) {
      if (isIncomplete(e)) {
        return false;
      }
      throw failure(e);
    }
  }

  private static boolean isIncomplete(RocksDBException e) {
    return hasCode(e, Status.Code.Incomplete);
  }

  private static boolean hasCode(Exception e, Status.Code code) {
    return e instanceof RocksDBException failure
        && failure.getStatus() != null
        && failure.getStatus().getCode() == code;
  }

  /** Writes records, of which an empty one is a deletion, and then deletes ranges. */
  void write(Iterator<Entry> entries, List<Range> expired) {
    try {
      while (entries.hasNext()) {
        families.write(Entry.page(() -> entries.hasNext() ? entries.next() : null));
      }
      for (Range range : expired) {
        families.delete(range);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Sets how fast flushes and compactions may write, together. Any thread may call it. */
  void limit(long bytesPerSecond) {
    options.limiter.setBytesPerSecond(bytesPerSecond);
  }

  void flush() {
    try {
      families.flush();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Reads a page of a long pass through the records, which leaves the cache alone. */
  List<Entry> scan(Range range, @Nullable Pin pinned) {
    return read(range, pinned, false, cursor -> Entry.page(cursor.from(range.from)));
  }

  /** Gives the reader a source of the range's records, which ends with null. */
  <T> T scan(Range range, @Nullable Pin pinned, Function<Supplier<@Nullable Entry>, T> reader) {
    return read(range, pinned, true, cursor -> reader.apply(cursor.from(range.from)));
  }

  <T> T read(@Nullable Pin pinned, Function<Storage.Cursor, T> reader) {
    return read(Range.ALL, pinned, true, reader::apply);
  }

  private <T> T read(
      Range range, @Nullable Pin pinned, boolean fillsCache, Function<FamilyCursor, T> reader) {
    if (pinned == null) {
      try (Pin now = pin()) {
        return read(range, now, fillsCache, reader);
      }
    }
    try (FamilyCursor cursor =
        new FamilyCursor(rocks, pinned, range.to, fillsCache, this::failure)) {
      return reader.apply(cursor);
    }
  }

  /**
   * Passes on the keys of a range that is in no period, until the answer is false or too many
   * deleted ones lie in the way. Returns whether it came to the end.
   */
  boolean forFewKeys(Range range, Predicate<byte[]> goOn) {
    try {
      return forFewKeys(rocks, range, goOn);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** The same for the part of any range that is in the shared family. */
  static boolean forFewKeys(RocksDB rocks, Range range, Predicate<byte[]> goOn)
      throws RocksDBException {
    try (Slice end = new Slice(range.to);
        ReadOptions reading =
            new ReadOptions().setIterateUpperBound(end).setMaxSkippableInternalKeys(MOST_SKIPPED);
        RocksIterator records = rocks.newIterator(reading)) {
      for (records.seek(range.from); records.isValid(); records.next()) {
        if (!goOn.test(records.key())) {
          return false;
        }
      }
      records.status();
      return true;
    } catch (RocksDBException e) {
      if (isIncomplete(e)) {
        return false;
      }
      throw e;
    }
  }

  Storage.Frozen frozen(Pin pinned) {
    return new Storage.Frozen() {
      @Override
      public List<Entry> scan(byte[] from, byte[] to) {
        return Database.this.scan(new Range(from, to), pinned);
      }

      @Override
      public List<Entry> get(List<byte[]> keys) {
        return Database.this.get(keys, pinned);
      }

      @Override
      public <T> T pass(byte[] to, Function<Storage.Cursor, T> reader) {
        return read(new Range(new byte[0], to), pinned, false, reader::apply);
      }

      @Override
      public List<byte[]> borders() {
        return rocks.getLiveFilesMetaData().stream()
            .map(SstFileMetaData::smallestKey)
            .sorted(Arrays::compareUnsigned)
            .toList();
      }
    };
  }

  long bytesIn(Range range) {
    return families.bytesIn(range);
  }

  /** Returns the prefixes of the periods whose own files are larger than this. */
  List<byte[]> periodsOver(long bytes) {
    try (Pin held = families.hold()) {
      List<byte[]> large = new ArrayList<>();
      for (Family family : held.map.all()) {
        if (rocks.getLongProperty(family.handle(), "rocksdb.live-sst-files-size") > bytes) {
          large.add(family.range().from());
        }
      }
      return large;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Returns how much of its cache is in use. */
  long cachedBytes() {
    return options.cache.getUsage();
  }

  Pin pin() {
    return families.pin();
  }

  void unpin(Pin pinned) {
    pinned.close();
  }

  /** Makes a new folder that holds the database, mostly as hard links, and returns it. */
  Path checkpoint(Path target) {
    merges.wantsSnapshot = false;
    flush();
    try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
      checkpoint.createCheckpoint(target.toString());
      return target;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    if (rocks.isOwningHandle()) {
      merges.close();
      families.close();
      OpenDatabases.close(rocks);
      options.close();
    }
  }

  private UncheckedIOException failure(Exception e) {
    boolean damaged = hasCode(e, Status.Code.Corruption);
    String found =
        "The store's database in %s %s: %s"
            .formatted(folder, damaged ? "is damaged" : "failed", e.getMessage());
    return failedCompaction.getNow(
        new UncheckedIOException(
            damaged ? new DamagedDiskException(found, e) : new IOException(found, e)));
  }

  /**
   * RocksDB fails no call when a compaction finds the disk full. It puts compactions off, and lets
   * a later flush wait for them without end.
   */
  private final class CompactionWatch extends AbstractEventListener {
    CompactionWatch() {
      super(EnabledEventCallback.ON_COMPACTION_COMPLETED);
    }

    @Override
    public void onCompactionCompleted(RocksDB database, CompactionJobInfo job) {
      // The compaction of a family that has been dropped is cut short, which is no failure.
      if (names.contains(new String(job.columnFamilyName(), StandardCharsets.UTF_8))) {
        Status status = job.status();
        if (status.getCode() != Status.Code.Ok) {
          failedCompaction.complete(failure(new RocksDBException(status)));
        }
      }
    }
  }

  /** The keys from one up to, and not including, another. */
  record Range(byte[] from, byte[] to) {
    static final Range ALL = new Range(new byte[0], new byte[] {-1, -1});

    /** Returns the keys that have a prefix, of which some byte must be below the highest. */
    static Range startingWith(byte[] prefix) {
      int last = prefix.length - 1;
      while (prefix[last] == -1) {
        last--;
      }
      byte[] end = Arrays.copyOf(prefix, last + 1);
      end[last]++;
      return new Range(prefix, end);
    }

    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
    }

    boolean contains(Range other) {
      return contains(other.from) && Arrays.compareUnsigned(other.to, to) <= 0;
    }

    boolean overlaps(Range other) {
      return contains(other.from) || other.contains(from);
    }
  }
}
