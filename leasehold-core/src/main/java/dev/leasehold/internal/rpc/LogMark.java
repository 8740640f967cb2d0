package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;

/**
 * How far a group had committed when its leader gave an answer.
 *
 * @param nonce tells that leader from any other of its term, which a rollback can bring about
 */
public record LogMark(long term, long nonce, long index) {
  /** A term's low bits count elections. The others name the group's history. */
  public static final int ELECTION_BITS = 22;

  public static long historyOf(long term) {
    return term >>> ELECTION_BITS;
  }

  static void put(Buffer out, LogMark mark) {
    Wire.putNumber(out.writeLong(mark.term).writeLong(mark.nonce), mark.index);
  }

  static LogMark get(Buffer in) {
    return new LogMark(in.readLong(), in.readLong(), Wire.getNumber(in));
  }
}
