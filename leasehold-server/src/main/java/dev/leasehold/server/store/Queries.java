package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.replication.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The requests that change nothing. Each waits until this replica has made sure that it leads. */
final class Queries {
  private static final int MOST_WAITING = 20_000;

  /** A mass takeover is taken a share at a time, so that the other keys' commits pass it. */
  private static final int LEAST_SHARE = 256;

  /**
   * The share grows by one for each of these that a message waits for its turn, which is twice what
   * a read takes. A server that is short of CPU has few turns, and would spend them all on writes.
   */
  private static final long NANOS_PER_FURTHER = 10_000;

  private record Confirmed(Runnable answer, long sinceNanos) {}

  /** While an answer runs, how long it has waited here; otherwise 0. */
  long queuedNanos;

  private final ReplicatedLog<?> log;
  private final Env env;
  private final Queue<Confirmed> confirmed = new ArrayDeque<>();
  private final List<Runnable> justConfirmed = new ArrayList<>();
  private List<Runnable> unconfirmed = new ArrayList<>();
  private int waiting;

  Queries(ReplicatedLog<?> log, Env env) {
    this.log = log;
    this.env = env;
  }

  void add(Caller caller, Runnable answer) {
    if (waiting >= MOST_WAITING) {
      caller.busy();
    } else {
      waiting++;
      unconfirmed.add(answer);
    }
  }

  /** Answers this turn's share, and returns whether more could be answered at once. */
  boolean endTurn(long nowNanos) {
    if (!unconfirmed.isEmpty() && log.holdsLease()) {
      justConfirmed.addAll(unconfirmed);
      unconfirmed.clear();
    }
    justConfirmed.forEach(answer -> confirmed.add(new Confirmed(answer, nowNanos)));
    justConfirmed.clear();
    long share =
        LEAST_SHARE + (confirmed.size() > LEAST_SHARE ? env.queuedNanos() / NANOS_PER_FURTHER : 0);
    for (long left = share; left > 0 && !confirmed.isEmpty(); left--) {
      waiting--;
      queuedNanos = nowNanos - confirmed.element().sinceNanos;
      confirmed.remove().answer.run();
    }
    queuedNanos = 0;
    if (!unconfirmed.isEmpty()) {
      List<Runnable> batch = unconfirmed;
      unconfirmed = new ArrayList<>();
      log.confirm(() -> justConfirmed.addAll(batch));
    }
    return !confirmed.isEmpty();
  }
}
