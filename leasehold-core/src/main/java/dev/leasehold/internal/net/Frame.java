package dev.leasehold.internal.net;

import dev.leasehold.internal.wire.MalformedException;
import java.util.List;

/** What follows the hello. A frame starts with four bytes: 4 bits of kind and 28 of length. */
enum Frame {
  MESSAGE,
  /** A part of a large message. Other frames may come between its parts. */
  PIECE,
  LAST_PIECE,
  PING,
  PONG,
  /** The sender writes no more on this connection, and nothing was lost. */
  RETIRE,
  /** The sender is shutting down. */
  LEAVE,
  /** Asks for a host's addresses, by its name. See {@link Whereabouts}. */
  WHERE,
  /** The answer: that name, the sender's own end of the connection, and the addresses. */
  THERE;

  static final int HEADER_BYTES = Integer.BYTES;

  private static final int LENGTH_BITS = 28;
  private static final List<Frame> KINDS = List.of(values());

  int header(int length) {
    return ordinal() << LENGTH_BITS | length;
  }

  static Frame kind(int header) {
    int kind = header >>> LENGTH_BITS;
    if (kind >= KINDS.size()) {
      throw new MalformedException("a frame of the unknown kind " + kind);
    }
    return KINDS.get(kind);
  }

  static int length(int header) {
    return header & ((1 << LENGTH_BITS) - 1);
  }
}
