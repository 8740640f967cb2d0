package dev.leasehold.internal.api;

import dev.leasehold.UnwritableValues;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Tuning;
import java.time.Instant;
import org.slf4j.Logger;

/** Counts the writes that a codec has refused, and logs one now and then. */
final class UnwritableLog {
  private static final Logger LOG = Logs.of(UnwritableLog.class);

  private UnwritableValues summary = new UnwritableValues(0, null, null);
  private long nextLogNanos = Long.MIN_VALUE;

  synchronized void add(RuntimeException failure) {
    Instant now = Instant.ofEpochMilli(Clock.SYSTEM.wallMillis());
    summary = new UnwritableValues(summary.writes() + 1, failure.getMessage(), now);
    if (Clock.SYSTEM.nanos() >= nextLogNanos) {
      nextLogNanos = Clock.SYSTEM.nanos() + Tuning.LOG_GAP_NANOS;
      LOG.warn("{} ({} such writes so far)", failure.getMessage(), summary.writes());
    }
  }

  synchronized UnwritableValues summary() {
    return summary;
  }
}
