package dev.leasehold.internal.net;

/** A connection that one end's settings forbid. Unlike a dead peer, it calls for a warning. */
final class RefusedConnection extends Exception {
  private static final long serialVersionUID = 1;

  RefusedConnection(String reason) {
    super(reason, null, false, false);
  }
}
