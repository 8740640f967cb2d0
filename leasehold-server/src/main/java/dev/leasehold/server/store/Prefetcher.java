package dev.leasehold.server.store;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** Reads records of the database ahead of the role's thread, on a few threads of its own. */
final class Prefetcher implements AutoCloseable {
  private static final int THREADS = 3;

  /** A batch ends here. Copying a large value costs the role's thread as much as reading it. */
  private static final int MOST_BYTES = 1 << 20;

  private final ExecutorService readers;

  /** Keeps the database open under a reader. */
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  private volatile long generation;
  private Map<ByteBuffer, byte[]> ready = Map.of();

  Prefetcher(DiskThreads threads) {
    readers = threads.newPool(THREADS, "leasehold-rows");
  }

  /** Hears that the database is about to change, so that what is being read may be out of date. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the role's thread writes it.
  void outdate() {
    generation++;
    ready = Map.of();
  }

  /** As {@link #outdate}, and returns once no reader will touch the database again. */
  void leaveDatabase() {
    inUse.writeLock().lock();
    try {
      outdate();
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
    Tasks.then(
        CompletableFuture.supplyAsync(() -> read(database, keys, asked), readers),
        role,
        records -> {
          ready = generation == asked ? records : Map.of();
          try {
            task.run();
          } finally {
            ready = Map.of();
          }
        });
  }

  private Map<ByteBuffer, byte[]> read(Database database, List<byte[]> keys, long asked) {
    Map<ByteBuffer, byte[]> records = new HashMap<>();
    Lock lock = inUse.readLock();
    lock.lock();
    try {
      for (int i = 0, bytes = 0;
          i < keys.size() && bytes < MOST_BYTES && generation == asked;
          i++) {
        byte[] value = database.get(keys.get(i));
        records.put(ByteBuffer.wrap(keys.get(i)), value == null ? new byte[0] : value);
        bytes += value == null ? 0 : value.length;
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
