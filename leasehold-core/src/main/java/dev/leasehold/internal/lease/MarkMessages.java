package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.ClusterMemory;
import org.jspecify.annotations.Nullable;

/** How a store reads and replaces its {@linkplain ClusterMemory mark} at the lease group. */
public final class MarkMessages {
  private static final int SWAP_MARK = 161;
  private static final int MARK = 162;

  private MarkMessages() {}

  static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case SWAP_MARK -> new SwapMark(getMark(in), getMark(in));
      case MARK -> new Mark(getMark(in));
      default -> null;
    };
  }

  private static byte[] getMark(Buffer in) {
    byte[] mark = Wire.getBytes(in);
    if (mark.length > ClusterMemory.MAX_MARK_BYTES) {
      throw new MalformedException("a store's mark of " + mark.length + " bytes");
    }
    return mark;
  }

  /** Replaces the mark if it is as expected. If both are the same, it only asks for the mark. */
  public record SwapMark(byte[] expected, byte[] next) implements Message {
    @Override
    public int tag() {
      return SWAP_MARK;
    }

    @Override
    public void write(Buffer out) {
      Wire.putBytes(out, expected);
      Wire.putBytes(out, next);
    }
  }

  /** The mark after a {@link SwapMark}. */
  public record Mark(byte[] bytes) implements Message {
    @Override
    public int tag() {
      return MARK;
    }

    @Override
    public void write(Buffer out) {
      Wire.putBytes(out, bytes);
    }
  }
}
