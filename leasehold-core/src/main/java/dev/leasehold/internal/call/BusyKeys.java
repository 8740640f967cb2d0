package dev.leasehold.internal.call;

import dev.leasehold.Priority;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key that is offered more than it can do from filling this process and its owner. It goes
 * by the whole time of the key's writes: in a line, behind their threads' earlier writes, and at
 * the owner. A lane cannot do that, since a wait for one key says nothing of the lane's others.
 */
final class BusyKeys extends Timer {
  /** How a write's keys stand. */
  enum Load {
    QUIET,
    BUSY,
    OVERLOADED
  }

  /** A key is busy while it has so many writes in flight. */
  private static final int BUSY_WRITES = 8;

  /** A write may have to wait for a look-up, a loan and the commits of both. */
  private static final int COMMITS_BEFORE = 4;

  private static final int LIMITS_BEHIND_LOWER = 6;

  private final Context context;
  private final Callers callers;
  private final KeyCounts counts = new KeyCounts();
  private final KeyCounts lowCounts = new KeyCounts();
  private final KeyCounts highCounts = new KeyCounts();

  /** It is empty while no key's writes queue. */
  private final Map<Key, Backlog> limits = new ConcurrentHashMap<>();

  /** The lowest priority that has asked for such a key in this second or so, and in the last. */
  private volatile Priority lowest = Priority.HIGH;

  private volatile Priority lowestBefore = Priority.HIGH;

  BusyKeys(Context context, Callers callers) {
    this.context = context;
    this.callers = callers;
  }

  /** Judges a new write by the busiest of its keys. Any thread may ask. */
  Load judge(List<Key> keys, Priority priority) {
    Load load = Load.QUIET;
    for (int i = 0; i < keys.size(); i++) {
      int inFlight = counts.of(keys.get(i));
      Backlog limit = inFlight == 0 ? null : limitOf(keys.get(i));
      if (limit != null && limit.refuses(countedAs(keys.get(i), inFlight, priority))) {
        return Load.OVERLOADED;
      } else if (inFlight >= BUSY_WRITES || (limit != null && limit.hasLimit())) {
        load = Load.BUSY;
      }
    }
    return load == Load.BUSY && isNearlyFull(priority) ? Load.OVERLOADED : load;
  }

  /**
   * Returns how many of a key's writes count against one of this priority. Lower ones do not. While
   * such are being made, the rest count for less, since they may have waited behind those.
   */
  private int countedAs(Key key, int inFlight, Priority priority) {
    if (priority.compareTo(lowest) < 0) {
      lowest = priority;
    }
    if (priority.compareTo(lowest) <= 0 && priority.compareTo(lowestBefore) <= 0) {
      return inFlight;
    }
    int rivals = priority == Priority.HIGH ? highCounts.of(key) : inFlight - lowCounts.of(key);
    return (rivals - context.settings.maxInFlight() / 8) / LIMITS_BEHIND_LOWER;
  }

  /** Busy keys leave the last sixteenth of this process's room to the others. */
  private boolean isNearlyFull(Priority priority) {
    return leavesLessThan(16, priority);
  }

  /** Cold keys may have half of that, since a quiet key is cold until its owner is known. */
  boolean isFullForColdKeys(Priority priority) {
    return leavesLessThan(32, priority);
  }

  /** Floods may have half of that again. */
  boolean isFullForFloods(Priority priority) {
    return leavesLessThan(64, priority);
  }

  private boolean leavesLessThan(int part, Priority priority) {
    int most = callers.most(priority);
    return most >= part && callers.inFlight() >= most - most / part;
  }

  /** Counts a write, or with -1 its end. Any thread may. */
  void count(List<Key> keys, Priority priority, int change) {
    counts.add(keys, change);
    if (priority != Priority.NORMAL) {
      (priority == Priority.LOW ? lowCounts : highCounts).add(keys, change);
    }
  }

  private @Nullable Backlog limitOf(Key key) {
    return limits.isEmpty() ? null : limits.get(key);
  }

  /** Hears that a write has its answer. */
  void answered(WriteCall write, long nowNanos) {
    long tookNanos = nowNanos - write.startNanos;
    if (tookNanos <= Tuning.KEY_QUEUE_NANOS && limits.isEmpty()) {
      return;
    }
    long queuedNanos = backlogNanos(write, tookNanos);
    for (int i = 0; i < write.keys.size(); i++) {
      Key key = write.keys.get(i);
      Backlog limit = limitOf(key);
      if (limit == null) {
        watchIfQueued(key, queuedNanos, nowNanos);
      } else if (limit.answered(tookNanos, queuedNanos, write.timeoutNanos(), nowNanos)
          && !limit.endRound(counts.of(key), callers.areNearLimit(), nowNanos)) {
        limits.remove(key);
      }
    }
  }

  /**
   * Returns how much of a write's time was a backlog on its keys. A wait for the few commits before
   * its own is none, so a store that is only slow sets no limit.
   */
  private long backlogNanos(WriteCall write, long tookNanos) {
    long waitedNanos = Math.min(tookNanos, write.waitedNanos);
    long restNanos = Math.max(0, tookNanos - waitedNanos);
    long forCpuNanos = Math.min(restNanos, write.queuedNanos + context.env.queuedNanos());
    return Math.max(0, waitedNanos - forCpuNanos - COMMITS_BEFORE * (restNanos - forCpuNanos));
  }

  private void watchIfQueued(Key key, long queuedNanos, long nowNanos) {
    if (queuedNanos > Tuning.KEY_QUEUE_NANOS && counts.of(key) > 2) {
      limits.put(key, new Backlog(Tuning.KEY_QUEUE_NANOS, counts.of(key), nowNanos));
      tidyLater(nowNanos);
    }
  }

  private void tidyLater(long nowNanos) {
    context.timers.setBy(this, TimerWheel.looselyAfter(nowNanos + Tuning.SHEDDING_NANOS));
  }

  @Override
  protected void due(long nowNanos) {
    lowestBefore = lowest;
    lowest = Priority.HIGH;
    limits.values().removeIf(limit -> limit.isIdle(nowNanos));
    if (!limits.isEmpty()) {
      tidyLater(nowNanos);
    }
  }
}
