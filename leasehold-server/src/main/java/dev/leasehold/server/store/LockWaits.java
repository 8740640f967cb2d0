package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.server.reshape.Handovers;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Resolve;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A leader's side of the attempts that have locked its keys: it parks what meets a lock, and asks
 * the attempt's home for the outcome. Asking aborts an undecided attempt, so no wait can be part of
 * a cycle.
 */
final class LockWaits {
  /** Readers let an attempt run for this long. Claims and commits conflict with it, and do not. */
  private static final long READER_PATIENCE_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** A home that is running has answered well before this. */
  private static final long OUTAGE_NANOS = Attempts.PATIENCE_NANOS + Timing.SECOND_NANOS;

  private static final Logger LOG = Logs.of(LockWaits.class);
  private static final int MOST_PARKED = 8192;
  private static final long MOST_PARKED_BYTES = 128 << 20;

  private final ShardState state;
  private final Proposals proposals;
  private final Handovers shards;
  private final Clock clock;
  private final Map<Attempt, Wait> waits = new HashMap<>();
  private int parked;
  private long parkedBytes;

  LockWaits(ShardState state, Proposals proposals, Handovers shards, Clock clock) {
    this.state = state;
    this.proposals = proposals;
    this.shards = shards;
    this.clock = clock;
  }

  /** Runs {@code retry} when the blocker is finished, or returns false if there is no room. */
  boolean park(Attempt blocker, Runnable retry) {
    return park(waitFor(blocker).reads, new Parked(retry, 0));
  }

  /**
   * As {@link #park}, for a step that conflicts with the blocker. It need only come behind the
   * blocker's outcome in the log, and so can share that round.
   */
  boolean parkStep(Attempt blocker, long bytes, Runnable retry) {
    Wait wait = waitFor(blocker);
    if (wait.finishing) {
      retry.run();
      return true;
    }
    resolve(blocker);
    return park(wait.steps, new Parked(retry, bytes));
  }

  private boolean park(Queue<Parked> line, Parked next) {
    if (parked >= MOST_PARKED || parkedBytes >= MOST_PARKED_BYTES) {
      return false;
    }
    parked++;
    parkedBytes += next.bytes;
    return line.add(next);
  }

  void resolve(Attempt attempt) {
    Wait wait = waitFor(attempt);
    if (wait.question == null) {
      wait.question =
          shards
              .peer(attempt.home())
              .call(
                  new Resolve(attempt),
                  answer -> resolved(attempt, wait, ((Verdict) answer).accepted()));
    }
  }

  /** A home that has lost its log aborts what it may have committed, so those keys are named. */
  private void resolved(Attempt attempt, Wait wait, boolean committed) {
    Commit part = state.summary.prepared.get(attempt);
    if (!committed && part != null && clock.nanos() - wait.sinceNanos >= OUTAGE_NANOS) {
      LOG.info(
          "An unfinished transaction on {} is aborted, now that shard {} answers. That needs a look only after trust-disk --accept-loss on that shard",
          part.writes().stream().map(Commit.Write::key).toList(),
          attempt.home());
    }
    finish(new Finish(attempt, committed), () -> {});
  }

  void finish(Finish finish, Runnable then) {
    proposals.propose(
        finish,
        outcome -> {
          then.run();
          Wait wait = waits.remove(finish.attempt());
          if (wait != null) {
            if (wait.question != null) {
              wait.question.cancel();
            }
            retryAll(wait.reads);
          }
        });
    Wait wait = waitFor(finish.attempt());
    wait.finishing = true;
    retryAll(wait.steps);
  }

  private void retryAll(Queue<Parked> line) {
    for (Parked next = line.poll(); next != null; next = line.poll()) {
      parked--;
      parkedBytes -= next.bytes;
      next.retry.run();
    }
  }

  /** Asks about each attempt that has lasted too long. Nobody is told of an abort unasked. */
  void resolveOverdue(long now) {
    for (Attempt attempt : state.summary.prepared.keySet()) {
      Wait wait = waitFor(attempt);
      long patience = wait.reads.isEmpty() ? Attempts.PATIENCE_NANOS : READER_PATIENCE_NANOS;
      if (now - wait.sinceNanos >= patience) {
        resolve(attempt);
      }
    }
  }

  private Wait waitFor(Attempt attempt) {
    return waits.computeIfAbsent(attempt, unused -> new Wait(clock.nanos()));
  }

  private record Parked(Runnable retry, long bytes) {}

  private static final class Wait {
    final long sinceNanos;
    final Queue<Parked> reads = new ArrayDeque<>(0);
    final Queue<Parked> steps = new ArrayDeque<>(0);
    @Nullable Call question;

    /** Whether the outcome has been proposed. */
    boolean finishing;

    Wait(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }
}
