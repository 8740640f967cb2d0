package dev.leasehold.internal.protocol;

import dev.leasehold.store.Commit;

/**
 * The time by which a store drops receipts. Dropping one early would free its name, and nobody
 * could tell afterwards, so the store's wall clock is believed only as far as two witnesses go.
 *
 * <ul>
 *   <li>The dates of the requests that it writes. They show a store's clock to be ahead of its
 *       callers'. Each counts for one retention, after which no receipt is left to protect. A store
 *       that has just started waits as long for its first.
 *   <li>The monotonic clock. A step of the wall clock counts once it has lasted for a retention.
 *       That covers a step which the callers' clocks make too.
 * </ul>
 *
 * <p>So each witness can keep a receipt for one more retention, and neither refuses a request.
 */
public final class RetentionClock {
  /** A request's date, which shows the callers' time to have been at least that. */
  private record Dated(long issuedMillis, long writtenNanos) {
    long ageMillis(long nowNanos) {
      return (nowNanos - writtenNanos) / Timing.MILLISECOND_NANOS;
    }

    long millisAt(long nowNanos) {
      return issuedMillis + ageMillis(nowNanos);
    }
  }

  /** An id may be hours old when it runs, so the last need not be the freshest. */
  private Dated freshest;

  private Dated last;

  /** How far the wall clock is believed to be ahead of the monotonic one. */
  private long leadMillis;

  /** The range of the leads that it has shown since it last agreed with that. */
  private long leastLeadMillis;

  private long mostLeadMillis;
  private long agreedNanos;

  public RetentionClock(long wallMillis, long nowNanos) {
    last = new Dated(0, nowNanos);
    freshest = last;
    leadMillis = wallMillis - nowNanos / Timing.MILLISECOND_NANOS;
    leastLeadMillis = leadMillis;
    mostLeadMillis = leadMillis;
    agreedNanos = nowNanos;
  }

  public synchronized void wrote(Commit commit, long nowNanos) {
    long issuedMillis = 0;
    for (Commit.Write write : commit.writes()) {
      issuedMillis = Math.max(issuedMillis, write.row().newestRequestMillis());
    }
    if (issuedMillis > 0) {
      // An id may have any date, and adding to it must not overflow.
      last = new Dated(Math.min(issuedMillis, Long.MAX_VALUE / 2), nowNanos);
      if (issuedMillis >= freshest.millisAt(nowNanos)) {
        freshest = last;
      }
    }
  }

  /** Returns a time that is no later than the wall clock's. It is 0 if none is vouched for. */
  public synchronized long millis(long wallMillis, long nowNanos, long retentionMillis) {
    long steadyMillis = steady(wallMillis, nowNanos, retentionMillis);
    if (freshest.ageMillis(nowNanos) >= retentionMillis) {
      freshest = last;
    }
    if (freshest.ageMillis(nowNanos) >= retentionMillis) {
      return steadyMillis;
    }
    return freshest.issuedMillis == 0 ? 0 : Math.min(steadyMillis, freshest.millisAt(nowNanos));
  }

  private long steady(long wallMillis, long nowNanos, long retentionMillis) {
    long monotonicMillis = nowNanos / Timing.MILLISECOND_NANOS;
    long shownMillis = wallMillis - monotonicMillis;
    leastLeadMillis = Math.min(leastLeadMillis, shownMillis);
    mostLeadMillis = Math.max(mostLeadMillis, shownMillis);
    long nearestMillis = Math.max(leastLeadMillis, Math.min(leadMillis, mostLeadMillis));
    if (nearestMillis == leadMillis
        || (nowNanos - agreedNanos) / Timing.MILLISECOND_NANOS >= retentionMillis) {
      leadMillis = nearestMillis;
      leastLeadMillis = shownMillis;
      mostLeadMillis = shownMillis;
      agreedNanos = nowNanos;
    }
    return monotonicMillis + Math.min(leadMillis, shownMillis);
  }
}
