package dev.leasehold.internal.owner;

import dev.leasehold.internal.key.Arrival;
import dev.leasehold.internal.key.Followers;
import dev.leasehold.internal.member.Context;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait to be taken, at the end of a turn, where a function may run.
 *
 * <p>A turn takes only a slice of other members' calls. Commits then land, and reads are answered,
 * while a backlog is worked off. If one turn took it all, its batches would fill up and its objects
 * would leave the processor's cache, and the owner would be slowest when it had most to do. See
 * journal/calls/backlogs.md.
 */
final class Arrivals {
  /** A slice has this many calls, or this part of the backlog if that is more, which bounds it. */
  private static final int SLICE_CALLS = 256;

  private static final int SLICES_IN_A_BACKLOG = 64;

  /** Something that must not pass the first so many calls that ever came. */
  private record Behind(long calls, Runnable action) {}

  private final Context context;
  private final Followers followers;
  private final Queue<Arrival> own = new ArrayDeque<>();
  private final Queue<Arrival> others = new ArrayDeque<>();
  private final Queue<Behind> behind = new ArrayDeque<>();
  private long taken;
  private int takenInTurn;

  /** When a turn last left calls to the next. */
  private long leftNanos = Long.MIN_VALUE;

  Arrivals(Context context, Followers followers) {
    this.context = context;
    this.followers = followers;
  }

  void add(Arrival call) {
    (call.isLocal ? own : others).add(call);
  }

  /** Runs an action once the calls that have come from others so far have been taken. */
  void afterOthers(Runnable action) {
    if (others.isEmpty()) {
      action.run();
    } else {
      behind.add(new Behind(taken + others.size(), action));
    }
  }

  /** Whether any call waits that a new one must not pass. */
  boolean hasAnyBefore(Arrival call) {
    return followers.hasReleased() || !(call.isLocal ? own : others).isEmpty();
  }

  boolean isEmpty() {
    return !followers.hasReleased() && own.isEmpty() && others.isEmpty() && behind.isEmpty();
  }

  /** Returns the next call, or null if this turn takes no more. */
  @Nullable Arrival next() {
    while (!behind.isEmpty() && behind.element().calls <= taken) {
      behind.remove().action.run();
    }
    Arrival call = followers.nextReleased();
    takenInTurn += call != null ? 1 : 0;
    call = call != null ? call : own.poll();
    if (call != null || takenInTurn >= Math.max(SLICE_CALLS, others.size() / SLICES_IN_A_BACKLOG)) {
      return call;
    }
    call = others.poll();
    if (call != null) {
      taken++;
      takenInTurn++;
      call.waitedUntil(leftNanos);
    }
    return call;
  }

  void endTurn() {
    takenInTurn = 0;
    if (!others.isEmpty()) {
      leftNanos = context.recentNanos();
    }
  }
}
