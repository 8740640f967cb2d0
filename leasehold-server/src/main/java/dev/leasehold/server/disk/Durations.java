package dev.leasehold.server.disk;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts times in fixed buckets. One thread at a time adds, with no lock, and any may read. */
public final class Durations {
  /**
   * The longest time in each bucket. They are the same in every server, so that they can be summed.
   */
  private static final long[] BOUNDS_NANOS =
      LongStream.concat(
              LongStream.of(
                      100,
                      250,
                      500,
                      1_000,
                      2_500,
                      5_000,
                      10_000,
                      25_000,
                      50_000,
                      100_000,
                      250_000,
                      500_000,
                      1_000_000,
                      2_500_000,
                      10_000_000)
                  .map(TimeUnit.MICROSECONDS::toNanos),
              LongStream.of(Long.MAX_VALUE))
          .toArray();

  private final AtomicLongArray counts = new AtomicLongArray(BOUNDS_NANOS.length);
  private final AtomicLong sumNanos = new AtomicLong();

  public void add(long nanos) {
    int bucket = 0;
    while (nanos > BOUNDS_NANOS[bucket]) {
      bucket++;
    }
    counts.setRelease(bucket, counts.getPlain(bucket) + 1);
    sumNanos.setRelease(sumNanos.getPlain() + nanos);
  }

  public static double[] boundsSeconds() {
    return LongStream.of(BOUNDS_NANOS)
        .mapToDouble(nanos -> nanos == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : nanos / 1e9)
        .toArray();
  }

  /** Returns how many times fell in each bucket, and in no lower one. */
  public List<Long> counts() {
    return IntStream.range(0, BOUNDS_NANOS.length).mapToObj(counts::get).toList();
  }

  public long sumNanos() {
    return sumNanos.get();
  }
}
