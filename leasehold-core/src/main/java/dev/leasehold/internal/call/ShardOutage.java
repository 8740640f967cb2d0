package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Reach;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.rpc.LastQueue;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether one shard is down, and keeps the writes that need it from starting until it is
 * back. Such a write sends nothing, takes no key, hides no value from readers, and is sure not to
 * have been applied if its time runs out.
 *
 * <p>Calls that go unanswered prove nothing, since they may wait for an owner or for one key. They
 * only make the member {@linkplain Reach probe} the shard. The shard is down while that probe is
 * overdue, or cannot be sent for lack of a leader.
 */
final class ShardOutage {
  /** So many writes may go to other members even so, since only this one may be cut off. */
  private static final int MOST_TRIALS = 2;

  private static final long NEVER = Long.MAX_VALUE;

  private final Context context;
  private final WriteOrder order;
  private final Set<WriteCall> waiting = new LinkedHashSet<>();
  private final List<WriteCall> trials = new ArrayList<>();
  private final LastQueue readQueue = new LastQueue();

  private long answeredNanos = Long.MIN_VALUE;
  private long lateUntilNanos = Long.MIN_VALUE;

  /** When a call first needed the shard after its last answer, and when one last did. */
  private long firstNeededNanos = NEVER;

  private long lastNeededNanos;
  private @Nullable Probe probe;
  private volatile boolean isFull;

  ShardOutage(Context context, WriteOrder order) {
    this.context = context;
    this.order = order;
  }

  /** Hears that a call needs the shard for this key. */
  void needed(Key key, long nowNanos) {
    firstNeededNanos = Math.min(firstNeededNanos, nowNanos);
    lastNeededNanos = nowNanos;
    long recentNanos = nowNanos - Tuning.SLOW_SERVER_NANOS;
    if (probe == null
        && answeredNanos <= recentNanos
        && context.hasStore()
        && (firstNeededNanos <= recentNanos || lacksLeader(key))) {
      probe = new Probe(key, context.now());
    }
  }

  private boolean lacksLeader(Key key) {
    return context.store() instanceof ShardedStore sharded && sharded.lacksLeader(key);
  }

  /** Hears that the shard has answered a read, or has committed a write through any owner. */
  void answered(long nowNanos) {
    answeredNanos = nowNanos;
    end();
  }

  private void end() {
    firstNeededNanos = NEVER;
    if (probe != null) {
      if (probe.isLate) {
        lateUntilNanos = context.now();
      }
      probe.read.cancel();
      context.timers.cancel(probe);
      probe = null;
      isFull = false;
      trials.clear();
      waiting.forEach(order::reconsider);
    }
  }

  /** Hears that it has answered a caller's read, which had queued for so long. */
  void answeredRead(long queuedNanos, long nowNanos) {
    readQueue.reported(queuedNanos, nowNanos);
    answered(nowNanos);
  }

  long readQueuedNanos() {
    return readQueue.nanos(context.now());
  }

  boolean queuesLessThan(long nanos) {
    return !isLate() && readQueuedNanos() < nanos;
  }

  /** Whether a queue that has been measured, there or here, explains why its answers are slow. */
  boolean isCrowded() {
    return !isDown() && readQueuedNanos() + context.env.queuedNanos() > Tuning.STARVED_NANOS;
  }

  boolean wasLateSince(long nanos) {
    return isLate() || lateUntilNanos >= nanos;
  }

  /** Whether it owes an answer that a shard in health would have given. It may only be slow. */
  boolean isLate() {
    return probe != null && probe.isLate;
  }

  boolean isDown() {
    return probe != null && probe.hasFailed;
  }

  /** Whether the small writes that wait have filled their memory. Any thread may ask. */
  boolean isFull() {
    return isFull;
  }

  /** Whether a write may go to another member though the shard seems down. If so it is counted. */
  boolean admitsTrial(WriteCall write) {
    trials.removeIf(WriteCall::hasEnded);
    return trials.contains(write) || (trials.size() < MOST_TRIALS && trials.add(write));
  }

  void hold(WriteCall write) {
    write.outage = this;
    waiting.add(write);
  }

  void letGo(WriteCall write) {
    write.outage = null;
    waiting.remove(write);
  }

  private final class Probe extends Timer {
    final Call read;
    boolean isLate;
    boolean hasFailed;

    private final Key key;
    private final long sentNanos;
    private boolean wasOverdue;

    Probe(Key key, long nowNanos) {
      this.key = key;
      sentNanos = nowNanos;
      read = context.reach.whenHeard(context.shards.of(key), () -> answered(context.now()));
      context.timers.set(this, nowNanos + Tuning.SHARD_HEARD_NANOS);
    }

    @Override
    protected void due(long nowNanos) {
      if (waiting.isEmpty() && nowNanos - lastNeededNanos > Tuning.ABANDON_NANOS) {
        end();
        return;
      }
      boolean overdue = nowNanos - sentNanos >= Tuning.STUCK_STORE_NANOS;
      if (overdue) {
        context.troubles.storeIsLate(key, sentNanos, nowNanos);
      }
      isFull =
          nowNanos - sentNanos >= Tuning.SHEDDING_NANOS
              && waiting.stream()
                      .mapToLong(WriteCall::bytes)
                      .filter(bytes -> !Budgets.isLarge(bytes))
                      .sum()
                  >= context.settings.bytesUnderWay();
      isLate = true;
      hasFailed |= overdue || lacksLeader(key);
      context.timers.set(this, TimerWheel.looselyAfter(nowNanos + Tuning.SLOW_SERVER_NANOS));
      if (overdue && !wasOverdue) {
        wasOverdue = true;
        order.shardWentDown();
      }
    }
  }
}
