package dev.leasehold.internal.protocol;

import dev.leasehold.RequestId;

/** Which issue times stand for one request. A column or a log may have rounded a caller's time. */
public final class IssueTimes {
  /** A retry of this age is looked up in any case, so that the store's horizon applies. */
  public static final long FRESH_MILLIS = 30_000;

  private static final long COARSEST_UNIT_MILLIS = 1000;

  private IssueTimes() {}

  /**
   * Whether two ids of one name have times of which one is the other, rounded or cut to a decimal
   * unit of up to a second. Rounding the digits that an id drops can change its last millisecond.
   */
  public static boolean match(RequestId first, RequestId second) {
    long apart = Math.abs(first.issuedAtMillis() - second.issuedAtMillis());
    return apart <= 1 || apart < Math.max(unit(first), unit(second));
  }

  /** Returns the earliest time that another try of this request may have carried. */
  public static long earliest(RequestId id) {
    long slackMillis = id.generated() ? 0 : COARSEST_UNIT_MILLIS - 1;
    return Math.max(id.issuedAtMillis(), Long.MIN_VALUE + slackMillis) - slackMillis;
  }

  /** Returns the earliest time of which this id's may be a rounding. */
  public static long unrounded(RequestId id) {
    return id.issuedAtMillis() - Math.max(1, unit(id) - 1);
  }

  /** Returns the earliest issue time of a receipt that would keep this request from running. */
  public static long bindsFrom(RequestId id, long wallMillis, long retentionMillis) {
    if (id.generated()) {
      return id.issuedAtMillis();
    }
    return Math.min(earliest(id), nowFor(id, wallMillis) - retentionMillis + 1);
  }

  /** Whether an id was issued after another of its name, and is no try of the same request. */
  public static boolean succeeds(RequestId later, RequestId earlier) {
    return later.issuedAtMillis() > earlier.issuedAtMillis() && !match(later, earlier);
  }

  /**
   * Returns the time from which the retention of an id's name is counted back. A clock that is far
   * ahead must not free a name.
   */
  private static long nowFor(RequestId id, long wallMillis) {
    return Math.min(wallMillis, id.issuedAtMillis() + FRESH_MILLIS);
  }

  /** Returns the coarsest unit to which its time may have been rounded. */
  private static long unit(RequestId id) {
    long unit = COARSEST_UNIT_MILLIS;
    while (id.issuedAtMillis() % unit != 0) {
      unit /= 10;
    }
    return unit;
  }
}
