package dev.leasehold.internal.history;

import dev.leasehold.Limits;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Describes one array, the target, by pieces of another, the source. Each piece starts with a
 * number: twice its length, plus one if it is copied. Then comes its place in the source, or else
 * its bytes.
 *
 * <p>A game's write often changes a number near the start of a value and a list near its end, so
 * what lies between the first and the last change is searched for shared pieces too.
 */
final class Delta {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The source is indexed in blocks of this size, and no shorter piece is worth a copy. */
  private static final int BLOCK = Long.BYTES;

  private static final int MOST_INDEX_BITS = 16;

  /** The search takes longer steps after so many misses, so that unlike values cost little. */
  private static final int MISSES_PER_STEP = 64;

  private final Buffer out;
  private final byte[] source;
  private final byte[] target;

  /** How much of the target has been described. */
  private int done;

  private Delta(Buffer out, byte[] source, byte[] target) {
    this.out = out;
    this.source = source;
    this.target = target;
  }

  static void write(Buffer out, byte[] source, byte[] target) {
    new Delta(out, source, target).describe();
  }

  /** Reads to the end of {@code in}, and returns the target. */
  static byte[] read(Buffer in, byte[] source) {
    Buffer target = new Buffer(source.length + in.readableBytes());
    while (in.isReadable()) {
      long piece = Wire.getNumber(in);
      if (piece >>> 1 > Limits.MAX_VALUE_BYTES - target.writerIndex()) {
        throw new MalformedException("a delta that makes too large a value");
      }
      int length = (int) (piece >>> 1);
      if ((piece & 1) == 0) {
        target.writeBytes(in, length);
      } else {
        target.writeBytes(source, Math.toIntExact(Wire.getNumber(in)), length);
      }
    }
    return target.toArray();
  }

  private void describe() {
    int head = sharedAfter(0, 0, target.length);
    int tail =
        sharedBefore(source.length, target.length, Math.min(source.length, target.length) - head);
    copy(0, 0, head);
    if (Math.min(source.length, target.length) - head - tail >= 2 * BLOCK) {
      search(head, source.length - tail, target.length - tail);
    }
    copy(source.length - tail, target.length - tail, tail);
    spellOutUpTo(target.length);
  }

  private void search(int start, int sourceEnd, int targetEnd) {
    int blocks = (sourceEnd - start) / BLOCK;
    int bits = Math.min(MOST_INDEX_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(blocks));
    int[] places = new int[1 << bits];
    int stride = BLOCK * ((blocks >> bits) + 1);
    for (int from = sourceEnd - BLOCK; from >= start; from -= stride) {
      places[slot(source, from, bits)] = from;
    }
    int shift = 0;
    int misses = 0;
    for (int at = start; at <= targetEnd - BLOCK; ) {
      // Where items are alike, the index may name the wrong one, and the last piece's shift will
      // not.
      int from = sharesBlock(at + shift, at) ? at + shift : places[slot(target, at, bits)];
      if (sharesBlock(from, at)) {
        int back = sharedBefore(from, at, Math.min(from, at - done));
        copy(from - back, at - back, back + sharedAfter(from, at, targetEnd));
        shift = from - at;
        at = done;
        misses = 0;
      } else {
        // Only an odd step meets the blocks at every alignment.
        at += (misses++ / MISSES_PER_STEP) | 1;
      }
    }
  }

  private static int slot(byte[] bytes, int at, int bits) {
    return (int) (((long) LONG.get(bytes, at) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - bits));
  }

  private boolean sharesBlock(int from, int at) {
    return from <= source.length - BLOCK
        && (long) LONG.get(source, from) == (long) LONG.get(target, at);
  }

  private int sharedAfter(int from, int at, int targetEnd) {
    int differs = Arrays.mismatch(source, from, source.length, target, at, targetEnd);
    return differs < 0 ? targetEnd - at : differs;
  }

  private int sharedBefore(int from, int at, int most) {
    int shared = 0;
    while (shared + BLOCK <= most && sharesBlock(from - shared - BLOCK, at - shared - BLOCK)) {
      shared += BLOCK;
    }
    while (shared < most && source[from - shared - 1] == target[at - shared - 1]) {
      shared++;
    }
    return shared;
  }

  private void copy(int from, int at, int length) {
    if (length >= BLOCK) {
      spellOutUpTo(at);
      Wire.putNumber(out, 2L * length + 1);
      Wire.putNumber(out, from);
      done = at + length;
    }
  }

  private void spellOutUpTo(int end) {
    if (end > done) {
      Wire.putNumber(out, 2L * (end - done));
      out.writeBytes(target, done, end - done);
      done = end;
    }
  }
}
