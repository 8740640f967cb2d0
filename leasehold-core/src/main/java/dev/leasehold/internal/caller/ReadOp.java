package dev.leasehold.internal.caller;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * A read that this process's heap could not answer. It goes to the owner and, if the owner is slow
 * or silent, to the store as well; the first answer wins.
 */
public final class ReadOp extends Op {
  private static final long PATIENCE_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** Leaves time for the directory to say that a silent owner has left already. */
  private static final long SILENT_PATIENCE_NANOS = 10 * Timing.MILLISECOND_NANOS;

  private final Completion<Value> completion;
  private long patienceNanos = PATIENCE_NANOS;
  private DirectReads.@Nullable Flight direct;

  public ReadOp(Key key, Completion<Value> completion) {
    super(key);
    this.completion = completion;
  }

  @Override
  Ask ask(Router router, Member owner) {
    return Ask.Plain.READ;
  }

  @Override
  void answered(Router router, Result result) {
    if (result instanceof Result.Found found) {
      succeed(router, found.value());
    } else if (result == Result.Plain.NO_LEASE) {
      patienceNanos = 0;
      router.pause(this, PATIENCE_NANOS);
    } else {
      throw unexpected(result);
    }
  }

  @Override
  void ownerIsSilent() {
    patienceNanos = SILENT_PATIENCE_NANOS;
  }

  @Override
  void tick(Router router, long nowNanos) {
    if (direct == null
        && nowNanos - router.beganNanos(this) >= patienceNanos
        && !router.host.hasJustClaimed(key, nowNanos)) {
      direct =
          router.directReads.join(
              key, router.beganNanos(this), () -> takeStored(router, router.context.now()));
    }
    takeStored(router, nowNanos);
  }

  private void takeStored(Router router, long nowNanos) {
    Value stored = direct == null || done ? null : direct.value(nowNanos);
    if (stored == null) {
      return;
    }
    // It goes on while the owner says nothing, or keys that are only read would never be taken.
    if (router.awaitsQuietPeer(this)) {
      completion.succeed(stored);
    } else {
      succeed(router, stored);
    }
  }

  private void succeed(Router router, Value value) {
    router.end(this);
    completion.succeed(value);
  }

  @Override
  void giveUp(String reason) {
    completion.fail(new NotAppliedException(reason));
  }
}
