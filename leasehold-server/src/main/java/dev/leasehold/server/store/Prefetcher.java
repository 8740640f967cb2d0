package dev.leasehold.server.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** Reads records of the database ahead of the role's thread, side by side. */
final class Prefetcher implements AutoCloseable {
  /** A disk answers so many reads at once in about the time of one. */
  static final int THREADS = 32;

  /** A batch ends here. Copying a large value costs the role's thread as much as reading it. */
  private static final int MOST_BYTES = 512 << 10;

  private static final byte[] ABSENT = {};

  private final ExecutorService readers;

  /** Keeps the database open under a reader. */
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  private final Set<Fetch> open = Collections.newSetFromMap(new IdentityHashMap<>());
  private volatile long generation;
  private Map<ByteBuffer, byte[]> ready = Map.of();

  /**
   * A batch whose task has not ended.
   *
   * @param written those of its keys that have been written since it was asked for
   */
  private record Fetch(List<byte[]> keys, List<byte[]> written) {
    void forgetWritten(Map<ByteBuffer, byte[]> records) {
      written.forEach(key -> records.remove(ByteBuffer.wrap(key)));
    }
  }

  Prefetcher(DiskThreads threads) {
    readers = threads.newPool(THREADS, "leasehold-rows");
  }

  /** Hears that a buffer goes to the database, after which it no longer hides what was read. */
  void outdate(RecordTable buffer) {
    for (Fetch fetch : open) {
      fetch.keys.stream().filter(key -> buffer.get(key) != null).forEach(fetch.written::add);
      if (!ready.isEmpty()) {
        fetch.forgetWritten(ready);
      }
    }
  }

  /** Hears that any record may be about to change. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the role's thread writes it.
  void outdateAll() {
    generation++;
    ready = Map.of();
  }

  /** As {@link #outdateAll}, and returns once no reader will touch the database again. */
  void leaveDatabase() {
    inUse.writeLock().lock();
    try {
      outdateAll();
    } finally {
      inUse.writeLock().unlock();
    }
  }

  /** Returns a record that was read for the task now running: empty if absent, null if not read. */
  byte @Nullable [] get(byte[] key) {
    return ready.isEmpty() ? null : ready.get(ByteBuffer.wrap(key));
  }

  /** Reads records that no buffer holds, and then runs a task on the role's thread. */
  void fetch(Database database, List<byte[]> keys, Executor role, Runnable task) {
    long asked = generation;
    Fetch fetch = new Fetch(keys, new ArrayList<>());
    open.add(fetch);
    Tasks.then(
        CompletableFuture.supplyAsync(() -> read(database, keys, asked), readers),
        role,
        records -> {
          fetch.forgetWritten(records);
          ready = generation == asked ? records : Map.of();
          try {
            task.run();
          } finally {
            open.remove(fetch);
            ready = Map.of();
          }
        });
  }

  private Map<ByteBuffer, byte[]> read(Database database, List<byte[]> keys, long asked) {
    Map<ByteBuffer, byte[]> records = new HashMap<>();
    Lock lock = inUse.readLock();
    lock.lock();
    try {
      byte[] unclaimed = ABSENT;
      for (int i = 0, bytes = 0;
          i < keys.size() && bytes < MOST_BYTES && generation == asked;
          i++) {
        byte[] key = keys.get(i);
        // Nobody asks for the row of a key that has no claim.
        if (unclaimed.length == 0 || !Arrays.equals(Records.firstOf(key), unclaimed)) {
          byte[] value = database.get(key);
          records.put(ByteBuffer.wrap(key), value == null ? ABSENT : value);
          bytes += value == null ? 0 : value.length;
          unclaimed = value == null && Records.isClaim(key) ? key : ABSENT;
        }
      }
      return records;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    leaveDatabase();
    readers.shutdown();
  }
}
