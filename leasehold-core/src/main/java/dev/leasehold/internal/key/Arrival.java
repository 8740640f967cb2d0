package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that has reached its key's owner, and is not yet a {@link Job} or in a {@link Series}. */
public final class Arrival {
  /** What its function did to some values, and from when until when it ran. */
  record Ran(List<Value> inputs, Effect effect, long beganNanos, long endedNanos) {}

  /** The caller, which may be this member. */
  public final Address from;

  public final Forward forward;
  public final boolean isLocal;
  public final long nanos;

  /** When it must have started by, on this member's clock. */
  public final long expiresNanos;

  /** About when it reached the socket. */
  final long reachedNanos;

  /** How long it has waited for turns that took other calls. */
  long backlogNanos;

  /** The job that it waits behind as one of the {@link Followers}, if it does. */
  @Nullable Job behind;

  /** When it began to wait there; 0 if it never has. */
  long heldNanos;

  /** Its job, if another has had to name it while it was a follower. */
  @Nullable Job job;

  @Nullable Ran ran;

  /** The loans that came with it, once it has been about to run on them. */
  List<Borrowed> loans = List.of();

  /** Makes one for a call that comes now. */
  public Arrival(Context context, Address from, Forward forward, boolean isLocal) {
    this.from = from;
    this.forward = forward;
    this.isLocal = isLocal;
    nanos = context.recentNanos();
    reachedNanos = isLocal ? nanos : nanos - context.recentQueuedNanos();
    long leftMillis = forward.budgetMillis();
    if (forward.startByMillis() != Forward.ANY_TIME) {
      leftMillis = Math.min(leftMillis, forward.startByMillis() - context.recentSteadyMillis());
    }
    expiresNanos = nanos + Math.max(0, leftMillis) * Timing.MILLISECOND_NANOS;
  }

  /** Hears when the last turn that did not take it has ended, if there was one. */
  public void waitedUntil(long untilNanos) {
    backlogNanos = untilNanos > nanos ? untilNanos - nanos : 0;
  }

  public List<Borrowed> loans() {
    return loans;
  }

  public boolean hasJob() {
    return job != null;
  }

  /** Whether it was withdrawn while it was a follower. */
  public boolean isAnswered() {
    return job != null && job.isAnswered();
  }

  /** Keeps what its function did, for the job that it needs after all. */
  public void ran(List<Value> inputs, Effect effect, long beganNanos, long endedNanos) {
    ran = new Ran(inputs, effect, beganNanos, endedNanos);
  }
}
