package dev.leasehold.internal.placement;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.protocol.Timing;

/**
 * Runs an action at the next multiple of some milliseconds on the wall clock. All members then ask
 * the directory together, where one log entry costs more than dozens of forwards.
 */
final class Rounds {
  private final Context context;
  private final long millis;
  private final Timer timer;

  Rounds(Context context, long millis, Runnable action) {
    this.context = context;
    this.millis = millis;
    timer = Timer.of(unused -> action.run());
  }

  /** Leaves out the rounds of a time in which nothing can be done. */
  void joinAfter(long nanos) {
    context.timers.set(timer, TimerWheel.looselyAfter(context.now() + nanos));
  }

  void joinNext() {
    joinOneIn(1, 0);
  }

  /** Takes part in only one round of so many. Members with different numbers take turns. */
  void joinOneIn(int rounds, long number) {
    if (!timer.isSet()) {
      long cycleMillis = rounds * millis;
      long intoCycleMillis =
          Math.floorMod(context.env.clock().wallMillis() + number % rounds * millis, cycleMillis);
      context.timers.set(
          timer, context.now() + (cycleMillis - intoCycleMillis) * Timing.MILLISECOND_NANOS);
    }
  }
}
