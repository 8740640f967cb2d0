package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.reshape.MoveMessages.Mark;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a source's leader sends, so that the last that the target hears of each record is
 * its newest value. A copy goes in rounds, which begin at steps of the source's log. In each it
 * reads some more records, as they were at that step. Then follow the round's changes, apart from
 * new values that a later round will read anyway.
 */
final class Copy {
  private static final long ROUND_NANOS = 2 * Timing.SECOND_NANOS;

  /** A round ends sooner with so many changes, and with three times as many even if it owes. */
  private static final long ROUND_BYTES = 8 << 20;

  private static final long MOST_AHEAD_BYTES = 3 * Outbox.SHIPMENT_BYTES;

  /** However slow commits are, the scan passes records this much faster than they are written. */
  private static final long LEAST_LEAD = 2;

  private static final long MOST_OWED = 1_000_000;

  final Outbox outbox = new Outbox();
  final Trail trail;
  private final Cargo cargo;
  private final Cargo.Scan scan;
  private final Restraint restraint;

  /** The rounds that have ended, and of which the target lacks something. */
  private final Queue<Ended> unconfirmed = new ArrayDeque<>();

  private Mark reached;
  private long round;
  private long roundNanos;
  private boolean hasRead;
  private int reading;
  private long owed;
  private long seen;

  private record Ended(long round, long parcels, byte[] rest) {}

  /** Starts at the step that begins a round, from where the trail says. */
  Copy(Trail trail, Cargo cargo, long now) {
    this.trail = trail;
    this.cargo = cargo;
    this.reached = trail.reached();
    this.scan = cargo.scan(trail.moving, reached.rest());
    this.restraint = new Restraint(now);
    this.round = reached.round() + 1;
    this.seen = trail.seen();
    endRounds(now);
  }

  /** Whether the trail still has the changes that have yet to go to the outbox. */
  boolean isWhole(@Nullable Trail present) {
    return present == trail && trail.holdsFrom(round);
  }

  /** Goes on at the step that begins the next round. */
  void nextRound(long now) {
    scan.refresh();
    endRounds(now);
  }

  private void endRounds(long now) {
    if (round < trail.number()) {
      List<Item> changes = trail.endedFrom(round);
      // An earlier leader may have read ahead, so every deletion is sent.
      outbox.add(
          changes.stream().filter(item -> item.isGone() || !scan.willRead(item.key())).toList());
      round = trail.number();
      // The next leader may have tidied sooner, and needs the rounds in which it did.
      if (!cargo.isTidying(trail.moving)) {
        unconfirmed.add(new Ended(round - 1, outbox.added(), scan.rest()));
      }
    }
    roundNanos = now;
    hasRead = false;
  }

  /** Begins the reads that may begin, and returns when to call it again at the latest. */
  long read(long now, boolean strained) {
    owed = Math.min(MOST_OWED, owed + LEAST_LEAD * (trail.seen() - seen));
    seen = trail.seen();
    while (!isRoundOver(now) && outbox.bytes() < MOST_AHEAD_BYTES && scan.canRead()) {
      if (now < restraint.nextNanos() && owed <= reading * (long) Cargo.Scan.MOST_PASSED) {
        return restraint.nextNanos();
      }
      restraint.began(now, strained);
      reading++;
      scan.read(
          (parcel, passed) -> {
            reading--;
            hasRead = true;
            owed = Math.max(0, owed - passed);
            outbox.add(parcel);
          });
    }
    return Long.MAX_VALUE;
  }

  private boolean isRoundOver(long now) {
    long bytes = trail.present().bytes();
    boolean mayEnd = hasRead || outbox.bytes() >= MOST_AHEAD_BYTES || isScanned();
    return (mayEnd && bytes >= 3 * ROUND_BYTES)
        || (hasRead && ((bytes >= ROUND_BYTES && owed == 0) || now - roundNanos >= ROUND_NANOS));
  }

  boolean wantsNextRound(long now) {
    return reading == 0 && isRoundOver(now);
  }

  boolean isScanned() {
    return reading == 0 && scan.isDone();
  }

  /** Hears that the target has all that has been taken from the outbox. */
  void confirmed(long session, long pages, long copied) {
    while (!unconfirmed.isEmpty() && unconfirmed.element().parcels <= outbox.taken()) {
      Ended ended = unconfirmed.remove();
      reached = new Mark(ended.round, session, pages, copied, ended.rest);
    }
  }

  Mark reached() {
    return reached;
  }

  void close() {
    scan.close();
  }
}
