package dev.leasehold.lab.history;

/**
 * One write of a key, as the cluster's own history or feed tells it.
 *
 * @param operation from its argument, or 0 if it is a lambda, which has none; or {@link #UNTOLD}
 * @param partner the other key of a transfer, or {@link Recorder#NO_KEY}
 */
public record KeptWrite(State before, State after, long operation, int partner) {
  /** The operation of a write that comes from the feed, which has no arguments. */
  public static final long UNTOLD = -1;
}
