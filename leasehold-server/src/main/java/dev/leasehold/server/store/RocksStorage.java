package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Storage in RocksDB, behind a large write buffer. The role's thread writes only to the buffer,
 * where a row that is written again replaces itself. A full buffer is frozen, and one worker thread
 * moves it to the database and to the {@link ResidentRows}. That thread also takes checkpoints and
 * views, in the order in which they were asked for, so each holds exactly what had been written by
 * then. Asking never waits for the worker. Only a write does, if the {@link Backlog} is full
 * despite its rate.
 */
public final class RocksStorage implements Storage {
  private static final byte[] DELETED = {};

  /**
   * On a disk that has room for a table's whole time, no period of the usual length is as large.
   */
  private static final int LARGE_PERIODS_ON_DISK = 10;

  private static final long LEAST_LARGE_PERIOD_BYTES = 512 << 20;

  private static final int LEAST_RANGES_IN_TASK = 10_000;
  private static final int MOST_TASKS_OF_RANGES = 64;

  private final Path folder;
  private final long bufferBytes;
  private final long largePeriodBytes;
  private final ResidentRows resident;

  /** Only the worker uses them. */
  private final KeyGaps gaps = new KeyGaps();

  private final SlowDeleter deleter;
  private final Backlog backlog;
  private final CompletableFuture<?> failure = new CompletableFuture<>();
  private final DiskThreads threads = new DiskThreads();
  private final Prefetcher prefetcher = new Prefetcher(threads);
  private final Probes probes = new Probes(threads);
  private final ExecutorService worker = threads.newPool(1, "leasehold-store-writer");
  private final ExecutorService copiers = threads.newPool(View.READERS, "leasehold-store-copy");

  /** The buffers that may not be in the database yet, newest first. */
  private final List<RecordTable> frozen = new CopyOnWriteArrayList<>();

  /** For each of those, oldest first: completes when its memory is free. */
  private final Queue<CompletableFuture<?>> freed = new ArrayDeque<>();

  /** Each drain follows the one before, so after a failure none runs and all fail. */
  private CompletableFuture<?> lastDrain = CompletableFuture.completedFuture(null);

  private RecordTable buffer = new RecordTable(ThreadLocalRandom.current().nextLong(), 0);
  private final List<SortedReads> indexes =
      Stream.of(Index.values()).map(index -> new SortedReads(index, buffer, threads)).toList();
  private final GroupReads groups = new GroupReads(buffer, threads);
  private final List<Database.Range> expired = new ArrayList<>();
  private volatile Database database;
  private long checkpoints;
  private volatile List<byte[]> largePeriods = List.of();

  /** How much of the buffer the backlog has been told of. */
  private long countedBytes;

  /**
   * Starts empty, and deletes what the folder held. It must be on the file system of the snapshots,
   * which share files with it.
   */
  public RocksStorage(Path folder) throws IOException {
    this(folder, ShardRole.TABLE_BYTES, ShardRole.ROWS_BYTES);
  }

  RocksStorage(Path folder, long bufferBytes, long rowsBytes) throws IOException {
    this.folder = folder;
    this.bufferBytes = bufferBytes;
    this.backlog = new Backlog(bufferBytes, Clock.SYSTEM::nanos);
    this.resident = new ResidentRows(ThreadLocalRandom.current().nextLong(), rowsBytes);
    Folders.delete(folder);
    NativeLibrary.load(Files.createDirectories(folder));
    this.largePeriodBytes =
        Math.max(LEAST_LARGE_PERIOD_BYTES, folder.toFile().getTotalSpace() / LARGE_PERIODS_ON_DISK);
    this.deleter = new SlowDeleter(folder.resolve("links"));
    try {
      this.database = open(true);
    } catch (IOException e) {
      deleter.close();
      throw e;
    }
  }

  private Database open(boolean create) throws IOException {
    return new Database(
        Files.createDirectories(databaseFolder()),
        create,
        bufferBytes,
        Database.CACHE_BYTES,
        deleter,
        failure::completeExceptionally);
  }

  private Path databaseFolder() {
    return folder.resolve("database");
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = inMemory(key);
    if (value == null) {
      value = prefetcher.get(key);
      value = value == null ? database.get(key) : value;
      if (value != null && value.length > 0) {
        resident.put(key, value);
      }
    }
    return value == null || value.length == 0 ? null : value;
  }

  @Override
  public byte @Nullable [] atHand(byte[] key) {
    byte[] value = inMemory(key);
    return value == null ? database.cached(key) : value;
  }

  @Override
  public void keep(Entry record) {
    resident.put(record.key(), record.value());
  }

  @Override
  public int touch(List<byte[]> keys) {
    return buffer.touch(keys);
  }

  @Override
  public boolean areInMemory(List<byte[]> keys) {
    return keys.stream().allMatch(key -> inMemory(key) != null);
  }

