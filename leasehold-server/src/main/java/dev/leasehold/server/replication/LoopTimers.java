package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.Scheduler;
import dev.leasehold.internal.actor.Clock;
import java.util.PriorityQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Runs JRaft's delayed tasks in the turns of a replica's Raft thread. Any thread may add one. */
final class LoopTimers implements Scheduler {
  private final Executor raftThread;
  private final PriorityQueue<Due> waiting = new PriorityQueue<>();

  LoopTimers(Executor raftThread) {
    this.raftThread = raftThread;
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    Due due = new Due(task, Clock.SYSTEM.nanos() + unit.toNanos(delay));
    raftThread.execute(() -> waiting.add(due));
    return due;
  }

  /** Runs the tasks that are due. */
  void run(long nowNanos) {
    while (nextNanos() <= nowNanos) {
      waiting.remove().run();
    }
  }

  long nextNanos() {
    while (!waiting.isEmpty() && waiting.element().isCancelled()) {
      waiting.remove();
    }
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().nanos;
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long first, long gap, TimeUnit unit) {
    throw new UnsupportedOperationException("A node repeats its tasks by itself");
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long first, long gap, TimeUnit unit) {
    return scheduleAtFixedRate(task, first, gap, unit);
  }

  /** The tasks end with the thread. */
  @Override
  public void shutdown() {}

  private static final class Due extends FutureTask<Void> implements ScheduledFuture<Void> {
    final long nanos;

    Due(Runnable task, long nanos) {
      super(task, null);
      this.nanos = nanos;
    }

    /** An interrupt would close the log's file under the Raft thread. */
    @Override
    public boolean cancel(boolean interrupt) {
      return super.cancel(false);
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(nanos - Clock.SYSTEM.nanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(nanos, ((Due) other).nanos);
    }
  }
}
