package dev.leasehold.internal.socket;

import dev.leasehold.internal.wire.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that one node's connections share, so that an idle connection holds none and a busy
 * node keeps touching the same memory. All bytes pass through one direct buffer, which is all the
 * direct memory that a node ever takes.
 */
public final class Buffers {
  static final int TRANSFER_BYTES = 128 << 10;

  private static final int FIRST_BYTES = 1024;
  private static final int MOST_SPARE_BYTES = 1 << 20;

  final ByteBuffer transfer = ByteBuffer.allocateDirect(TRANSFER_BYTES);
  private final ArrayDeque<Buffer> spare = new ArrayDeque<>();
  private int spareBytes;
  private ByteBuffer record = ByteBuffer.allocate(0);

  /** Returns an empty buffer on the heap, which grows as needed. */
  public Buffer take() {
    Buffer buffer = spare.pollLast();
    if (buffer == null) {
      return new Buffer(FIRST_BYTES);
    }
    spareBytes -= buffer.array().length;
    return buffer;
  }

  /** Takes back a buffer that nobody will use again. One that is not given back is collected. */
  public void give(Buffer buffer) {
    int bytes = buffer.array().length;
    if (bytes <= 2 * TRANSFER_BYTES && spareBytes + bytes <= MOST_SPARE_BYTES) {
      spareBytes += bytes;
      spare.addLast(buffer.clear());
    }
  }

  /** Returns room for one TLS record. The engine wants all of it, however small the record. */
  ByteBuffer record(int bytes) {
    if (record.capacity() < bytes) {
      record = ByteBuffer.allocate(bytes);
    }
    return record.clear();
  }

  /** Takes back a buffer, and returns its bytes in one with no room to spare. */
  @Nullable Buffer trim(@Nullable Buffer buffer) {
    if (buffer == null) {
      return null;
    }
    Buffer exact = new Buffer(buffer.toArray());
    give(buffer);
    return exact;
  }

  /** Returns a buffer if it has bytes left to read, or else takes it back and returns null. */
  @Nullable Buffer keepRest(Buffer buffer) {
    if (buffer.isReadable()) {
      return buffer.discardSomeReadBytes();
    }
    give(buffer);
    return null;
  }
}
