package dev.leasehold.internal.call;

import dev.leasehold.Priority;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.Lanes.Kind;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A lane for each owner that has lately said that writes queue there. Its writes pass that before
 * their shard's, where the quick answers of all other owners would hide its queue.
 */
final class OwnerLanes extends Timer {
  private final Router router;
  private final Context context;
  private final Callers callers;
  private final Contest contest;
  private final Consumer<PendingCall> passOn;

  /** Callers' threads read it. */
  private final Map<Address, Lanes> lanes = new ConcurrentHashMap<>();

  /** A write's bytes are counted in its shard's lane. */
  private final BytesUnderWay anyBytes = new BytesUnderWay(Long.MAX_VALUE);

  OwnerLanes(Router router, Callers callers, Contest contest, Consumer<PendingCall> passOn) {
    this.router = router;
    this.callers = callers;
    this.contest = contest;
    this.passOn = passOn;
    context = router.context;
  }

  /**
   * Hears that a write has ended. One that a later write has passed waited for its keys, and not
   * for their owner.
   */
  void ended(WriteCall write) {
    Peer owner = write.peer();
    if (owner == null) {
      return;
    }
    if (write.queuedNanos <= Tuning.QUEUE_NANOS) {
      if (!write.ranOutOfTime) {
        owner.servedAtOnce(write.admittedNanos);
      }
    } else if (!owner.hasServedAtOnceAfter(write.admittedNanos)
        && write.queuedNanos > kind(write.pass).patience(write.pass.priority, true).queueNanos) {
      // Each turn of an overrun owner is longer than the last, so more news would come too late.
      // That goes for busy keys too, whose first answers come after those of their first writes.
      Lanes ofOwner = lanes.computeIfAbsent(owner.address, unused -> new Lanes(this::newLane));
      int fitting = (int) (owner.awaited() * Tuning.QUEUE_NANOS / write.queuedNanos) + 1;
      ofOwner.of(kind(write.pass), write.pass.priority).goSlowlyFrom(fitting);
      ofOwner.of(Kind.BUSY_WRITES, write.pass.priority).goSlowlyFrom(fitting);
      tidyLater(context.now());
    }
  }

  private Lane newLane(Kind kind, Priority priority) {
    return new Lane(context, kind, priority, contest, passOn, this::cause, callers, anyBytes);
  }

  private static Kind kind(Admission.Pass pass) {
    return pass.isBusy ? Kind.BUSY_WRITES : Kind.WRITES;
  }

  /**
   * Returns the lane of any of a write's likely owners that has one. It holds while this member
   * waits to take the key, since an owner that is only overrun falls silent too.
   */
  @Nullable Lane of(WriteCall write) {
    for (int i = 0; i < write.keys.size() && !lanes.isEmpty(); i++) {
      Key key = write.keys.get(i);
      Lane lane = of(key, write.pass);
      if (lane != null && !router.host.keys.serves(key)) {
        return lane;
      }
    }
    return null;
  }

  /** Returns the lane of a key's likely owner, if that has one. Any thread may ask. */
  @Nullable Lane of(Key key, Admission.Pass pass) {
    Member owner = lanes.isEmpty() ? null : router.hints.peek(key);
    Lanes ofOwner = owner == null ? null : lanes.get(owner.address());
    return ofOwner == null ? null : ofOwner.existing(kind(pass), pass.priority);
  }

  private CallWindow.Cause cause(PendingCall timedOut) {
    Peer owner = timedOut.peer();
    return owner != null && owner.queuedNanos(context.now()) > Tuning.QUEUE_NANOS
        ? CallWindow.Cause.QUEUE
        : CallWindow.Cause.OTHER;
  }

  private void tidyLater(long nowNanos) {
    context.timers.setBy(this, TimerWheel.looselyAfter(nowNanos + Tuning.ABANDON_NANOS));
  }

  @Override
  protected void due(long nowNanos) {
    lanes.values().removeIf(Lanes::tidy);
    if (!lanes.isEmpty()) {
      tidyLater(nowNanos);
    }
  }
}
