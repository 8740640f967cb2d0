package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells how old a row is at least, with no wall clock. A snapshot names the transactions that had
 * ended when it was taken. So a row that one of them wrote is older than the snapshot, whose age
 * this process has on its own monotonic clock. It also knows for how long the server is surely the
 * only one that answers, which reads that are not recorded depend on.
 */
final class RowAges {
  private static final long WANTED_NANOS =
      Timing.surelyAfter(Timing.SHOW_OLD_VALUE_MILLIS * Timing.MILLISECOND_NANOS);
  private static final long GAP_NANOS = 10 * Timing.MILLISECOND_NANOS;

  private final LongSupplier clock;
  private final ArrayDeque<Seen> recent = new ArrayDeque<>();
  private @Nullable Seen old;

  private @Nullable Confirmed confirmed;

  /** Both clocks, since the monotonic one stands still while a machine is suspended. */
  record Moment(long nanos, long wallMillis) {}

  /** The newest call that the coordinator has recorded. */
  private record Confirmed(String snapshot, Moment sent) {}

  private record Seen(String snapshot, long atNanos) {}

  /** A snapshot, or null if there is none yet, and the time that has surely passed since. */
  record Old(@Nullable String snapshot, long nanos) {}

  RowAges(LongSupplier clock) {
    this.clock = clock;
  }

  /** Returns the time at which a call is sent, for {@link #saw}. */
  Moment now() {
    return new Moment(clock.getAsLong(), System.currentTimeMillis());
  }

  /** Takes the snapshot from a durable answer that has just come. */
  synchronized void saw(String snapshot, Moment sent) {
    long now = clock.getAsLong();
    if (confirmed == null || sent.nanos - confirmed.sent.nanos > 0) {
      confirmed = new Confirmed(snapshot, sent);
    }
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

  /**
   * Whether the server of that snapshot still has every commit. The anchor named it a moment ago,
   * and no other server answers for longer than that after a move.
   */
  synchronized boolean isStillAnchored(Old taken) {
    String snapshot = taken.snapshot;
    return snapshot != null
        && confirmed != null
        && clock.getAsLong() - confirmed.sent.nanos < Anchor.UNRECORDED_READS_NANOS
        && confirmed.snapshot.regionMatches(0, snapshot, 0, snapshot.indexOf(' ') + 1)
        && System.currentTimeMillis() - confirmed.sent.wallMillis
            < Anchor.UNRECORDED_READS_NANOS / Timing.MILLISECOND_NANOS;
  }

  private void age(long now) {
    while (!recent.isEmpty() && now - recent.getFirst().atNanos >= WANTED_NANOS) {
      old = recent.remove();
    }
  }
}
