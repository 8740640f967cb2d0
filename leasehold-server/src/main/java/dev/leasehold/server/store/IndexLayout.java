package dev.leasehold.server.store;

import dev.leasehold.server.index.Shelf;
import dev.leasehold.store.Key;
import java.nio.ByteBuffer;

/**
 * The records of indexes. They are each replica's own, and belong to no key.
 *
 * <pre>
 * 112 run number      a block. Each run is a period, so a large one is dropped with its files
 * </pre>
 */
final class IndexLayout implements Kind {
  static final byte FIRST_BYTE = 112;

  private static final int RUN_BYTES = 1 + Long.BYTES;

  static byte[] startOf(long run) {
    return ByteBuffer.allocate(RUN_BYTES).put(FIRST_BYTE).putLong(run).array();
  }

  static byte[] recordKey(Shelf.Place place) {
    return ByteBuffer.allocate(RUN_BYTES + Integer.BYTES)
        .put(FIRST_BYTE)
        .putLong(place.run())
        .putInt(place.number())
        .array();
  }

  @Override
  public Keeper keeperFor(ShardState state) {
    return new ShardIndexes(state);
  }

  @Override
  public byte[] firstBytes() {
    return new byte[] {FIRST_BYTE};
  }

  @Override
  public boolean isShared() {
    return false;
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    throw new IllegalArgumentException("A block of an index belongs to no key");
  }

  @Override
  public int periodLength(byte[] recordKey) {
    return RUN_BYTES;
  }
}
