package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.server.disk.Blocks;
import java.util.List;

/**
 * How a batch of steps becomes log entries: nearly always one, and never a large one. An entry of
 * tens of megabytes would fill the link to a follower, and cost the leader its heartbeats.
 *
 * <p>An entry is a format version, whether it starts a batch, whether it ends one, and its bytes.
 */
final class Pieces {
  static final int MOST_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 3;

  private Pieces() {}

  /** Reads the next entry's worth from a batch, which starts at the start of its buffer. */
  static byte[] cut(Buffer batch) {
    int length = Math.min(batch.readableBytes(), MOST_BYTES);
    byte[] entry = new byte[HEADER_BYTES + length];
    new Buffer(entry)
        .clear()
        .writeByte(Blocks.VERSION)
        .writeBoolean(batch.readerIndex() == 0)
        .writeBoolean(batch.readableBytes() == length)
        .writeBytes(batch, length);
    return entry;
  }

  /**
   * Returns the batch that an entry ends. Otherwise it adds to {@code earlier}, and returns
   * nothing.
   */
  static Buffer join(List<byte[]> earlier, byte[] entry) {
    Buffer in = new Buffer(entry);
    Blocks.checkVersion("an entry of the store's log", in.readUnsignedByte());
    if (in.readBoolean()) {
      // Whatever is left is from a leader that fell before it had logged the rest.
      earlier.clear();
    }
    boolean last = in.readBoolean();
    if (last && earlier.isEmpty()) {
      return in;
    }
    earlier.add(in.toArray());
    if (!last) {
      return new Buffer(0);
    }
    Buffer batch = Buffer.joining(earlier);
    earlier.clear();
    return batch;
  }
}
