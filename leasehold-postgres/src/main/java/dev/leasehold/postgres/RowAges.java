package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells how old a row is at least, with no wall clock. A snapshot names the transactions that had
 * ended when it was taken. So a row that one of them wrote is older than the snapshot, whose age
 * this process has on its own monotonic clock.
 */
final class RowAges {
  private static final long WANTED_NANOS =
      Timing.surelyAfter(Timing.SHOW_OLD_VALUE_MILLIS * Timing.MILLISECOND_NANOS);
  private static final long GAP_NANOS = 10 * Timing.MILLISECOND_NANOS;

  private final LongSupplier clock;
  private final ArrayDeque<Seen> recent = new ArrayDeque<>();
  private @Nullable Seen old;

  private record Seen(String snapshot, long atNanos) {}

  /** A snapshot, or null if there is none yet, and the time that has surely passed since. */
  record Old(@Nullable String snapshot, long nanos) {}

  RowAges(LongSupplier clock) {
    this.clock = clock;
  }

  /** Takes the snapshot from an answer that has just come. */
  synchronized void saw(String snapshot) {
    long now = clock.getAsLong();
    age(now);
    if (recent.isEmpty() || now - recent.getLast().atNanos >= GAP_NANOS) {
      recent.add(new Seen(snapshot, now));
    }
  }

  /** Returns the newest snapshot that is old enough to spare a reader its whole wait. */
  synchronized Old old() {
    long now = clock.getAsLong();
    age(now);
    return old == null
        ? new Old(null, 0)
        : new Old(old.snapshot, Timing.surelyWithin(now - old.atNanos));
  }

  private void age(long now) {
    while (!recent.isEmpty() && now - recent.getFirst().atNanos >= WANTED_NANOS) {
      old = recent.remove();
    }
  }
}
