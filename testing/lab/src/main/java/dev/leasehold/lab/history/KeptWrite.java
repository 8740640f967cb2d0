package dev.leasehold.lab.history;

/**
 * One write of a key, as the cluster's own history of that key tells it.
 *
 * @param operation from its argument, or 0 if it is a lambda, which has none
 * @param partner the other key of a transfer, or {@link Recorder#NO_KEY}
 */
public record KeptWrite(State before, State after, long operation, int partner) {}
