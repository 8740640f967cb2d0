package dev.leasehold.server.disk;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Some bytes in compressed form: their length, and then one block of LZ4. */
public final class Lz4Block {
  /** LZ4 cannot shrink anything further. */
  private static final long BEST_RATIO = 255;

  private Lz4Block() {}

  /** Compresses all that has been written to a buffer. */
  public static byte[] pack(Buffer plain) {
    int length = plain.writerIndex();
    Lz4Compressor compressor = new Lz4Compressor();
    byte[] packed = new byte[Integer.BYTES + compressor.maxCompressedLength(length)];
    ByteBuffer.wrap(packed).putInt(length);
    int room = packed.length - Integer.BYTES;
    int used = compressor.compress(plain.array(), 0, length, packed, Integer.BYTES, room);
    return Arrays.copyOf(packed, Integer.BYTES + used);
  }

  public static int plainLength(byte[] packed) {
    int length = packed.length < Integer.BYTES ? -1 : ByteBuffer.wrap(packed).getInt();
    if (length < 0 || length > BEST_RATIO * packed.length) {
      throw new MalformedException("a page of an impossible length");
    }
    return length;
  }

  public static Buffer unpack(byte[] packed) {
    byte[] plain = new byte[plainLength(packed)];
    int length = packed.length - Integer.BYTES;
    try {
      if (new Lz4Decompressor().decompress(packed, Integer.BYTES, length, plain, 0, plain.length)
          != plain.length) {
        throw new MalformedException("a page that is shorter than it says");
      }
    } catch (MalformedInputException e) {
      throw new MalformedException("a page that does not unpack: " + e.getMessage());
    }
    return new Buffer(plain);
  }
}
