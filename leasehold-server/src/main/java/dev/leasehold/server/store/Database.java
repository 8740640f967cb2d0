package dev.leasehold.server.store;

import dev.leasehold.server.store.Storage.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** An open RocksDB database, with no write-ahead log of its own. Every failure is thrown. */
final class Database implements AutoCloseable {
  private static final long MEGABYTE = 1 << 20;

  private static final long PACE_MICROS = 5000;
  private static final int MOST_SKIPPED = 1024;
  private static final int FILES_BEFORE_COMPACTION = 8;

  /** A read after a range's deletion takes time for all those in memory, squared if they nest. */
  private static final int RANGES_BEFORE_FLUSH = 1000;

  /** New files are merged with each other, and with the oldest only once they are as large. */
  private static final int MOST_NEW_PERCENT = 100;

  private static final int LIKE_SIZE_PERCENT = 20;

  private final Path folder;
  private final ArrayDeque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final WriteOptions unlogged = own(new WriteOptions().setDisableWAL(true));
  private final FlushOptions waiting = own(new FlushOptions().setWaitForFlush(true));
  private final RateLimiter limiter =
      own(new RateLimiter(Backlog.LEAST_DISK_BYTES_PER_SECOND, PACE_MICROS));
  private final CompletableFuture<UncheckedIOException> failedCompaction =
      new CompletableFuture<>();
  private final RocksDB rocks;

  /**
   * Opens a database that is given about {@code bufferBytes} between flushes.
   *
   * @param onFailure told, on RocksDB's thread, if a compaction fails. No flush succeeds after that
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task is itself the report of a failure.
  Database(Path folder, boolean create, long bufferBytes, Consumer<Throwable> onFailure)
      throws IOException {
    this.folder = folder;
    // A row that is read is seldom read again soon, and caching its block costs a third more.
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig().setFilterPolicy(own(new BloomFilter(10))).setNoBlockCache(true);
    Options options =
        own(new Options())
            .setCreateIfMissing(create)
            .setListeners(List.of(own(new CompactionWatch())))
            .setTableFormatConfig(tables)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(2 * bufferBytes)
            .setMemtableMaxRangeDeletions(RANGES_BEFORE_FLUSH)
            .setLevel0FileNumCompactionTrigger(FILES_BEFORE_COMPACTION)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompactionOptionsUniversal(
                own(new CompactionOptionsUniversal())
                    .setMaxSizeAmplificationPercent(MOST_NEW_PERCENT)
                    .setSizeRatio(LIKE_SIZE_PERCENT))
            .setRateLimiter(limiter)
            // One flush and two compactions, so that new files are merged during a merge of all.
            .setMaxBackgroundJobs(3)
            .setBytesPerSync(MEGABYTE)
            .setAvoidFlushDuringShutdown(true)
            .setMaxLogFileSize(4 * MEGABYTE)
            .setKeepLogFileNum(2);
    try {
      this.rocks = own(RocksDB.open(options, folder.toString()));
    } catch (RocksDBException e) {
      close();
      throw failure(e).getCause();
    }
    failedCompaction.thenAccept(
        failure -> {
          onFailure.accept(failure);
          // This wakes a flush that waits for the number of files to fall.
          rocks.cancelAllBackgroundWork(false);
        });
  }

  /** Whether RocksDB never changes this file, so that a hard link is as good as a copy. */
  static boolean isImmutable(Path file) {
    return file.toString().endsWith(".sst");
  }