  @Override
  public void prefetch(List<byte[]> keys, Executor role, Runnable task) {
    prefetcher.fetch(
        database, keys.stream().filter(key -> inMemory(key) == null).toList(), role, task);
  }

  private byte @Nullable [] inMemory(byte[] key) {
    byte[] value = buffer.get(key);
    for (Iterator<RecordTable> older = frozen.iterator(); value == null && older.hasNext(); ) {
      value = older.next().get(key);
    }
    // These come last, since a write reaches them only as its buffer is drained.
    return value == null ? resident.get(key) : value;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    Index index = Kinds.indexOf(key);
    byte[] group = index == null ? Kinds.groupOf(key) : null;
    if (index != null) {
      indexes.get(index.ordinal()).put(key, value);
    } else if (group != null) {
      groups.put(group, key, value);
    } else if (Kinds.isLookedUp(key)) {
      // Nearly every receipt is new, so there is no room of an older one to use.
      buffer.putAnew(key, value);
    } else {
      buffer.put(key, value);
    }
    if (buffer.bytes() != countedBytes) {
      count();
      database.limit(backlog.diskBytesPerSecond());
      if (countedBytes >= bufferBytes) {
        freeze(true);
      }
      while (backlog.isFull() && !freed.isEmpty()) {
        freed.remove().join();
      }
    }
  }

  private void count() {
    backlog.add(buffer.bytes() - countedBytes);
    countedBytes = buffer.bytes();
  }

  @Override
  public void delete(byte[] key) {
    put(key, DELETED);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    deleteRanges(List.of(new Database.Range(from, to)));
  }

  @Override
  public void deleteRanges(List<Database.Range> ranges) {
    if (ranges.isEmpty()) {
      return;
    }
    prefetcher.outdateAll();
    // The worker takes each share as a task of its own, so that none passes for a hung disk.
    int share = Math.max(LEAST_RANGES_IN_TASK, ranges.size() / MOST_TASKS_OF_RANGES + 1);
    for (int from = 0; from < ranges.size(); from += share) {
      expired.addAll(ranges.subList(from, Math.min(ranges.size(), from + share)));
      freeze(false);
    }
  }

  @Override
  public void expire(byte[] from, byte[] to) {
    expired.removeIf(range -> Arrays.equals(range.from(), from));
    expired.add(new Database.Range(from, to));
  }

  @Override
  public boolean congested() {
    return backlog.isNearlyFull();
  }

  @Override
  public boolean isStalled() {
    return backlog.isStalled() || threads.isAnyHung();
  }

  @Override
  public CompletableFuture<?> failure() {
    return failure;
  }

  @Override
  public boolean wantsSnapshot() {
    return database.merges.wantsSnapshot;
  }

  @Override
  public long bytesPerSecond() {
    return backlog.writeBytesPerSecond();
  }

  /** Hands the buffer to the worker. Unless it is to flush, RocksDB keeps the records in memory. */
  private void freeze(boolean flush) {
    if (lastDrain.isDone()) {
      lastDrain.join();
    }
    freed.removeIf(CompletableFuture::isDone);
    buffer.settle();
    prefetcher.outdate(buffer);
    RecordTable full = buffer;
    List<Database.Range> ranges = List.copyOf(expired);
    count();
    frozen.add(0, full);
    Runnable forgetSorted = replaceBuffer();
    countedBytes = 0;
    expired.clear();
    freed.add(
        drain(
            full.bytes(),
            () -> {
              database.write(full.entries().peek(this::written).iterator(), ranges);
              forgetSorted.run();
              return frozen.remove(full);
            }));
    if (flush) {
      lastDrain =
          drain(
              0,
              () -> {
                database.flush();
                largePeriods = database.periodsOver(largePeriodBytes);
                deleter.watch(databaseFolder());
                return true;
              });
    }
  }

  /** Hears, on the worker, of a record that goes to the database. */
  private void written(Entry record) {
    keep(record);
    gaps.wrote(record.key(), record.value());
  }

  /** Starts an empty buffer, and returns the task that takes the last one out of the indexes. */
  private Runnable replaceBuffer() {
    buffer = buffer.successor();
    List<Runnable> tasks = new ArrayList<>(List.of(groups.follow(buffer)));
    indexes.forEach(index -> tasks.add(index.follow(buffer)));
    return () -> tasks.forEach(Runnable::run);
  }

  /** Gives the worker its next task, which frees so many bytes of buffers. */
  private <T> CompletableFuture<T> drain(long freedBytes, Supplier<T> task) {
    CompletableFuture<T> result =
        lastDrain.thenApplyAsync(
            unused -> {
              backlog.began(freedBytes);
              try {
                database.limit(backlog.diskBytesPerSecond());
                return task.get();
              } catch (RuntimeException | Error e) {
                // A leader whose buffers are full turns writes away, so no later write would tell.
                failure.completeExceptionally(e);
                throw e;
              } finally {
                backlog.ended();
                database.limit(backlog.diskBytesPerSecond());
              }
            },
            worker);
    lastDrain = result;
    return result;
  }

