package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A role's proposals and confirmations in one term as leader, on the role's thread. When the term
 * ends this object is dropped, and all that waits in it.
 */
final class Reign<T> {
  /**
   * JRaft would refuse an entry when a queue is full, and take the next. So no more than this are
   * let past the last one that is both applied and on this replica's disk.
   */
  private static final int MAX_IN_RAFT = RaftSetup.QUEUE_SLOTS / 2;

  private static final long RETRY_NANOS = 5 * Timing.MILLISECOND_NANOS;
  private static final byte[] NO_CONTEXT = {};

  final long term;
  private final Node raft;
  private final Clock clock;
  private final Executor whileLeading;
  private final ArrayDeque<Task> held = new ArrayDeque<>();
  private final ArrayDeque<Proposal<T>> unapplied = new ArrayDeque<>();
  private List<Runnable> unconfirmed = new ArrayList<>();
  private boolean confirming;
  private long confirmNanos;

  /** JRaft fails a proposal only when the term is over, which the role hears of anyway. */
  record Proposal<T>(@Nullable T attachment) implements Closure {
    @Override
    public void run(Status status) {}
  }

  /** Takes an executor that runs a task on the role's thread unless the term has ended. */
  Reign(long term, Node raft, Clock clock, Executor whileLeading) {
    this.term = term;
    this.raft = raft;
    this.clock = clock;
    this.whileLeading = whileLeading;
  }

  void append(byte[] entry, @Nullable T attachment) {
    Proposal<T> proposal = new Proposal<>(attachment);
    unapplied.add(proposal);
    held.add(new Task(ByteBuffer.wrap(entry), proposal, term));
  }

  /** Returns the oldest proposal if it is the one that JRaft applies, or else null. */
  @SuppressWarnings("ReferenceEquality") // two proposals may have equal attachments
  @Nullable Proposal<T> applied(@Nullable Closure proposal) {
    return unapplied.peek() == proposal ? unapplied.poll() : null;
  }

  void confirm(Runnable then) {
    unconfirmed.add(then);
  }

  /** Hands this turn's work to JRaft, and returns when another turn is needed. */
  long endTurn(long appliedButUnsynced) {
    while (!held.isEmpty() && unapplied.size() - held.size() + appliedButUnsynced < MAX_IN_RAFT) {
      raft.apply(held.remove());
    }
    long nextNanos = held.isEmpty() ? Long.MAX_VALUE : clock.nanos() + RETRY_NANOS;
    if (confirming || unconfirmed.isEmpty()) {
      return nextNanos;
    }
    if (clock.nanos() < confirmNanos) {
      return Math.min(nextNanos, confirmNanos);
    }
    startRound();
    return nextNanos;
  }

  /**
   * JRaft answers once it has passed on every entry committed before, so those are applied first.
   */
  private void startRound() {
    List<Runnable> round = unconfirmed;
    unconfirmed = new ArrayList<>();
    confirming = true;
    raft.readIndex(
        ReadOnlyOption.ReadOnlySafe,
        NO_CONTEXT,
        new ReadIndexClosure(-1) {
          @Override
          public void run(Status status, long index, byte[] context) {
            whileLeading.execute(() -> endRound(round, status.isOk()));
          }
        });
  }

  private void endRound(List<Runnable> round, boolean confirmed) {
    confirming = false;
    if (confirmed) {
      round.forEach(Runnable::run);
    } else {
      unconfirmed.addAll(0, round);
      confirmNanos = clock.nanos() + RETRY_NANOS;
    }
  }
}
