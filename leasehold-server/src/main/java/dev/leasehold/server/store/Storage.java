package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's sorted map from bytes to bytes, and all the I/O that a shard does. It need not
 * survive a crash, since the log and the snapshots do. A failure is thrown, and never looks like an
 * absent record. Nobody changes an array after passing it in or out, and no value is empty.
 */
public interface Storage extends AutoCloseable {
  /** The most records in one page of a scan. */
  int PAGE_RECORDS = 2000;

  /** A page ends with the record that takes it past this size. */
  int PAGE_BYTES = 1 << 20;

  byte @Nullable [] get(byte[] key);

  /** Whether {@link #get} is known to need no I/O for these records. */
  default boolean areInMemory(List<byte[]> keys) {
    return false;
  }

  /** Runs {@code task} later, on the role's thread, when these records can be got without I/O. */
  default void prefetch(List<byte[]> keys, Executor role, Runnable task) {
    role.execute(task);
  }

  /**
   * Hears that these records are about to be used. It does no I/O, and returns a number that means
   * nothing.
   */
  default int touch(List<byte[]> keys) {
    return 0;
  }

  /**
   * Offers a record that a scan has found, and that has not changed since, for keeping in memory.
   */
  default void keep(Entry record) {}

  /** Returns the memory for one generation of the {@link Heads} that stand before it. */
  default long headBytes() {
    return ShardRole.TABLE_BYTES;
  }

  /** Returns a record that never changes if it can be had without I/O, and otherwise null. */
  default byte @Nullable [] atHand(byte[] key) {
    return null;
  }

  /** Returns the memory for the recent changes of all indexes together. */
  default long indexBytes() {
    return ShardRole.TABLE_BYTES;
  }

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Lets the storage drop a range when it suits. It contains all earlier ones that start alike. */
  void expire(byte[] from, byte[] to);

  /** As {@link #expire}, but a record that is put into the range afterwards stays. */
  void deleteRange(byte[] from, byte[] to);

  /** The same for many ranges, at a cost that grows no faster than their number. */
  default void deleteRanges(List<Database.Range> ranges) {
    ranges.forEach(range -> deleteRange(range.from(), range.to()));
  }

  /** Reads the first page of a range, which may miss recent changes. It excludes {@code to}. */
  CompletableFuture<List<Entry>> scan(byte[] from, byte[] to);

  /** Runs {@code reader} in the background, on all the records as they are now. */
  <T> CompletableFuture<T> read(Function<Cursor, T> reader);

  /** As {@link #read(Function)}, for the keys that have values. */
  <T> CompletableFuture<T> readRows(Function<RowCursor, T> reader);

  /**
   * As {@link #read(Function)}, but it waits for no writing. Other records than the wanted ones may
   * be shown as they were earlier, and so may those of a range that has been expired.
   *
   * @param wanted each is a {@link Kind#groupOf} of records that are in no index, or the key of a
   *     record that is in no group
   */
  default <T> CompletableFuture<T> readFew(List<byte[]> wanted, Function<Cursor, T> reader) {
    return read(reader);
  }

  /**
   * Runs {@code reader} in the background, on the records of one index as they are now. It is cheap
   * enough to poll with. Those of a range that has been expired may still be shown.
   */
  <T> CompletableFuture<T> readSorted(Index index, Function<Sorted, T> reader);

  /**
   * Returns the keys of the records that have one {@link Kind#groupOf}, in order. Like {@link
   * #get}, it waits for no other thread. It returns null if there are over {@code most}, and may do
   * so if it would have to pass over many that have been deleted.
   */
  @Nullable List<byte[]> fewKeys(byte[] group, int most);

  /**
   * Finds out in the background which of these records exist now. It may also name one that has
   * been deleted.
   */
  default CompletableFuture<BitSet> whichMayExist(List<byte[]> keys) {
    BitSet existing = new BitSet();
    for (int i = 0; i < keys.size(); i++) {
      existing.set(i, get(keys.get(i)) != null);
    }
    return CompletableFuture.completedFuture(existing);
  }

  /** Returns about how much room a range takes, without reading it. It may miss recent changes. */
  long bytesIn(byte[] from, byte[] to);

  /** Returns the prefixes of the periods that should grow no further. It does no I/O. */
  default List<byte[]> largePeriods() {
    return List.of();
  }

  /** Returns all the records as they are now. */
  View view();

  /** The same for a reader that soon takes another, so that it is not worth a flush. */
  default View briefView() {
    return view();
  }

  /** Does the work of {@link Role#bytesPerSecond}, on any thread. */
  default long bytesPerSecond() {
    return Role.ANY_RATE;
  }

