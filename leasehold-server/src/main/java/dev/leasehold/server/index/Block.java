package dev.leasehold.server.index;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.Arrays;

/** Reads the entries of one block of a {@link Run}, first to last. */
final class Block {
  final byte[] bytes;

  // The present entry: where it starts, where its key's name does, and where both end.
  int start;
  int nameStart;
  int end;
  long expiresMillis;

  private final Buffer in;

  Block(byte[] bytes) {
    this.bytes = bytes;
    this.in = new Buffer(bytes);
  }

  /** Goes to the next entry, and returns whether there was one. */
  boolean next() {
    if (!in.isReadable()) {
      return false;
    }
    int length = (int) Wire.getNumber(in);
    int keyLength = (int) Wire.getNumber(in);
    expiresMillis = Wire.getNumber(in);
    start = in.readerIndex();
    nameStart = start + keyLength;
    end = start + length;
    in.skipBytes(length);
    return true;
  }

  /** Returns where the next entry's record starts, for {@link #goTo}. */
  int position() {
    return in.readerIndex();
  }

  void goTo(int position) {
    in.readerIndex(position);
    next();
  }

  int compareTo(byte[] other) {
    return Arrays.compareUnsigned(bytes, start, end, other, 0, other.length);
  }

  byte[] entry() {
    return Arrays.copyOfRange(bytes, start, end);
  }

  byte[] sortKey() {
    return Arrays.copyOfRange(bytes, start, nameStart);
  }

  byte[] name() {
    return Arrays.copyOfRange(bytes, nameStart, end);
  }
}
