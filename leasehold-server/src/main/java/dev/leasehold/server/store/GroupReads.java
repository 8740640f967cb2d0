package dev.leasehold.server.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Does the work of {@link Storage#readFew}, on a thread of its own. It freezes no buffer, since the
 * database takes small buffers at several times the cost for each record.
 */
final class GroupReads {
  private final ExecutorService thread;

  /** The buffers that may not be in the database yet. The first takes the writes. */
  private final List<BufferedGroups> buffers = new CopyOnWriteArrayList<>();

  private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

  GroupReads(RecordTable first, DiskThreads threads) {
    thread = threads.newPool(1, "leasehold-store-search");
    buffers.add(new BufferedGroups(first));
  }

  void put(byte[] group, byte[] key, byte[] value) {
    BufferedGroups open = buffers.get(0);
    open.add(group, open.table.putAnew(key, value));
  }

  /** Goes on in a new buffer. Run the result, on any thread, once the database has the old one. */
  Runnable follow(RecordTable next) {
    BufferedGroups full = buffers.get(0);
    buffers.add(0, new BufferedGroups(next));
    return () -> buffers.remove(full);
  }

  <T> CompletableFuture<T> read(
      Database database, List<byte[]> groups, Function<Storage.Cursor, T> reader) {
    // In this order, since a buffer leaves the list only once the database has all of it.
    List<Consumer<NavigableMap<byte[], byte[]>>> newestFirst = new ArrayList<>();
    for (BufferedGroups buffer : buffers) {
      groups.forEach(group -> newestFirst.add(recordsOf(group, buffer)));
    }
    Families.Pin pinned = database.pin();
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              try (pinned) {
                NavigableMap<byte[], byte[]> buffered = new TreeMap<>(Arrays::compareUnsigned);
                newestFirst.forEach(records -> records.accept(buffered));
                return database.read(
                    pinned, stored -> reader.apply(new BufferedCursor(stored, buffered)));
              }
            },
            thread);
    lastRead = result.handle((found, failure) -> true);
    return result;
  }

  /** Returns the task that adds a buffer's present records of a group, unless newer are there. */
  private static Consumer<NavigableMap<byte[], byte[]>> recordsOf(
      byte[] group, BufferedGroups buffer) {
    RecordTable table = buffer.table;
    if (Kinds.groupOf(group) == null) {
      byte[] value = table.get(group);
      return found -> found.computeIfAbsent(group, key -> value);
    }
    BufferedGroups.Chain chain = buffer.chainOf(group);
    return found ->
        chain.forEach(
            Integer.MAX_VALUE,
            place -> {
              found.putIfAbsent(table.keyAt(place), table.valueAt(place));
              return true;
            });
  }

  /** Returns when no read uses the database any more. */
  void leaveDatabase() {
    lastRead.join();
  }

  void close() {
    leaveDatabase();
    thread.shutdown();
  }
}
