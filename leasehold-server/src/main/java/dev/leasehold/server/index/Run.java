package dev.leasehold.server.index;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;

/**
 * A sequence of entries in {@link Block}s. It is only appended to, and is dropped whole.
 *
 * <p>Each is written as its length, its sort key's length, its expiry and its bytes.
 */
final class Run {
  final long id;
  private final Shelf shelf;
  private final Buffer open = new Buffer(0);
  private int blocks;
  private long bytes;

  Run(Shelf shelf) {
    this(shelf, shelf.newRun(), 0);
  }

  private Run(Shelf shelf, long id, int blocks) {
    this.shelf = shelf;
    this.id = id;
    this.blocks = blocks;
  }

  /** Returns how many blocks are on the shelf. */
  int blocks() {
    return blocks;
  }

  /** Returns how much this process has appended. */
  long bytes() {
    return bytes;
  }

  /** Whether the next entry will be the first of a block. */
  boolean isAtBorder() {
    return !open.isReadable();
  }

  void append(byte[] from, int start, int length, int keyLength, long expiresMillis) {
    Wire.putNumber(open, length);
    Wire.putNumber(open, keyLength);
    Wire.putNumber(open, expiresMillis);
    open.writeBytes(from, start, length);
    bytes += length;
    if (open.readableBytes() >= shelf.blockBytes()) {
      flush();
    }
  }

  void flush() {
    if (open.isReadable()) {
      shelf.put(place(blocks++), open.toArray());
      open.clear();
    }
  }

  Shelf.Place place(int number) {
    return new Shelf.Place(id, number);
  }

  byte[] bytesOf(int number) {
    return shelf.get(place(number));
  }

  void drop() {
    if (blocks > 0) {
      shelf.drop(id);
    }
  }

  static void put(Buffer out, Run run) {
    run.flush();
    Wire.putNumber(out, run.id);
    Wire.putNumber(out, run.blocks);
  }

  static Run get(Buffer in, Shelf shelf) {
    return new Run(shelf, Wire.getNumber(in), Math.toIntExact(Wire.getNumber(in)));
  }
}
