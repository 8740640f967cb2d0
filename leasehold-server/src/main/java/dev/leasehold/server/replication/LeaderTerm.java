package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import dev.leasehold.internal.protocol.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A role's proposals and confirmations in one term as leader, on the role's thread. When the term
 * ends this object is dropped, and all that waits in it.
 */
final class LeaderTerm<T> {
  /**
   * JRaft would refuse an entry when a queue is full, and take the next. So no more than this are
   * let past the last one that is both applied and on this replica's disk.
   */
  private static final int MAX_IN_RAFT = RaftSetup.QUEUE_SLOTS / 2;

  private static final long HUNG_DISK_NANOS = 3000 * Timing.MILLISECOND_NANOS;
  private static final long RETRY_NANOS = 5 * Timing.MILLISECOND_NANOS;

  /**
   * A round of replication costs three syncs, whatever it carries, so one starts when the last has
   * ended. But it waits no longer than this, which keeps a slow network's pipeline full.
   */
  private static final long ROUND_GAP_NANOS = 1_500_000;

  /** Where writers queue, rounds start at least this far apart, so that more of them share each. */
  private static final long LEAST_GAP_NANOS = 1_000_000;

  private static final byte[] NO_CONTEXT = {};

  final long term;
  private final NodeImpl raft;
  private final Consumer<List<Task>> propose;
  private final LongSupplier nanos;
  private final Executor whileLeading;
  private final ArrayDeque<Task> held = new ArrayDeque<>();
  private final ArrayDeque<Proposal<T>> unapplied = new ArrayDeque<>();
  private List<Runnable> unconfirmed = new ArrayList<>();
  private @Nullable Configuration changingFrom;
  private boolean gathering;
  private boolean queued;
  private boolean crowded;

  private long steadyNanos;
  private boolean confirming;
  private long confirmNanos;
  private long proposedNanos;

  /** JRaft fails a proposal only when the term is over, which the role hears of anyway. */
  record Proposal<T>(@Nullable T attachment) implements Closure {
    @Override
    public void run(Status status) {}
  }

  /** Takes an executor that runs a task on the role's thread unless the term has ended. */
  LeaderTerm(
      long term,
      NodeImpl raft,
      Consumer<List<Task>> propose,
      LongSupplier nanos,
      Executor whileLeading) {
    this.term = term;
    this.raft = raft;
    this.propose = propose;
    this.nanos = nanos;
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

  boolean isSettled() {
    return unapplied.isEmpty() && unconfirmed.isEmpty() && !confirming && changingFrom == null;
  }

  boolean isCommitting() {
    return isRoundUnderWay() || changingFrom != null;
  }

  /** A round's heartbeats carry the index up to which the log is committed. */
  void announceCommits() {
    startRound();
  }

  /** A lease that one list of replicas gave says nothing of elections among another. */
  boolean hasSteadyReplicas() {
    return changingFrom == null && (steadyNanos == 0 || nanos.getAsLong() >= steadyNanos);
  }

  boolean wouldHold() {
    gathering = nanos.getAsLong() < nextRoundNanos();
    return gathering;
  }

  private long nextRoundNanos() {
    return isRoundUnderWay()
        ? proposedNanos + ROUND_GAP_NANOS
        : crowded ? proposedNanos + LEAST_GAP_NANOS : 0;
  }

  private boolean isRoundUnderWay() {
    return unapplied.size() > held.size();
  }

  void confirm(Runnable then) {
    unconfirmed.add(then);
  }

  /**
   * Changes the group's replicas, unless a change is under way. {@code done} runs on any thread.
   */
  void setReplicas(Configuration replicas, Runnable done) {
    if (changingFrom == null) {
      changingFrom = raft.getCurrentConf();
      raft.changePeers(
          replicas,
          outcome -> {
            whileLeading.execute(
                () -> {
                  changingFrom = null;
                  steadyNanos = nanos.getAsLong() + VotePromise.NANOS;
                });
            if (outcome.isOk()) {
              done.run();
            }
          });
    }
  }

  /** Hands this turn's work to JRaft, and returns when another turn is needed. */
  long endTurn(long appliedButUnsynced) throws IOException {
    // One writer that waits for each answer never finds a round under way, and is not held.
    queued |= isRoundUnderWay() && (gathering || !held.isEmpty());
    long nextNanos =
        !held.isEmpty()
            ? propose(appliedButUnsynced)
            : gathering ? nextRoundNanos() : Long.MAX_VALUE;
    gathering = false;
    if (confirming || unconfirmed.isEmpty()) {
      return nextNanos;
    }
    if (nanos.getAsLong() < confirmNanos) {
      return Math.min(nextNanos, confirmNanos);
    }
    startRound();
    return nextNanos;
  }

  private long propose(long appliedButUnsynced) throws IOException {
    long now = nanos.getAsLong();
    int inRaft = unapplied.size() - held.size();
    if (now < nextRoundNanos()) {
      return nextRoundNanos();
    }

    if (appliedButUnsynced >= MAX_IN_RAFT && now - proposedNanos > HUNG_DISK_NANOS) {
      throw new IOException("This leader's disk is far behind its followers', and holds up writes");
    }
    List<Task> round = new ArrayList<>();
    while (!held.isEmpty() && inRaft + round.size() + appliedButUnsynced < MAX_IN_RAFT) {
      round.add(held.remove());
    }
    if (!round.isEmpty()) {
      propose.accept(round);
      crowded = queued;
      queued = false;
      proposedNanos = now;
    }
    return held.isEmpty() ? Long.MAX_VALUE : now + RETRY_NANOS;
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
    // Midway through a change JRaft asks only the new replicas, while the old could elect another.
    boolean midChange = changingFrom != null && !changingFrom.equals(raft.getCurrentConf());
    if (confirmed && !midChange) {
      round.forEach(Runnable::run);
    } else {
      unconfirmed.addAll(0, round);
      confirmNanos = nanos.getAsLong() + RETRY_NANOS;
    }
  }
}
