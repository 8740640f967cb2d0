package dev.leasehold.internal.actor;

/**
 * Thrown by a thread that comes back from a user's function to find that another thread has
 * {@linkplain Env#takeTurn taken its turn}. It must leave the actor without touching it, so only
 * the shell may catch this.
 */
public final class TurnTaken extends Error {
  private static final long serialVersionUID = 1;

  public TurnTaken() {
    super(null, null, false, false);
  }
}
