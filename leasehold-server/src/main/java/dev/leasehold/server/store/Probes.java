package dev.leasehold.server.store;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Does the work of {@link Storage#whichMayExist}, mostly on a few threads of its own. */
final class Probes implements AutoCloseable {
  private static final int THREADS = 4;

  /** So many look-ups in memory cost the role's thread less than it would to wake another. */
  private static final int FEW_KEYS = 12;

  private final ExecutorService threads;
  private final Queue<CompletableFuture<?>> underWay = new ArrayDeque<>();

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private int touched;

  Probes(DiskThreads disk) {
    threads = disk.newPool(THREADS, "leasehold-names");
  }

  /**
   * Runs on the role's thread, which alone may read the open buffer.
   *
   * @param frozen listed before this call, since a buffer leaves that list once the database has it
   */
  CompletableFuture<BitSet> whichMayExist(
      List<byte[]> keys, RecordTable open, List<RecordTable> frozen, Database database) {
    BitSet existing = new BitSet();
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(existing);
    }
    note(existing, keys, open);
    if (keys.size() <= FEW_KEYS && database.surelyLacks(keys)) {
      frozen.forEach(table -> note(existing, keys, table));
      return CompletableFuture.completedFuture(existing);
    }
    Families.Pin pinned = database.pin();
    CompletableFuture<BitSet> result =
        CompletableFuture.supplyAsync(
            () -> {
              try (pinned) {
                frozen.forEach(table -> note(existing, keys, table));
                return database.withRecords(pinned, records -> note(existing, keys, records));
              }
            },
            threads);
    while (!underWay.isEmpty() && underWay.element().isDone()) {
      underWay.remove();
    }
    underWay.add(result.handle((found, failure) -> true));
    return result;
  }

  private void note(BitSet existing, List<byte[]> keys, RecordTable buffer) {
    touched = buffer.touch(keys);
    note(existing, keys, buffer::get);
  }

  private static BitSet note(
      BitSet existing, List<byte[]> keys, Function<byte[], byte @Nullable []> records) {
    for (int i = 0; i < keys.size(); i++) {
      if (records.apply(keys.get(i)) != null) {
        existing.set(i);
      }
    }
    return existing;
  }

  /** Returns when no thread uses the database any more. */
  void leaveDatabase() {
    underWay.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    leaveDatabase();
    threads.shutdown();
  }
}
