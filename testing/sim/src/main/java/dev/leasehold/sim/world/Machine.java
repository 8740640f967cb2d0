package dev.leasehold.sim.world;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Until;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A host with two clocks of its own, which can be paused with all that runs on it. */
public final class Machine implements Clock {
  /** The wall time, on a correct clock, at which every run starts. */
  public static final long START_MILLIS = 1_800_000_000_000L;

  private final World world;
  private final String name;
  private final double rate;
  private long offsetNanos;
  private long wallOffsetMillis;
  private long highestWallMillis;
  private long jumpedNanos = -1;
  private long pausedUntil;
  private long suspendedAtNanos = Long.MAX_VALUE;
  private long stalledUntil;
  private long stallNanos;
  private int readsBeforeStall;
  private @Nullable Cores cores;
  private long sharesCoresUntil;
  private int waitingForCores;

  /** Each difference that there has been between the two clocks. */
  private final List<Long> gaps = new ArrayList<>();

  private int gapsBeforeSuspension;

  /** Creates one whose monotonic clock runs at {@code rate} times the true speed. */
  public Machine(World world, String name, double rate) {
    this.world = world;
    this.name = name;
    this.rate = rate;
    this.offsetNanos = world.between(1, 1000 * World.SECOND);
    gaps.add(gapMillis());
  }

  public String name() {
    return name;
  }

  @Override
  public long nanos() {
    return read(this::peekNanos);
  }

  @Override
  public long wallMillis() {
    return read(this::peekWallMillis);
  }

  /** Reads the monotonic clock from outside, where no stall can strike. */
  public long peekNanos() {
    return offsetNanos + (long) (world.now() * rate);
  }

  /**
   * Returns the least that a thread can yet read from the monotonic clock. While the machine is
   * suspended that is where the clock stopped, though it is set back only at the end.
   */
  public long leastNanosToCome() {
    return Math.min(peekNanos(), suspendedAtNanos);
  }

  /** Reads the wall clock from outside, where no stall can strike. */
  public long peekWallMillis() {
    return START_MILLIS + wallOffsetMillis + (long) (world.now() * rate) / World.MILLISECOND;
  }

  public void jumpWallClock(long millis) {
    world.trace(() -> "FAULT " + name + "'s wall clock jumps by " + millis + " ms");
    highestWallMillis = highestWallMillis();
    jumpedNanos = world.now();
    wallOffsetMillis += millis;
    keepSuspensionsVisible();
  }

  /** Returns the latest time that its wall clock has ever shown. */
  public long highestWallMillis() {
    return Math.max(highestWallMillis, peekWallMillis());
  }

  /** Returns when its wall clock last jumped, or -1. */
  public long jumpedNanos() {
    return jumpedNanos;
  }

  /** Stops every thread, while the clocks go on. */
  public void pause(long nanos) {
    world.trace(() -> "FAULT " + name + " pauses for " + nanos / World.MILLISECOND + " ms");
    pausedUntil = Math.max(pausedUntil, world.now() + nanos);
  }

  /** Stops every thread and the monotonic clock, while the wall clock goes on. */
  public void suspend(long nanos) {
    if (!paused() && !world.stalling()) {
      pause(nanos);
      suspendedAtNanos = peekNanos();
      world.after(
          nanos - 1,
          () -> {
            offsetNanos -= (long) (nanos * rate);
            suspendedAtNanos = Long.MAX_VALUE;
            gapsBeforeSuspension = gaps.size();
            keepSuspensionsVisible();
          });
    }
  }

  /**
   * Nothing can notice a suspension after which the two clocks are as far apart as they were at
   * some time before it. The promises assume that away, so the wall clock is then moved on.
   */
  private void keepSuspensionsVisible() {
    while (gaps.subList(0, gapsBeforeSuspension).stream()
        .anyMatch(gap -> Math.abs(gap - gapMillis()) <= Until.DISAGREEMENT_MILLIS + 2)) {
      wallOffsetMillis++;
    }
    gaps.add(gapMillis());
  }

  private long gapMillis() {
    return wallOffsetMillis - offsetNanos / World.MILLISECOND;
  }

  /**
   * Makes a thread stall in mid-call, just before or just after a reading of a clock: the one that
   * follows the next {@code skipped}. Other threads go on.
   */
  public void stallInClock(int skipped, long nanos) {
    readsBeforeStall = skipped;
    stallNanos = nanos;
  }

  public boolean paused() {
    return world.now() < pausedUntil;
  }

  /** Returns when the latest pause ends or ended. */
  public long pausedUntil() {
    return pausedUntil;
  }

  /** Returns when the latest pause, or one thread's stall or wait for a core, ends or ended. */
  public long disturbedUntil() {
    return Math.max(Math.max(pausedUntil, stalledUntil), waitingForCores > 0 ? world.now() : 0);
  }

  /** Has its turns cost CPU for a time. Otherwise they are free. */
  public void runOn(Cores shared, long nanos) {
    world.trace(() -> "FAULT " + name + " shares cores for " + nanos / World.MILLISECOND + " ms");
    cores = shared;
    sharesCoresUntil = world.now() + nanos;
  }

  /** Runs a thread's next turn once its last, which had so many messages, has been paid for. */
  void schedule(int messages, Runnable turn) {
    if (cores == null || world.now() >= sharesCoresUntil) {
      world.after(world.random().nextLong(5, 100) * World.MICROSECOND, turn);
      return;
    }
    waitingForCores++;
    cores.spend(
        messages,
        () -> {
          waitingForCores--;
          stalledUntil = Math.max(stalledUntil, world.now());
          turn.run();
        });
  }

  /** Returns the true time that passes until the monotonic clock shows a reading. */
  long delayUntil(long readingNanos) {
    return Math.max(0, (long) ((readingNanos - peekNanos()) / rate) + 2);
  }

  private long read(LongSupplier clock) {
    Mishaps.reach(Mishaps.Point.CLOCK);
    long before = clock.getAsLong();
    if (stallNanos == 0 || world.stalling() || readsBeforeStall-- > 0) {
      return before;
    }
    long nanos = stallNanos;
    stallNanos = 0;
    stalledUntil = world.now() + nanos;
    world.trace(() -> "FAULT a thread of " + name + " stalls " + nanos / World.MILLISECOND + " ms");
    world.stall(nanos);
    return world.chance(0.5) ? before : clock.getAsLong();
  }

  @Override
  public String toString() {
    return name;
  }
}
