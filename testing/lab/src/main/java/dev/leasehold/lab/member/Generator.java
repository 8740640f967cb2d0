package dev.leasehold.lab.member;

import dev.leasehold.lab.load.Draws;
import dev.leasehold.lab.load.Write;
import dev.leasehold.lab.measure.Meter;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Offers a member's traffic in an open loop. Arrivals are Poisson and fall due on the next tick of
 * 1 ms, whatever became of earlier ones, and the thread sleeps until the next tick that has any.
 */
final class Generator implements Runnable, Draws.Sink {
  private static final long TICK_NANOS = 1_000_000;
  private static final int TICKS_PER_SECOND = 1000;

  /** A new rate takes effect within one step. The thread sleeps through steps with no arrival. */
  private static final int LONGEST_STEP_TICKS = 20;

  private final Draws traffic;
  private final Caller caller;
  private final int maxInFlight;
  private final boolean alwaysOverloading;
  private final long originNanos;
  private final ConcurrentSkipListMap<Long, Double> rateChanges = new ConcurrentSkipListMap<>();
  private volatile long offeredUpToNanos;
  private volatile Presence presence = Presence.LEFT;
  private volatile @Nullable Thread thread;
  private volatile boolean overloading;
  private long dueNanos;
  private boolean shedding;

  /** Whether a member's players are with it. */
  private enum Presence {
    HERE,
    /** They have gone to others, but it goes on calling, to show any stale answer that it gives. */
    FAILED,
    LEFT
  }

  Generator(Draws traffic, Caller caller, int maxInFlight, boolean overloading, long originNanos) {
    this.alwaysOverloading = overloading;
    this.maxInFlight = maxInFlight;
    this.traffic = traffic;
    this.caller = caller;
    this.originNanos = originNanos;
  }

  /** Sets the whole fleet's operations a second, from a time on. */
  void offer(long fromNanos, double rate) {
    rateChanges.put(fromNanos, rate);
    LockSupport.unpark(thread);
  }

  void setOverloading(boolean now) {
    overloading = now;
  }

  /**
   * Far past its own capacity, a load that did not shed early would send only calls long overdue.
   */
  private long shedAfterNanos() {
    return alwaysOverloading || overloading ? 100 * TICK_NANOS : Meter.DEADLINE_NANOS;
  }

  void setAway(int member, Set<Integer> failed, Set<Integer> left) {
    Set<Integer> away = new HashSet<>(failed);
    away.addAll(left);
    traffic.setAway(away);
    caller.time(originNanos, !failed.contains(member));
    presence =
        left.contains(member)
            ? Presence.LEFT
            : failed.contains(member) ? Presence.FAILED : Presence.HERE;
  }

  /** Whether everything that was due before this time has been sent or shed. */
  boolean hasPassed(long nanos) {
    LockSupport.unpark(thread);
    return offeredUpToNanos - nanos >= 0;
  }

  @Override
  public void run() {
    thread = Thread.currentThread();
    // Members' ticks are out of step, as those of separate game servers would be.
    SplittableRandom random = new SplittableRandom(traffic.arrivalSeed());
    dueNanos = System.nanoTime() + random.nextLong(TICK_NANOS);
    // The gap to the next arrival, counted in mean gaps so that the rate may change meanwhile.
    double gap = random.nextExponential();
    double rate = 0;
    double perTick = 0;
    while (!Thread.currentThread().isInterrupted()) {
      long lateNanos = System.nanoTime() - dueNanos;
      if (lateNanos < 0) {
        LockSupport.parkNanos(emptyNanos(gap, perTick) - lateNanos);
        continue;
      }
      int draws = 0;
      for (; gap <= 0; draws++) {
        gap += random.nextExponential();
      }
      offerTick(draws, lateNanos);
      offeredUpToNanos = dueNanos;
      while (!rateChanges.isEmpty() && rateChanges.firstKey() <= dueNanos + TICK_NANOS) {
        rate = rateChanges.pollFirstEntry().getValue();
      }
      perTick = rate * traffic.drawsPerOperation() / TICKS_PER_SECOND;
      long ticks = (long) Math.min(LONGEST_STEP_TICKS, Math.ceil(gap / perTick));
      gap -= ticks * perTick;
      dueNanos += ticks * TICK_NANOS;
    }
  }

  /** Returns for how long after the next step no call arrives, and the rate stays the same. */
  private long emptyNanos(double gap, double perTick) {
    long nanos =
        gap <= 0 ? 0 : (long) (Math.min(TICKS_PER_SECOND, Math.ceil(gap / perTick)) * TICK_NANOS);
    return rateChanges.isEmpty()
        ? nanos
        : Math.max(0, Math.min(nanos, rateChanges.firstKey() - dueNanos));
  }

  private void offerTick(int draws, long lateNanos) {
    traffic.advanceTo(dueNanos - originNanos);
    Presence now = presence;
    boolean backlogOfNobody = now == Presence.FAILED && lateNanos > 100 * TICK_NANOS;
    if (now != Presence.LEFT && !backlogOfNobody) {
      shedding = lateNanos > shedAfterNanos() || caller.inFlight() >= maxInFlight;
      for (int i = 0; i < draws; i++) {
        traffic.draw(this);
      }
    }
  }

  @Override
  public void read(int key) {
    if (shedding) {
      caller.shed(false, key, dueNanos);
    } else {
      var unused = caller.read(key, dueNanos);
    }
  }

  @Override
  public void write(Write write, boolean withRequestId) {
    if (shedding) {
      caller.shed(true, write.key(), dueNanos);
    } else {
      var unused = caller.write(write, withRequestId, dueNanos);
    }
  }
}
