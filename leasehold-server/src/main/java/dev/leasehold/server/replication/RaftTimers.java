package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import dev.leasehold.internal.actor.Clock;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * JRaft's timers, which it finds as a service. Its own wake a thousand times a second each, and
 * look for a silent leader only once in an election timeout, so that it can take two to notice one.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
  /** A timer this late means that this process was stalled, not its peers. */
  private static final long STALLED_MILLIS = 100;

  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new Watch(name, 50, 150);
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return new Watch(name, 300, 500);
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return new Watch(name, 250, 350);
  }

  /** Fires after a random time, and after a stall first lets the waiting messages be read. */
  private static final class Watch extends DefaultTimer {
    private final long leastMillis;
    private final long mostMillis;

    Watch(String name, long leastMillis, long mostMillis) {
      super(1, name);
      this.leastMillis = leastMillis;
      this.mostMillis = mostMillis;
    }

    @Override
    public Timeout newTimeout(TimerTask task, long ignoredDelay, TimeUnit unit) {
      long delayMillis = ThreadLocalRandom.current().nextLong(leastMillis, mostMillis);
      long lateNanos =
          Clock.SYSTEM.nanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis + STALLED_MILLIS);
      AtomicReference<Timeout> scheduled = new AtomicReference<>();
      TimerTask watchful =
          timeout -> {
            if (Clock.SYSTEM.nanos() > lateNanos) {
              Thread.sleep(2 * STALLED_MILLIS);
              Timeout own = scheduled.get();
              if (own != null && own.isCancelled()) {
                return;
              }
            }
            task.run(timeout);
          };
      Timeout timeout = super.newTimeout(watchful, delayMillis, TimeUnit.MILLISECONDS);
      scheduled.set(timeout);
      return timeout;
    }
  }
}
