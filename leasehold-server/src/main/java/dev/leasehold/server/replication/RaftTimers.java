package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import dev.leasehold.internal.actor.Clock;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * JRaft's timers, which it finds as a service. Its own have a thread each, wake a thousand times a
 * second, and look for a silent leader only once in an election timeout, so that it can take two to
 * notice one. These run on the replica's Raft thread.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
  /** A timer this late means that this replica was stalled, not its peers. */
  private static final long STALLED_MILLIS = 100;

  private static final ThreadLocal<Owner> STARTING = new ThreadLocal<>();

  private record Owner(
      LoopTimers timers, BooleanSupplier mayStepDown, BooleanSupplier givesUpCandidacy) {}

  /** Starts a node, which does not say who it is when it asks for its timers. */
  static boolean start(
      LoopTimers timers,
      BooleanSupplier mayStepDown,
      BooleanSupplier givesUpCandidacy,
      BooleanSupplier init) {
    STARTING.set(new Owner(timers, mayStepDown, givesUpCandidacy));
    try {
      return init.getAsBoolean();
    } finally {
      STARTING.remove();
    }
  }

  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }

  @Override
  public Scheduler getRaftScheduler(boolean shared, int threads, String name) {
    return Objects.requireNonNull(STARTING.get()).timers;
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new Watch(50, 150, () -> true);
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return new Watch(300, 500, Objects.requireNonNull(STARTING.get()).givesUpCandidacy);
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return new Watch(250, 350, Objects.requireNonNull(STARTING.get()).mayStepDown);
  }

  /** Fires after a random time, and after a stall first lets the waiting messages be read. */
  private static final class Watch implements Timer {
    private final LoopTimers timers = Objects.requireNonNull(STARTING.get()).timers;
    private final long leastMillis;
    private final long mostMillis;
    private final BooleanSupplier mayRing;

    Watch(long leastMillis, long mostMillis, BooleanSupplier mayRing) {
      this.mayRing = mayRing;
      this.leastMillis = leastMillis;
      this.mostMillis = mostMillis;
    }

    @Override
    public Timeout newTimeout(TimerTask task, long ignoredDelay, TimeUnit unit) {
      Alarm alarm = new Alarm(this, task, new AtomicBoolean());
      set(alarm);
      return alarm;
    }

    private void set(Alarm alarm) {
      long delayMillis = ThreadLocalRandom.current().nextLong(leastMillis, mostMillis);
      long lateNanos =
          Clock.SYSTEM.nanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis + STALLED_MILLIS);
      after(
          delayMillis,
          () -> {
            if (Clock.SYSTEM.nanos() > lateNanos) {
              after(2 * STALLED_MILLIS, () -> ring(alarm));
            } else {
              ring(alarm);
            }
          });
    }

    private void ring(Alarm alarm) {
      if (alarm.isCancelled() || mayRing.getAsBoolean()) {
        alarm.ring();
      } else {
        set(alarm);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // An alarm is cancelled by its own flag.
    private void after(long millis, Runnable task) {
      timers.schedule(task, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public Set<Timeout> stop() {
      return Set.of();
    }
  }

  private record Alarm(Timer timer, TimerTask task, AtomicBoolean over) implements Timeout {
    void ring() {
      try {
        if (over.compareAndSet(false, true)) {
          task.run(this);
        }
      } catch (Exception e) {
        throw new IllegalStateException("JRaft's timers catch their own failures", e);
      }
    }

    @Override
    public boolean isExpired() {
      return over.get();
    }

    @Override
    public boolean isCancelled() {
      return over.get();
    }

    @Override
    public boolean cancel() {
      return over.compareAndSet(false, true);
    }
  }
}
