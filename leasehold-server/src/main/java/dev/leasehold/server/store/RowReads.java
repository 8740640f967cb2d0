package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Keeps the reading of rows from the database, which takes ten times as long as a commit, from
 * holding commits up. Handing a read to another thread costs more than the read, so the role's
 * thread does its own while they take under half of its time. The rest, in a burst or on a slow
 * disk, are fetched for it.
 */
final class RowReads {
  /** Reads may run back to back for twice this long. */
  private static final long MOST_CREDIT_NANOS = 200_000;

  private static final int MOST_WAITING = 20_000;
  private static final int MOST_IN_BATCH = 32;
  private static final int MOST_BATCHES = 4;

  private record Waiting(Key key, Runnable answer, long sinceNanos) {}

  /** While an answer runs, how long it has waited here; otherwise 0. */
  long queuedNanos;

  private final ShardState state;
  private final Env env;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long creditNanos = MOST_CREDIT_NANOS;
  private long countedNanos;
  private int batches;
  private boolean closed;

  RowReads(ShardState state, Env env) {
    this.state = state;
    this.env = env;
    this.countedNanos = env.clock().nanos();
  }

  /** Runs {@code answer}, which reads the key's row, now or when that is quick. */
  void add(Caller caller, Key key, Runnable answer) {
    long startNanos = env.clock().nanos();
    creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + (startNanos - countedNanos) / 2);
    countedNanos = startNanos;
    if (creditNanos > 0 && waiting.isEmpty()) {
      answer.run();
      creditNanos -= env.clock().nanos() - startNanos;
    } else if (state.storage.areInMemory(recordsOf(key))) {
      answer.run();
    } else if (waiting.size() < MOST_WAITING) {
      waiting.add(new Waiting(key, answer, startNanos));
    } else {
      caller.busy();
    }
  }

  void endTurn() {
    while (batches < MOST_BATCHES && !waiting.isEmpty()) {
      List<Runnable> answers = new ArrayList<>();
      List<byte[]> records = new ArrayList<>();
      long waitedNanos = env.clock().nanos() - waiting.element().sinceNanos;
      while (answers.size() < MOST_IN_BATCH && !waiting.isEmpty()) {
        Waiting next = waiting.remove();
        answers.add(next.answer);
        records.addAll(recordsOf(next.key));
      }
      batches++;
      state.storage.prefetch(records, env, () -> fetched(answers, waitedNanos));
    }
  }

  private List<byte[]> recordsOf(Key key) {
    return state.heads.recordsOf(Records.claimKey(key));
  }

  private void fetched(List<Runnable> answers, long waitedNanos) {
    batches--;
    if (!closed) {
      queuedNanos = waitedNanos;
      answers.forEach(Runnable::run);
      queuedNanos = 0;
    }
  }

  /**
   * Answers nothing more, since a snapshot may replace the state of a replica that does not lead.
   */
  void close() {
    closed = true;
  }
}
