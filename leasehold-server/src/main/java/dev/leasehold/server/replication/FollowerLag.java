package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.Timing;
import java.util.function.Consumer;

/**
 * Tells whether a follower is far behind its leader. It notes what the leader has committed, and
 * times how long the follower takes to apply that. So it depends on no rate or size of entries.
 */
final class FollowerLag {
  static final long FAR_NANOS = 5 * Timing.SECOND_NANOS;

  private final Consumer<Boolean> onChange;

  /** The index that is being timed, or 0. */
  private long goal;

  private long sinceNanos;
  private boolean farBehind;

  FollowerLag(Consumer<Boolean> onChange) {
    this.onChange = onChange;
  }

  /** Takes what a message of the leader says. */
  void heard(long committedIndex, long appliedIndex, long nowNanos) {
    boolean overdue = goal != 0 && nowNanos - sinceNanos > FAR_NANOS;
    if (appliedIndex >= committedIndex) {
      goal = 0;
      set(false);
    } else if (appliedIndex >= goal) {
      set(overdue);
      goal = committedIndex;
      sinceNanos = nowNanos;
    } else if (overdue) {
      set(true);
    }
  }

  private void set(boolean isFarBehind) {
    if (farBehind != isFarBehind) {
      farBehind = isFarBehind;
      onChange.accept(isFarBehind);
    }
  }
}