  byte @Nullable [] get(byte[] key) {
    try {
      return rocks.get(key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  List<Entry> get(List<byte[]> keys, Snapshot pinned) {
    try (ReadOptions options = new ReadOptions().setSnapshot(pinned)) {
      return Entry.found(
          keys,
          key -> {
            try {
              return rocks.get(options, key);
            } catch (RocksDBException e) {
              throw failure(e);
            }
          });
    }
  }

  /** Writes records, of which an empty one is a deletion, and then deletes ranges. */
  void write(Iterator<Entry> entries, List<Range> expired) {
    try (WriteBatch batch = new WriteBatch()) {
      while (entries.hasNext()) {
        for (Entry entry : Entry.page(() -> entries.hasNext() ? entries.next() : null)) {
          if (entry.value().length == 0) {
            batch.delete(entry.key());
          } else {
            batch.put(entry.key(), entry.value());
          }
        }
        rocks.write(unlogged, batch);
        batch.clear();
      }
      for (Range range : expired) {
        rocks.deleteRange(unlogged, range.from, range.to);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Sets how fast flushes and compactions may write, together. Any thread may call it. */
  void limit(long bytesPerSecond) {
    limiter.setBytesPerSecond(bytesPerSecond);
  }

  void flush() {
    try {
      rocks.flush(waiting);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  List<Entry> scan(Range range, @Nullable Snapshot pinned) {
    return scan(range, pinned, Entry::page);
  }

  /** Gives the reader a source of the range's records, which ends with null. */
  <T> T scan(
      Range range, @Nullable Snapshot pinned, Function<Supplier<@Nullable Entry>, T> reader) {
    try (Slice end = new Slice(range.to);
        ReadOptions options =
            new ReadOptions().setFillCache(false).setIterateUpperBound(end).setSnapshot(pinned);
        RocksIterator records = rocks.newIterator(options)) {
      Storage.Cursor cursor = new RocksCursor(records);
      cursor.seek(range.from);
      return reader.apply(() -> take(cursor));
    }
  }

  /**
   * Passes on a range's keys, until the answer is false or too many deleted ones lie in the way.
   * Returns whether it came to the end.
   */
  boolean forFewKeys(Range range, Predicate<byte[]> goOn) {
    try (Slice end = new Slice(range.to);
        ReadOptions options =
            new ReadOptions()
                .setFillCache(false)
                .setIterateUpperBound(end)
                .setMaxSkippableInternalKeys(MOST_SKIPPED);
        RocksIterator records = rocks.newIterator(options)) {
      for (records.seek(range.from); records.isValid(); records.next()) {
        if (!goOn.test(records.key())) {
          return false;
        }
      }
      records.status();
      return true;
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return false;
      }
      throw failure(e);
    }
  }

  private static @Nullable Entry take(Storage.Cursor cursor) {
    byte[] key = cursor.key();
    if (key == null) {
      return null;
    }
    Entry entry = new Entry(key, cursor.value());
    cursor.next();
    return entry;
  }

  <T> T read(@Nullable Snapshot pinned, Function<Storage.Cursor, T> reader) {
    try (ReadOptions options = new ReadOptions().setFillCache(false).setSnapshot(pinned);
        RocksIterator records = rocks.newIterator(options)) {
      return reader.apply(new RocksCursor(records));
    }
  }

  long bytesIn(Range range) {
    try (Slice from = new Slice(range.from);
        Slice to = new Slice(range.to)) {
      return rocks
          .getApproximateSizes(
              List.of(new org.rocksdb.Range(from, to)), SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  Snapshot pin() {
    return rocks.getSnapshot();
  }

  void unpin(Snapshot pinned) {
    rocks.releaseSnapshot(pinned);
  }

  /** Makes a new folder that holds the database, mostly as hard links, and returns it. */
  Path checkpoint(Path target) {
    try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
      checkpoint.createCheckpoint(target.toString());
      return target;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    while (!owned.isEmpty()) {
      owned.pop().close();
    }
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  private UncheckedIOException failure(RocksDBException e) {
    return failedCompaction.getNow(
        new UncheckedIOException(
            new IOException(
                "The store's database in " + folder + " failed: " + e.getMessage(), e)));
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
      Status status = job.status();
      if (status.getCode() != Status.Code.Ok) {
        failedCompaction.complete(failure(new RocksDBException(status)));
      }
    }
  }

  private final class RocksCursor implements Storage.Cursor {
    private final RocksIterator records;

    RocksCursor(RocksIterator records) {
      this.records = records;
    }

    @Override
    public void seek(byte[] key) {
      records.seek(key);
    }

    @Override
    public byte @Nullable [] key() {
      if (records.isValid()) {
        return records.key();
      }
      try {
        // An iterator that fails looks like one that has ended.
        records.status();
        return null;
      } catch (RocksDBException e) {
        throw failure(e);
      }
    }

    @Override
    public byte[] value() {
      return records.value();
    }

    @Override
    public void next() {
      records.next();
    }
  }

  /** The keys from one up to, and not including, another. */
  record Range(byte[] from, byte[] to) {}
}
