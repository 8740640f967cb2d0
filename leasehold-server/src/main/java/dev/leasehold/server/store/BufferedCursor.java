package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A cursor of the database that also shows some records of the buffers which are on their way
 * there.
 */
final class BufferedCursor implements Storage.Cursor {
  private final Storage.Cursor database;

  /** An empty value is a deletion. */
  private final NavigableMap<byte[], byte[]> buffered;

  private byte @Nullable [] key;

  /** The value at that key, if it comes from a buffer. */
  private byte @Nullable [] value;

  BufferedCursor(Storage.Cursor database, NavigableMap<byte[], byte[]> buffered) {
    this.database = database;
    this.buffered = buffered;
  }

  @Override
  public void seek(byte[] target) {
    database.seek(target);
    takeLeast(buffered.ceilingEntry(target));
    skipDeleted();
  }

  @Override
  public void seekIn(byte[] prefix, byte[] target) {
    database.seekIn(prefix, target);
    takeLeast(buffered.ceilingEntry(target));
    skipDeleted();
  }

  @Override
  public byte @Nullable [] key() {
    return key;
  }

  @Override
  public byte[] value() {
    return value == null ? database.value() : value;
  }

  @Override
  public void next() {
    step();
    skipDeleted();
  }

  private void skipDeleted() {
    while (value != null && value.length == 0) {
      step();
    }
  }

  private void step() {
    if (value == null || Arrays.equals(database.key(), key)) {
      database.next();
    }
    takeLeast(buffered.higherEntry(key));
  }

  private void takeLeast(Map.@Nullable Entry<byte[], byte[]> nextBuffered) {
    key = database.key();
    value = null;
    if (nextBuffered != null
        && (key == null || Arrays.compareUnsigned(nextBuffered.getKey(), key) <= 0)) {
      key = nextBuffered.getKey();
      value = nextBuffered.getValue();
    }
  }
}
