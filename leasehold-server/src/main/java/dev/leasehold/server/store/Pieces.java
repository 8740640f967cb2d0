package dev.leasehold.server.store;

import dev.leasehold.server.disk.Blocks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
  static byte[] cut(ByteBuf batch) {
    int length = Math.min(batch.readableBytes(), MOST_BYTES);
    byte[] entry = new byte[HEADER_BYTES + length];
    Unpooled.wrappedBuffer(entry)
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
  static ByteBuf join(List<byte[]> earlier, byte[] entry) {
    ByteBuf in = Unpooled.wrappedBuffer(entry);
    Blocks.checkVersion("an entry of the store's log", in.readUnsignedByte());
    if (in.readBoolean()) {
      // Whatever is left is from a leader that fell before it had logged the rest.
      earlier.clear();
    }
    boolean last = in.readBoolean();
    if (last && earlier.isEmpty()) {
      return in;
    }
    earlier.add(ByteBufUtil.getBytes(in));
    if (!last) {
      return Unpooled.EMPTY_BUFFER;
    }
    ByteBuf batch = Unpooled.wrappedBuffer(earlier.toArray(byte[][]::new));
    earlier.clear();
    return batch;
  }
}
