package dev.leasehold.postgres;

import java.util.concurrent.TimeUnit;

/**
 * How large a lane's answers may be. It falls while large ones take far longer than the quickest
 * has. They may be filling the link from the database, where each commit's answer would wait behind
 * them. The requests then wait in their lane instead, which reports that to their callers.
 */
final class AnswerSize {
  static final long LEAST_BYTES = 32 << 10;

  private static final long ALLOWED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private long mostBytes = Lane.BATCH_BYTES;
  private long rowBytes = 1;
  private long quickestNanos = Long.MAX_VALUE;

  /** Returns how many of so many requests the next batch takes. */
  synchronized int fitting(int requests) {
    return mostBytes == Lane.BATCH_BYTES
        ? requests
        : (int) Math.min(requests, Math.max(1, mostBytes / rowBytes));
  }

  synchronized void answered(int rows, long bytes, long tookNanos) {
    quickestNanos = Math.min(quickestNanos, tookNanos);
    rowBytes = Math.max(1, bytes / rows);
    long delayNanos = tookNanos - quickestNanos;
    if (delayNanos <= ALLOWED_DELAY_NANOS / 2) {
      mostBytes = Math.min(Lane.BATCH_BYTES, mostBytes + bytes / 4);
    } else if (delayNanos > ALLOWED_DELAY_NANOS && bytes > LEAST_BYTES) {
      long fittingBytes = bytes * ALLOWED_DELAY_NANOS / delayNanos;
      mostBytes = Math.min(mostBytes, Math.max(LEAST_BYTES, fittingBytes));
    }
  }
}
