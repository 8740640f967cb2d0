package dev.leasehold.server.fence;

import java.time.Duration;

/**
 * Where versions go on after writes were lost. Nothing that is left can show how far they had got,
 * so they jump to the time in microseconds. No key's commits keep up with that, since each waits
 * for the one before.
 */
public final class VersionFloor {
  private static final long VERSIONS_PER_MILLISECOND = 1000;
  private static final long MARGIN = Duration.ofDays(1).toMillis() * VERSIONS_PER_MILLISECOND;

  private VersionFloor() {}

  /**
   * Returns a version above all that may have been lost. If the clock is behind one that is known,
   * it is wrong or an earlier one was, and that version is passed by a day.
   *
   * @param knownForMillis for how long keys have been written since that version, if that is known
   */
  public static long after(long known, long knownForMillis, long nowMillis) {
    long byClock = nowMillis * VERSIONS_PER_MILLISECOND;
    return byClock >= Math.max(known, MARGIN)
        ? byClock
        : known + knownForMillis * VERSIONS_PER_MILLISECOND + MARGIN;
  }
}
