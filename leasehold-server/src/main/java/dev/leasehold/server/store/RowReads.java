package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Keeps a leader's reading of the database from holding up the requests that need none. A request
 * that does waits here: a read for its row, and a write for its keys' heads.
 *
 * <p>Handing a read to another thread costs more than a read from the operating system's cache, so
 * the role's thread does its own while they take under half of its time. The rest, in a burst or
 * from the disk, are fetched side by side.
 */
final class RowReads {
  /** Reads may run back to back for twice this long. */
  private static final long MOST_CREDIT_NANOS = 200_000;

  /** A read that takes longer has waited for the disk, which the thread must seldom do. */
  private static final long DISK_NANOS = 100_000;

  private static final int DISK_PENALTY = 16;
  private static final long MOST_DEBT_NANOS = 50_000_000;

  private static final int MOST_WAITING = 20_000;
  private static final long MOST_WAITING_BYTES = 32 << 20;
  private static final int LEAST_IN_BATCH = 4;
  private static final int MOST_IN_BATCH = 32;

  /** So many heads of one write are read on the role's thread at most. */
  private static final int FEW_KEYS = 4;

  private record Waiting(
      Caller caller, List<byte[]> claimKeys, long bytes, Runnable answer, long sinceNanos) {}

  /** While an answer runs, how long it has waited here; otherwise 0. */
  long queuedNanos;

  private final ShardState state;
  private final Env env;
  private final Queue<Waiting> waiting = new ArrayDeque<>();

  /** Those who wait or whose batch is out. One who is passed by others sends the request again. */
  private final Set<Caller> callers = new HashSet<>();

  private final List<KnownHeads.Use> uses = new ArrayList<>();
  private long waitingBytes;
  private long creditNanos = MOST_CREDIT_NANOS;
  private long countedNanos;
  private int batches;
  private boolean resuming;
  private boolean closed;

  RowReads(ShardState state, Env env) {
    this.state = state;
    this.env = env;
    this.countedNanos = env.clock().nanos();
  }

  /** Runs {@code answer}, which reads the key's row, now or when that is quick. */
  void add(Caller caller, Key key, Runnable answer) {
    if (runsOnCredit(answer)) {
      return;
    }
    byte[] claimKey = Records.claimKey(key);
    if (state.storage.areInMemory(state.heads.recordsOf(claimKey))) {
      answer.run();
    } else {
      await(new Waiting(caller, List.of(claimKey), 0, answer, countedNanos));
    }
  }

  /**
   * Returns false if the heads that a request needs are in memory. Otherwise it runs {@code again},
   * which handles the request anew, once they are.
   */
  boolean putsOff(Caller caller, Message request, Runnable again) {
    if (resuming || state.heads.knowsAll()) {
      return false;
    }
    uses.clear();
    KnownHeads.addUses(request, uses);
    uses.removeIf(use -> state.heads.knows(use.claimKey()));
    if (uses.isEmpty()) {
      return false;
    }
    // The other shards load the rest of a commit that spans them.
    List<byte[]> cold =
        uses.stream()
            .map(KnownHeads.Use::claimKey)
            .filter(claimKey -> state.holdings.has(Records.keyOf(claimKey)))
            .toList();
    Runnable load = () -> cold.forEach(state.heads::fill);
    if (cold.isEmpty() || (cold.size() <= FEW_KEYS && runsOnCredit(load))) {
      return false;
    }
    Runnable resume =
        () -> {
          load.run();
          resuming = true;
          again.run();
          resuming = false;
        };
    await(new Waiting(caller, cold, Leader.bytesIn(request), resume, env.clock().nanos()));
    return true;
  }

  private boolean runsOnCredit(Runnable read) {
    long startNanos = env.clock().nanos();
    creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + (startNanos - countedNanos) / 2);
    countedNanos = startNanos;
    if (creditNanos <= 0 || !waiting.isEmpty()) {
      return false;
    }
    read.run();
    long tookNanos = env.clock().nanos() - startNanos;
    creditNanos -=
        tookNanos < DISK_NANOS ? tookNanos : Math.min(MOST_DEBT_NANOS, DISK_PENALTY * tookNanos);
    return true;
  }

  private void await(Waiting next) {
    if (waiting.size() >= MOST_WAITING || (next.bytes > 0 && waitingBytes >= MOST_WAITING_BYTES)) {
      next.caller.busy();
    } else if (callers.add(next.caller)) {
      waiting.add(next);
      waitingBytes += next.bytes;
    }
  }

  void endTurn() {
    while (batches < Prefetcher.THREADS && !waiting.isEmpty()) {
      int share = waiting.size() / (Prefetcher.THREADS - batches);
      int most = Math.min(MOST_IN_BATCH, Math.max(LEAST_IN_BATCH, share));
      List<Waiting> batch = new ArrayList<>();
      List<byte[]> records = new ArrayList<>();
      long waitedNanos = env.clock().nanos() - waiting.element().sinceNanos;
      for (int keys = 0; keys < most && !waiting.isEmpty(); ) {
        Waiting next = waiting.remove();
        batch.add(next);
        keys += next.claimKeys.size();
        next.claimKeys.forEach(claimKey -> records.addAll(state.heads.recordsOf(claimKey)));
      }
      batches++;
      state.storage.prefetch(records, env, () -> fetched(batch, waitedNanos));
    }
  }

  private void fetched(List<Waiting> batch, long waitedNanos) {
    batches--;
    if (!closed) {
      queuedNanos = waitedNanos;
      for (Waiting next : batch) {
        callers.remove(next.caller);
        waitingBytes -= next.bytes;
        next.answer.run();
      }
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
