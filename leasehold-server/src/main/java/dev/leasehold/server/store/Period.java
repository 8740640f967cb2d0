package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;

/** What a shard knows of one of a {@link TableHistory}'s periods. */
final class Period {
  /** How much time has surely passed since the last record was filed in it. */
  long ageMillis;

  /** The latest of the times that its records bear. */
  long newestMillis;

  /** Returns the period that has the records of both. */
  Period with(Period other) {
    Period both = new Period();
    both.ageMillis = Math.min(ageMillis, other.ageMillis);
    both.newestMillis = Math.max(newestMillis, other.newestMillis);
    return both;
  }

  static void put(Buffer out, Period period) {
    out.writeLong(period.ageMillis).writeLong(period.newestMillis);
  }

  static Period get(Buffer in) {
    Period period = new Period();
    period.ageMillis = in.readLong();
    period.newestMillis = in.readLong();
    return period;
  }

  @Override
  public String toString() {
    return "up to " + newestMillis + " aged " + ageMillis;
  }
}
