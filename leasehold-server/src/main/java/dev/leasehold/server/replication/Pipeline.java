package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.Task;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.log.EntryChecksum;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Chooses the thread for each step of a round of replication. JRaft would wake one thread to append
 * an entry, one to send it, one to sync it and one to apply it, and those wake-ups cost more than
 * the work. Here the thread that has the entry in hand goes on with it.
 *
 * <ul>
 *   <li>A leader's role appends and sends, in a turn of the Raft actor if that is idle and the
 *       round is small. Its sync runs beside that in the background, so that a slow disk delays
 *       neither heartbeats nor the followers' answers.
 *   <li>A follower's Raft thread appends, syncs and answers in one turn, while its disk is quick.
 *   <li>Whichever thread learns of a commit passes the entries to the role.
 * </ul>
 *
 * <p>All else, and all that may wait, goes to the background as it would in JRaft.
 */
final class Pipeline implements Rounds {
  private static final long SLOW_SYNC_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long DISTRUST_DISK_NANOS = 10_000 * Timing.MILLISECOND_NANOS;
  private static final int SMALL_ROUND_BYTES = 256 << 10;

  /** A group with fewer rounds, as the leases' is, has nothing to save for the risk of a stall. */
  private static final long BUSY_GAP_NANOS = 10 * Timing.MILLISECOND_NANOS;

  private static final ThreadLocal<boolean[]> IN_STEP =
      ThreadLocal.withInitial(() -> new boolean[1]);

  private final Env env;
  private final NodeImpl raft;
  private final FSMCaller applied;
  private final BooleanSupplier roleHasRoom;
  private final Stage appends;
  private final Stage syncs;
  private final Stage commits;
  private final Field commitType;
  private final long lastStoredIndex;
  private final ArrayDeque<Runnable> sends = new ArrayDeque<>();
  private volatile long slowDiskUntilNanos;
  private volatile long syncedNanos;
  private long receivedBytes;
  private long proposedNanos;
  private long busyNanos = Long.MIN_VALUE;

  /** Takes the stages of a node that has just started, and that nothing uses yet. */
  Pipeline(
      Env env,
      NodeImpl raft,
      Executor background,
      BooleanSupplier roleHasRoom,
      Consumer<Throwable> onFailure)
      throws ReflectiveOperationException {
    this.env = env;
    this.raft = raft;
    this.roleHasRoom = roleHasRoom;
    this.lastStoredIndex = raft.getLastLogIndex();
    this.applied = (FSMCaller) Stage.field(NodeImpl.class, "fsmCaller").get(raft);
    Object log = Stage.field(NodeImpl.class, "logManager").get(raft);
    Stage.Workers workers = new Stage.Workers(Pipeline::isInStep, background, onFailure);
    Field entry =
        Stage.field(Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure"), "entry");
    this.appends =
        new Stage(
            new Stage.Place(
                raft,
                "applyDisruptor",
                "applyQueue",
                "LogEntryAndClosureFactory",
                "LogEntryAndClosureHandler"),
            workers,
            event -> {
              if (entry.get(event) instanceof LogEntry proposed) {
                EntryChecksum.giveTo(proposed);
              }
            });
    this.commits =
        new Stage(
            new Stage.Place(
                applied, "disruptor", "taskQueue", "ApplyTaskFactory", "ApplyTaskHandler"),
            workers);
    this.commitType = Stage.field(commits.eventType(), "type");
    this.syncs =
        new Stage(
            new Stage.Place(
                log,
                "disruptor",
                "diskQueue",
                "StableClosureEventFactory",
                "StableClosureEventHandler"),
            new Stage.Workers(
                Pipeline::isInStep,
                work -> background.execute(() -> syncInBackground(work)),
                onFailure));
  }

  /** Whether this thread is in a {@link #step}, and so must not wait. */
  static boolean isInStep() {
    return IN_STEP.get()[0];
  }

  /**
   * Calls JRaft, and keeps what that queues for this thread. On the Raft thread {@link #endTurn}
   * sees to it. The work must not wait for the disk's stage, as a vote does.
   */
  static void step(Runnable work) {
    boolean[] inStep = IN_STEP.get();
    boolean outer = inStep[0];
    inStep[0] = true;
    try {
      work.run();
    } finally {
      inStep[0] = outer;
    }
  }

  @Override
  public void propose(List<Task> entries) {
    long now = env.clock().nanos();
    if (now - proposedNanos < BUSY_GAP_NANOS || isLarge(entries)) {
      busyNanos = now;
    }
    proposedNanos = now;
    step(
        () -> {
          entries.forEach(raft::apply);
          appends.run();
        });
  }

  private static boolean isLarge(List<Task> round) {
    return round.stream().mapToLong(entry -> entry.getData().remaining()).sum() > SMALL_ROUND_BYTES;
  }

  @Override
  public void follow(int bytes, Runnable append) {
    receivedBytes += bytes;
    step(append);
  }

  /** Takes, on the Raft thread, JRaft's task of sending new entries to one follower. */
  void sendSoon(Runnable send) {
    sends.add(send);
  }

  @Override
  public boolean wasBusySince(long nanos) {
    return busyNanos >= nanos;
  }

  @Override
  public boolean endTurn() {
    while (!sends.isEmpty()) {
      sends.remove().run();
    }
    if (syncs.hasWork() && !raft.isLeader(false) && isSyncQuick()) {
      sync(syncs::run);
    } else {
      passOnCommits();
    }
    // This comes last, since a commit can end a stage of a change of replicas, and append the next.
    syncs.handOff();
    receivedBytes = 0;
    return !sends.isEmpty();
  }

  private boolean isSyncQuick() {
    long now = env.clock().nanos();
    return now >= slowDiskUntilNanos
        && now - syncedNanos < BUSY_GAP_NANOS
        && receivedBytes <= SMALL_ROUND_BYTES;
  }

  private void syncInBackground(Runnable work) {
    sync(work);
    syncs.handOff();
  }

  private void sync(Runnable work) {
    long startNanos = env.clock().nanos();
    step(work);
    long now = env.clock().nanos();
    syncedNanos = now;
    if (now - startNanos > SLOW_SYNC_NANOS) {
      slowDiskUntilNanos = now + DISTRUST_DISK_NANOS;
    }
    passOnCommits();
  }

  private void passOnCommits() {
    if (commits.hasWork()) {
      step(() -> commits.runWhile(this::isQuick));
    }
  }

  /** Entries that this process appended are still in memory. Older ones are read from the disk. */
  private boolean isQuick(Object event) {
    try {
      return commitType.get(event).toString().equals("COMMITTED")
          && applied.getLastAppliedIndex() >= lastStoredIndex
          && roleHasRoom.getAsBoolean();
    } catch (IllegalAccessException e) {
      throw new LinkageError("The field was made accessible", e);
    }
  }
}
