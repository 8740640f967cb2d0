package dev.leasehold.internal.call;

import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Ends a write once one of its keys waits for a silent owner's lease. It looks on from the side,
 * since the write may be waiting in any of several places. The key goes on being taken, so that a
 * later write finds it served.
 */
public final class FailFast extends Timer {
  private final WriteCall write;
  private final Router router;
  private final Context context;
  private @Nullable Call lookup;

  private FailFast(WriteCall write) {
    this.write = write;
    router = write.router;
    context = router.context;
  }

  /** Returns the write, which is looked at from now until it ends. */
  public static WriteCall guard(WriteCall write) {
    write.failsFast = true;
    FailFast guard = new FailFast(write);
    guard.context.timers.set(guard, guard.context.now() + Tuning.FIRST_PAUSE_NANOS);
    return write;
  }

  /**
   * Returns when a copy that is sent now must have started. If it is lost, the thread's next write
   * waits until then, so it gets only the lease for which that one would wait anyway. A living
   * owner that needs longer is sent the write again, with more time. Code that has begun by then
   * has until the call's deadline.
   */
  static long startByNanos(WriteCall write, long nowNanos) {
    return nowNanos + Math.max(Timing.LEASE_NANOS, nowNanos - write.startNanos);
  }

  @Override
  protected void due(long nowNanos) {
    if (write.hasEnded()) {
      if (lookup != null) {
        lookup.cancel();
      }
      return;
    }
    context.timers.set(this, nowNanos + Tuning.PING_NANOS / 2);
    for (Key key : write.keys) {
      Member silent = Waits.silentOwner(router, key);
      if (silent != null) {
        check(key, silent, nowNanos);
        return;
      }
    }
  }

  /** A member that has left cleanly is silent too, but the directory no longer names it. */
  private void check(Key key, Member silent, long nowNanos) {
    if (!context.hearsCoordinator(nowNanos)) {
      fail(key, silent);
    } else if (lookup == null) {
      Locator locator = Objects.requireNonNull(context.locator());
      lookup =
          locator.locate(
              key,
              placement -> {
                lookup = null;
                if (placement != null && placement.owner().id() == silent.id()) {
                  fail(key, silent);
                }
              });
    }
  }

  private void fail(Key key, Member silent) {
    if (!write.hasEnded() && !context.isAbandoned() && router.withdraw(write)) {
      router.giveUp(write, "The owner of " + key + ", " + Waits.name(silent) + ", is silent");
    }
  }
}
