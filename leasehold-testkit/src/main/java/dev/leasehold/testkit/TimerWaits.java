package dev.leasehold.testkit;

import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import dev.leasehold.Timers;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Looks at a cluster's timers through a member that runs none. */
final class TimerWaits {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration GAP = Duration.ofMillis(5);

  /** A listing is no snapshot, so one can miss a timer that is just sending to another shard. */
  private static final int EMPTY_LOOKS = 3;

  private final Timers timers;
  private final MovableClock clock;

  TimerWaits(Leasehold observer, MovableClock clock) {
    timers = observer.withTimeout(PATIENCE).timers();
    this.clock = clock;
  }

  Optional<Timers.Entry> next() {
    return Stream.concat(first(true).stream(), first(false).stream())
        .filter(timer -> !timer.hasRefused())
        .min(Comparator.comparing(Timers.Entry::nextTry));
  }

  private List<Timers.Entry> first(boolean failing) {
    for (String after = null; ; ) {
      Page<Timers.Entry> page = failing ? timers.failing(after, 1) : timers.waiting(after, 1);
      after = page.next();
      if (after == null || !page.items().isEmpty()) {
        return page.items();
      }
    }
  }

  /** Waits for the timers that are due now, and for all that they send. */
  void awaitDue() {
    Instant until = Instant.ofEpochMilli(clock.expiryMillis());
    long deadlineNanos = clock.nanos() + PATIENCE.toNanos();
    for (int empty = 0; empty < EMPTY_LOOKS; ) {
      Optional<Timers.Entry> due =
          next().filter(timer -> isJustSent(timer) || !timer.nextTry().isAfter(until));
      empty = due.isEmpty() ? empty + 1 : 0;
      if (due.isPresent() && clock.nanos() > deadlineNanos) {
        throw new IllegalStateException(
            "A due timer has not been tried for a minute. Has a living member registered it? "
                + due.get());
      } else if (due.isPresent()) {
        LockSupport.parkNanos(GAP.toNanos());
      }
    }
  }

  private static boolean isJustSent(Timers.Entry timer) {
    return timer.sender() != null && timer.failures() == 0;
  }
}
