package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.LongMap;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Quota;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The calls that lack nothing but an earlier write of their thread. When one transfer waits for a
 * key, all that its thread sends meanwhile wait for it. They stay {@link Arrival}s, so that they
 * can then run as a {@link Series}.
 */
public final class Followers {
  /** Budgets are in whole milliseconds, and messages differ in how long they take. */
  private static final long SLACK_NANOS = 10 * Timing.MILLISECOND_NANOS;

  private final Context context;
  private final Quota bytes;

  /** By the numbers of their calls. */
  private final LongMap<Arrival> all = new LongMap<>();

  private final Queue<Arrival> released = new ArrayDeque<>();

  Followers(Context context, Quota bytes) {
    this.context = context;
    this.bytes = bytes;
  }

  /**
   * Has a call wait until a job has run or been turned away, and returns true. A follower has no
   * timer, so it waits behind none that may outlast it.
   */
  public boolean add(Arrival call, Job behind) {
    if (endNanos(behind.arrivedNanos, behind.forward)
        > endNanos(call.nanos, call.forward) + SLACK_NANOS) {
      return false;
    }
    call.behind = behind;
    call.heldNanos = call.heldNanos != 0 ? call.heldNanos : context.recentNanos();
    behind.followers = behind.followers.isEmpty() ? new ArrayList<>() : behind.followers;
    behind.followers.add(call);
    all.put(call.forward.call(), call);
    bytes.add(behind.shard, bytesOf(call));
    return true;
  }

  private static long endNanos(long arrivedNanos, Forward forward) {
    return arrivedNanos + forward.budgetMillis() * Timing.MILLISECOND_NANOS;
  }

  private static long bytesOf(Arrival call) {
    return (long) Jobs.JOB_BYTES + ((Ask.Run) call.forward.ask()).argument().size();
  }

  @Nullable Arrival get(long call) {
    return all.isEmpty() ? null : all.get(call);
  }

  /** Ends the wait of those behind a job. */
  void release(Job job) {
    for (Arrival call : job.followers) {
      call.behind = null;
      bytes.add(job.shard, -bytesOf(call));
      released.add(call);
    }
    job.followers = List.of();
  }

  public boolean hasReleased() {
    return !released.isEmpty();
  }

  /** Returns the next call whose wait is over. It must be looked at as if it had just come. */
  public @Nullable Arrival nextReleased() {
    Arrival call = released.poll();
    if (call != null) {
      all.remove(call.forward.call());
    }
    return call;
  }
}
