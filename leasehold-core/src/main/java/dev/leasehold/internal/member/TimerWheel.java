package dev.leasehold.internal.member;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All of an engine's timers. Nearly every one is cancelled within a millisecond, so setting and
 * cancelling take constant time, and a cancelled timer never wakes the engine.
 */
public final class TimerWheel {
  /** A timer runs up to one tick late, and never early. */
  public static final long TICK_NANOS = 1L << 21;

  /** Timers that need not be exact run together, at multiples of this, and share a wake-up. */
  public static final long LOOSE_NANOS = 1L << 27;

  private static final int SLOTS = 2048;

  /** The oldest timer of each slot's circular list. */
  private final @Nullable Timer[] slots = new Timer[SLOTS];

  private final long[] usedSlots = new long[SLOTS / Long.SIZE];
  private int size;

  /** The tick that is running, or ran last. All timers are within one turn of the wheel from it. */
  private long tick;

  /** Returns the first shared wake-up after a time. */
  public static long looselyAfter(long nanos) {
    return looselyBefore(nanos) + LOOSE_NANOS;
  }

  /** Returns the last shared wake-up up to a time. */
  public static long looselyBefore(long nanos) {
    return nanos & -LOOSE_NANOS;
  }

  /** Sets a timer, in place of any time that it had. */
  public void set(Timer timer, long dueNanos) {
    cancel(timer);
    // One that is due after a whole turn waits in the last slot, and is set again from there.
    long at = Math.min(Math.max(dueNanos / TICK_NANOS, tick) + 1, tick + SLOTS - 1);
    int slot = (int) at & (SLOTS - 1);
    timer.slot = slot;
    timer.dueNanos = dueNanos;
    size++;
    Timer first = slots[slot];
    if (first == null) {
      slots[slot] = timer;
      usedSlots[slot / Long.SIZE] |= 1L << slot;
      link(timer, timer);
    } else {
      link(Objects.requireNonNull(first.previous), timer);
      link(timer, first);
    }
  }

  /** Sets a timer, unless it is set for an earlier time. */
  public void setBy(Timer timer, long dueNanos) {
    if (!timer.isSet() || dueNanos < timer.dueNanos) {
      set(timer, dueNanos);
    }
  }

  public void cancel(Timer timer) {
    if (!timer.isSet()) {
      return;
    }
    int slot = timer.slot;
    Timer next = Objects.requireNonNull(timer.next);
    if (next == timer) {
      slots[slot] = null;
      usedSlots[slot / Long.SIZE] &= ~(1L << slot);
    } else {
      link(Objects.requireNonNull(timer.previous), next);
      if (slots[slot] == timer) {
        slots[slot] = next;
      }
    }
    timer.previous = null;
    timer.next = null;
    timer.slot = Timer.UNSET;
    size--;
  }

  /** Runs the timers that are due, and returns whether there was any. */
  public boolean run(long nowNanos) {
    long present = nowNanos / TICK_NANOS;
    boolean any = false;
    for (long at = nextTick(); at <= present; at = nextTick()) {
      tick = at;
      Timer timer = Objects.requireNonNull(slots[(int) at & (SLOTS - 1)]);
      cancel(timer);
      if (timer.dueNanos > nowNanos) {
        set(timer, timer.dueNanos);
      } else {
        any = true;
        timer.due(nowNanos);
      }
    }
    tick = Math.max(tick, present);
    return any;
  }

  /** Returns when {@link #run} has something to do; {@link Long#MAX_VALUE} if no timer is set. */
  public long nextNanos() {
    return size == 0 ? Long.MAX_VALUE : nextTick() * TICK_NANOS;
  }

  private long nextTick() {
    if (size == 0) {
      return Long.MAX_VALUE;
    }
    long at = tick;
    while (true) {
      int slot = (int) at & (SLOTS - 1);
      long later = usedSlots[slot / Long.SIZE] >>> slot;
      if (later != 0) {
        return at + Long.numberOfTrailingZeros(later);
      }
      at += Long.SIZE - slot % Long.SIZE;
    }
  }

  private static void link(Timer before, Timer after) {
    before.next = after;
    after.previous = before;
  }
}
