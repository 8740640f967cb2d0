package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.Timing;
import java.util.function.LongSupplier;

/** Keeps bytes to a rate that may change at any time. Any thread may call it. */
final class Pace {
  /** A leader leaves a follower that was busy alone for a while, which must not be lost. */
  private static final double SAVED_SECONDS = 0.1;

  private final LongSupplier bytesPerSecond;
  private final LongSupplier nanos;
  private double allowedBytes;
  private long countedNanos;

  Pace(LongSupplier bytesPerSecond, LongSupplier nanos) {
    this.bytesPerSecond = bytesPerSecond;
    this.nanos = nanos;
    countedNanos = nanos.getAsLong();
  }

  synchronized void spend(long bytes) {
    count();
    allowedBytes -= bytes;
  }

  /** Whether more has been spent than the rate has allowed so far. */
  synchronized boolean isAhead() {
    count();
    return allowedBytes < 0;
  }

  private void count() {
    long now = nanos.getAsLong();
    double rate = (double) bytesPerSecond.getAsLong();
    double earned = rate * Math.max(1, now - countedNanos) / Timing.SECOND_NANOS;
    allowedBytes = Math.min(allowedBytes + earned, rate * SAVED_SECONDS);
    countedNanos = now;
  }
}
