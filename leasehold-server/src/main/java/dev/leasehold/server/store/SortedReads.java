package dev.leasehold.server.store;

import dev.leasehold.server.store.Storage.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one {@link Storage.Index} from the write buffers and the database together, on a thread of
 * its own. So a reader that polls freezes no buffer, and waits for no writing.
 */
final class SortedReads {
  /** With no reader, places are sorted this many at a time, so that a first read is quick too. */
  private static final int MOST_UNSORTED = 1 << 14;

  private final ExecutorService thread;

  /** The buffers that may not be in the database yet. The first takes the writes. */
  private final List<SortedBuffer> buffers = new CopyOnWriteArrayList<>();

  /** Each sorting follows the one before, so after a failure every read fails. */
  private CompletableFuture<?> lastSorting = CompletableFuture.completedFuture(null);

  private CompletableFuture<?> lastRead = lastSorting;
  private int unsorted;

  SortedReads(Storage.Index index, RecordTable first, DiskThreads threads) {
    String name = "leasehold-store-" + index.name().toLowerCase(Locale.ROOT);
    thread = threads.newPool(1, name);
    buffers.add(new SortedBuffer(first));
  }

  void put(byte[] key, byte[] value) {
    buffers.get(0).put(key, value);
    if (++unsorted == MOST_UNSORTED) {
      sort();
    }
  }

  private void sort() {
    if (unsorted > 0) {
      unsorted = 0;
      lastSorting = lastRead.runAfterBothAsync(lastSorting, buffers.get(0).handOver(), thread);
    }
  }

  /** Goes on in a new buffer. Run the result, on any thread, once the database has the old one. */
  Runnable follow(RecordTable next) {
    sort();
    SortedBuffer full = buffers.get(0);
    buffers.add(0, new SortedBuffer(next));
    return () -> buffers.remove(full);
  }

  <T> CompletableFuture<T> read(Database database, Function<Storage.Sorted, T> reader) {
    sort();
    // In this order, since a buffer leaves the list only once the database has all of it.
    List<SortedBuffer> shown = List.copyOf(buffers);
    Families.Pin pinned = database.pin();
    CompletableFuture<T> result =
        lastRead
            .thenCombineAsync(
                lastSorting,
                (read, sorted) -> reader.apply(new Merged(shown, database, pinned)),
                thread)
            .whenComplete((found, failure) -> database.unpin(pinned));
    lastRead = result.handle((found, failure) -> true);
    return result;
  }

  /** Does as {@link Storage#fewKeys}, but also returns some that have been deleted. */
  @Nullable Set<byte[]> fewKeys(Database database, byte[] group, int most) {
    Set<byte[]> found = new TreeSet<>(Arrays::compareUnsigned);
    Predicate<byte[]> take =
        key -> {
          found.add(key);
          return found.size() <= most;
        };
    // The buffers come first, as in a read.
    boolean whole =
        buffers.stream().allMatch(buffer -> buffer.groups.forEach(group, take))
            && database.forFewKeys(Database.Range.startingWith(group), take);
    return whole ? found : null;
  }

  /** Returns when no read uses the database any more. */
  void leaveDatabase() {
    lastRead.join();
  }

  void close() {
    leaveDatabase();
    thread.shutdown();
  }

  private record Merged(List<SortedBuffer> buffers, Database database, Families.Pin pinned)
      implements Storage.Sorted {
    @Override
    public byte @Nullable [] get(byte[] key) {
      for (SortedBuffer buffer : buffers) {
        byte[] value = buffer.get(key);
        if (value != null) {
          return value.length == 0 ? null : value;
        }
      }
      List<Entry> stored = database.get(List.of(key), pinned);
      return stored.isEmpty() ? null : stored.get(0).value();
    }

    @Override
    public void forEach(byte[] from, byte[] to, Predicate<Entry> goOn) {
      database.<Boolean>scan(
          new Database.Range(from, to),
          pinned,
          stored -> {
            Supplier<@Nullable Entry> all = stored;
            for (int i = buffers.size() - 1; i >= 0; i--) {
              all = new Overlay(buffers.get(i).range(from, to), all);
            }
            Entry entry = all.get();
            while (entry != null && (entry.value().length == 0 || goOn.test(entry))) {
              entry = all.get();
            }
            return true;
          });
    }
  }

  /** Merges two sources in order. Where both have a key, the newer one's record counts. */
  private static final class Overlay implements Supplier<@Nullable Entry> {
    private final Supplier<@Nullable Entry> newer;
    private final Supplier<@Nullable Entry> older;
    private @Nullable Entry nextNewer;
    private @Nullable Entry nextOlder;

    Overlay(Supplier<@Nullable Entry> newer, Supplier<@Nullable Entry> older) {
      this.newer = newer;
      this.older = older;
      nextNewer = newer.get();
      nextOlder = older.get();
    }

    @Override
    public @Nullable Entry get() {
      int order =
          nextNewer == null
              ? 1
              : nextOlder == null ? -1 : Arrays.compareUnsigned(nextNewer.key(), nextOlder.key());
      Entry least = order <= 0 ? nextNewer : nextOlder;
      if (order <= 0) {
        nextNewer = newer.get();
      }
      if (order >= 0 && nextOlder != null) {
        nextOlder = older.get();
      }
      return least;
    }
  }
}