  /** Runs work on the database when it holds all that has been written, and nothing later. */
  private <T> CompletableFuture<T> whenDrained(boolean flush, Supplier<T> work) {
    freeze(flush);
    return drain(0, work);
  }

  @Override
  public CompletableFuture<List<Entry>> scan(byte[] from, byte[] to) {
    return CompletableFuture.supplyAsync(
        () -> database.scan(new Database.Range(from, to), null), worker);
  }

  @Override
  public <T> CompletableFuture<T> read(Function<Cursor, T> reader) {
    return whenDrained(false, () -> database.read(null, reader));
  }

  @Override
  public <T> CompletableFuture<T> readRows(Function<RowCursor, T> reader) {
    return read(
        cursor -> new RowCursor(cursor, database::get, gaps, Clock.SYSTEM::nanos).run(reader));
  }

  @Override
  public <T> CompletableFuture<T> readFew(List<byte[]> wanted, Function<Cursor, T> reader) {
    return groups.read(database, wanted, reader);
  }

  @Override
  public <T> CompletableFuture<T> readSorted(Index index, Function<Sorted, T> reader) {
    return indexes.get(index.ordinal()).read(database, reader);
  }

  @Override
  public @Nullable List<byte[]> fewKeys(byte[] group, int most) {
    Index index = Objects.requireNonNull(Kinds.indexOf(group));
    Set<byte[]> found = indexes.get(index.ordinal()).fewKeys(database, group, most);
    return found == null ? null : found.stream().filter(key -> get(key) != null).toList();
  }

  @Override
  public CompletableFuture<BitSet> whichMayExist(List<byte[]> keys) {
    return probes.whichMayExist(keys, buffer, List.copyOf(frozen), database);
  }

  @Override
  public long bytesIn(byte[] from, byte[] to) {
    return database.bytesIn(new Database.Range(from, to));
  }

  @Override
  public List<byte[]> largePeriods() {
    return largePeriods;
  }

  @Override
  public View view() {
    return view(true);
  }

  @Override
  public View briefView() {
    return view(false);
  }

  private View view(boolean flush) {
    CompletableFuture<Families.Pin> pinned = whenDrained(flush, () -> database.pin());
    return new View() {
      /** Completes when all readers so far have returned. */
      private CompletableFuture<?> lastUse = pinned;

      @Override
      public <T> CompletableFuture<T> read(Function<Frozen, T> reader) {
        CompletableFuture<T> read =
            pinned.thenApplyAsync(pin -> reader.apply(database.frozen(pin)), copiers);
        lastUse = CompletableFuture.allOf(lastUse, read);
        return read;
      }

      @Override
      public void close() {
        lastDrain =
            lastDrain.runAfterBothAsync(lastUse, () -> database.unpin(pinned.join()), worker);
      }
    };
  }

  @Override
  public Role.Snapshot snapshot() {
    Path checkpoint = folder.resolve("checkpoint-" + checkpoints++);
    CompletableFuture<Path> taken = whenDrained(true, () -> database.checkpoint(checkpoint));
    return directory -> {
      try {
        Folders.move(taken.join(), directory);
        CheckpointSeal.write(directory);
      } catch (CompletionException e) {
        throw explained("The store could not take a checkpoint in " + folder, e);
      }
    };
  }

  @Override
  public void restore(Path directory) throws IOException {
    CheckpointSeal.check(directory);
    prefetcher.leaveDatabase();
    groups.leaveDatabase();
    indexes.forEach(SortedReads::leaveDatabase);
    probes.leaveDatabase();
    lastDrain.join();
    resident.clear();
    replaceBuffer().run();
    count();
    expired.clear();
    // On the worker, since a scan may still be using the old database.
    CompletableFuture<?> replaced = CompletableFuture.runAsync(() -> replace(directory), worker);
    try {
      replaced.join();
    } catch (CompletionException e) {
      throw explained("The store could not open the snapshot " + directory, e);
    }
  }

  /** Only the outermost message is printed, and the remedy depends on the cause. */
  private static IOException explained(String what, CompletionException failure) {
    Throwable cause =
        failure.getCause() instanceof UncheckedIOException io ? io.getCause() : failure.getCause();
    return cause instanceof DamagedDiskException damage
        ? new DamagedDiskException(what + ". " + damage.found, damage)
        : new IOException(what + ": " + cause, cause);
  }

  private void replace(Path snapshot) {
    try {
      gaps.clear();
      database.close();
      Folders.delete(databaseFolder());
      Folders.share(snapshot, Files.createDirectory(databaseFolder()), Database::isImmutable);
      database = open(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (!worker.isShutdown()) {
      prefetcher.close();
      groups.close();
      indexes.forEach(SortedReads::close);
      probes.close();
      lastDrain
          .handleAsync((result, failure) -> database, worker)
          .thenAccept(Database::close)
          .join();
      worker.shutdown();
      copiers.shutdown();
      deleter.close();
    }
  }
}
