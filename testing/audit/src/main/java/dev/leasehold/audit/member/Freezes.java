package dev.leasehold.audit.member;

import dev.leasehold.audit.record.Call;

/** Counts the time for which this whole process stood still, which no deadline can cover. */
final class Freezes {
  static final long TICK_MILLIS = 20;
  private static final long GAP_MICROS = 100_000;

  private long lastMicros = Call.nowMicros();
  private long totalMicros;

  /** Returns the total so far. A thread of its own must also call it at every tick. */
  synchronized long totalMicros() {
    long now = Call.nowMicros();
    if (now - lastMicros > GAP_MICROS) {
      totalMicros += now - lastMicros;
    }
    lastMicros = now;
    return totalMicros;
  }
}
