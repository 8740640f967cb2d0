package dev.leasehold.server.store;

import dev.leasehold.server.store.Storage.Entry;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Reads a database's records in the order of their keys, from one column family after another. */
final class FamilyCursor implements Storage.Cursor, AutoCloseable {
  /**
   * How much of a file a long pass reads at once. RocksDB would start again from one block at each
   * page, and wait for the disk five times as often.
   */
  private static final int PASS_READ_BYTES = 128 << 10;

  private final RocksDB rocks;
  private final Families.Pin pin;
  private final byte[] end;
  private final boolean fillsCache;
  private final Function<RocksDBException, RuntimeException> failure;

  /** The stretches of keys that it has been in, by their ends. Each lies in one family. */
  private final Map<byte[], Stretch> stretches = new TreeMap<>(Arrays::compareUnsigned);

  private @Nullable Stretch at;

  /** The stretch of the last {@link #seekIn}, after which the cursor ends. */
  private @Nullable Stretch ofPrefix;

  /** Its bound keeps the iterator from passing over the deleted records of later stretches. */
  private record Stretch(byte[] end, Slice bound, ReadOptions options, RocksIterator records) {
    void close() {
      records.close();
      options.close();
      bound.close();
    }
  }

  FamilyCursor(
      RocksDB rocks,
      Families.Pin pin,
      byte[] end,
      boolean fillsCache,
      Function<RocksDBException, RuntimeException> failure) {
    this.fillsCache = fillsCache;
    this.rocks = rocks;
    this.pin = pin;
    this.end = end;
    this.failure = failure;
  }

  @Override
  public void seek(byte[] key) {
    at = null;
    for (byte[] from = key; at == null && Arrays.compareUnsigned(from, end) < 0; ) {
      Stretch stretch = stretchAt(from);
      stretch.records.seek(from);
      at = hasEnded(stretch) ? null : stretch;
      from = stretch.end;
    }
  }

  @Override
  public void seekIn(byte[] prefix, byte[] key) {
    byte[] to = lesser(Database.Range.startingWith(prefix).to(), end);
    at = null;
    if (ofPrefix != null) {
      ofPrefix.close();
      ofPrefix = null;
    }
    if (Arrays.compareUnsigned(key, to) < 0) {
      Stretch stretch = open(prefix, to);
      ofPrefix = stretch;
      stretch.records.seek(key);
      at = hasEnded(stretch) ? null : stretch;
    }
  }

  private Stretch stretchAt(byte[] key) {
    byte[] change = pin.map.endOfStretch(key);
    return stretches.computeIfAbsent(
        change == null ? end : lesser(change, end), to -> open(key, to));
  }

  private static byte[] lesser(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) < 0 ? one : other;
  }

  private Stretch open(byte[] key, byte[] to) {
    Slice bound = new Slice(to);
    ReadOptions options =
        new ReadOptions()
            .setFillCache(fillsCache)
            .setReadaheadSize(fillsCache ? 0 : PASS_READ_BYTES)
            .setIterateUpperBound(bound)
            .setSnapshot(pin.snapshot);
    return new Stretch(to, bound, options, rocks.newIterator(pin.map.handleOf(key), options));
  }

  private boolean hasEnded(Stretch stretch) {
    if (stretch.records.isValid()) {
      return false;
    }
    try {
      // An iterator that fails looks like one that has ended.
      stretch.records.status();
      return true;
    } catch (RocksDBException e) {
      throw failure.apply(e);
    }
  }

  @Override
  public byte @Nullable [] key() {
    return at == null ? null : at.records.key();
  }

  @Override
  public byte[] value() {
    return Objects.requireNonNull(at).records.value();
  }

  @Override
  public void next() {
    Stretch stretch = Objects.requireNonNull(at);
    stretch.records.next();
    if (hasEnded(stretch)) {
      seek(stretch.equals(ofPrefix) ? end : stretch.end);
    }
  }

  /** Returns a source of the records from this key on, which ends with null. */
  Supplier<@Nullable Entry> from(byte[] key) {
    seek(key);
    return this::take;
  }

  private @Nullable Entry take() {
    byte[] key = key();
    if (key == null) {
      return null;
    }
    Entry entry = new Entry(key, value());
    next();
    return entry;
  }

  @Override
  public void close() {
    stretches.values().forEach(Stretch::close);
    if (ofPrefix != null) {
      ofPrefix.close();
    }
  }
}