  /** Does the work of {@link Role#wantsSnapshot}, on any thread. */
  default boolean wantsSnapshot() {
    return false;
  }

  /** Whether writes come faster than the disk takes them, so that more would soon block. */
  boolean congested();

  /** Does the work of {@link Role#isStalled}. */
  default boolean isStalled() {
    return false;
  }

  /** Fails, on any thread, as soon as background work does. It never completes otherwise. */
  default CompletableFuture<?> failure() {
    return new CompletableFuture<>();
  }

  /** Does the work of {@link Role#snapshot}. */
  Role.Snapshot snapshot();

  /** Does the work of {@link Role#restore}. */
  void restore(Path directory) throws IOException;

  @Override
  void close();

  /** Records that are often read in the order of their keys; see {@code Kind.indexOf}. */
  enum Index {
    FEEDS,
    TIMERS
  }

  /** The records of one {@link Index} as they were at one moment. */
  interface Sorted {
    byte @Nullable [] get(byte[] key);

    /** Passes on a range's records until the answer is false. It must not end before it starts. */
    void forEach(byte[] from, byte[] to, Predicate<Entry> goOn);
  }

  /** The records as they were at one moment. */
  interface View extends AutoCloseable {
    /** So many readers run side by side, of all views together. */
    int READERS = 6;

    /** Runs {@code reader} in the background. */
    <T> CompletableFuture<T> read(Function<Frozen, T> reader);

    default CompletableFuture<List<Entry>> scan(byte[] from, byte[] to) {
      return read(records -> records.scan(from, to));
    }

    default CompletableFuture<List<Entry>> get(List<byte[]> keys) {
      return read(records -> records.get(keys));
    }

    @Override
    void close();
  }

  /** What a {@link View}'s reader sees, until it returns. */
  interface Frozen {
    /** Reads the first page of a range, which excludes {@code to}. */
    List<Entry> scan(byte[] from, byte[] to);

    /** Reads those of these records that exist. */
    List<Entry> get(List<byte[]> keys);

    /** Gives a reader a cursor that ends before {@code to}, for a long pass through the records. */
    <T> T pass(byte[] to, Function<Cursor, T> reader);

    /** Returns some keys, in order, that have tens of megabytes between them. None need exist. */
    List<byte[]> borders();
  }

  /** A position among the records, in the order of their keys. */
  interface Cursor {
    /** Goes to the first record whose key is not less than this one. */
    void seek(byte[] key);

    /**
     * The same for a reader that wants only the records with a prefix, which must not span periods.
     * The cursor may end after those, and so passes over no deleted record beyond them.
     */
    default void seekIn(byte[] prefix, byte[] key) {
      seek(key);
    }

    /** Returns the record's key, or null at the end. */
    byte @Nullable [] key();

    byte[] value();

    void next();

    /** Returns the record's key, if it has this prefix. */
    default byte @Nullable [] keyIn(byte[] prefix) {
      byte[] key = key();
      return key != null && TableScan.startsWith(key, 0, prefix) ? key : null;
    }

    /** Goes on to the next record, and returns its key if that has this prefix. */
    default byte @Nullable [] nextIn(byte[] prefix) {
      next();
      return keyIn(prefix);
    }
  }

  /** One record. */
  record Entry(byte[] key, byte[] value) {
    static void put(Buffer out, Entry entry) {
      Wire.putBytes(out, entry.key);
      Wire.putBytes(out, entry.value);
    }

    static Entry get(Buffer in) {
      return new Entry(Wire.getBytes(in), Wire.getBytes(in));
    }

    /** Takes one page of records from a source that ends with null. */
    static List<Entry> page(Supplier<@Nullable Entry> source) {
      List<Entry> page = new ArrayList<>();
      for (int bytes = 0; page.size() < PAGE_RECORDS && bytes < PAGE_BYTES; ) {
        Entry next = source.get();
        if (next == null) {
          break;
        }
        page.add(next);
        bytes += next.key.length + next.value.length;
      }
      return page;
    }

    /** Returns the records that a source has for these keys. */
    static List<Entry> found(List<byte[]> keys, Function<byte[], byte @Nullable []> source) {
      List<Entry> found = new ArrayList<>();
      for (byte[] key : keys) {
        byte[] value = source.apply(key);
        if (value != null) {
          found.add(new Entry(key, value));
        }
      }
      return found;
    }

    /** Returns the least key that is above this one. */
    byte[] nextKey() {
      return Arrays.copyOf(key, key.length + 1);
    }
  }
}
