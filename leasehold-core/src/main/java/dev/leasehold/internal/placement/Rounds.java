package dev.leasehold.internal.placement;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;

/**
 * Runs an action at the next multiple of {@link Tuning#ROUND_MILLIS} on the wall clock. All members
 * then ask the directory together, where one log entry costs more than dozens of forwards.
 */
final class Rounds {
  private final Context context;
  private final Timer timer;

  Rounds(Context context, Runnable action) {
    this.context = context;
    timer = Timer.of(unused -> action.run());
  }

  void joinNext() {
    if (!timer.isSet()) {
      long intoRoundMillis = Math.floorMod(context.env.clock().wallMillis(), Tuning.ROUND_MILLIS);
      context.timers.set(
          timer,
          context.now() + (Tuning.ROUND_MILLIS - intoRoundMillis) * Timing.MILLISECOND_NANOS);
    }
  }
}
