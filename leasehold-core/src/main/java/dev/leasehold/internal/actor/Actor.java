package dev.leasehold.internal.actor;

import dev.leasehold.internal.wire.Message;

/**
 * A single-threaded state machine that does no I/O. A shell, real or simulated, runs it in turns:
 * it delivers the messages and tasks that are waiting, calls {@link #endTurn()}, and then writes
 * all that the actor sent, once for each destination.
 */
public interface Actor {
  /** Handles a message. Messages may be lost, late, repeated or out of order. */
  void receive(Address from, Message message);

  /** A hint that the connection to a peer failed, so messages either way may have been lost. */
  void disconnected(Address peer);

  /**
   * Sends what was batched in this turn, and runs the timers that are due.
   *
   * @return the {@link Clock#nanos()} by which the actor needs its next turn
   */
  long endTurn();
}
