package dev.leasehold.lab.measure;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Times one member's operations. The first threads each have a timeline of their own, so that a
 * backend's thread never waits for the load's. Later ones share those, since there may be a virtual
 * thread for each call.
 */
public final class Meter {
  /** An answer that comes later than this after it was due counts as a failure. */
  public static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int LANES = 16;

  private final List<Lane> lanes = Stream.generate(Lane::new).limit(LANES).toList();
  private final AtomicInteger threads = new AtomicInteger();

  @SuppressWarnings("ThreadLocalUsage") // A process has one meter.
  private final ThreadLocal<Lane> lane =
      ThreadLocal.withInitial(() -> lanes.get(Math.floorMod(threads.getAndIncrement(), LANES)));

  /** Records an operation that was due {@code dueNanos} after the traffic began. */
  public void record(Series series, long dueNanos, long tookNanos, boolean answered) {
    lane.get()
        .record(
            (int) (dueNanos / SECOND_NANOS),
            series,
            tookNanos,
            answered && tookNanos <= DEADLINE_NANOS);
  }

  /** Returns what has been recorded since the last call. */
  public List<Timeline.Slice> take() {
    return lanes.stream().flatMap(l -> l.take().slices(0, Integer.MAX_VALUE, 0).stream()).toList();
  }

  private static final class Lane {
    private Timeline timeline = new Timeline();

    synchronized void record(int second, Series series, long nanos, boolean answered) {
      timeline.at(second, series).record(nanos, answered);
    }

    synchronized Timeline take() {
      Timeline taken = timeline;
      timeline = new Timeline();
      return taken;
    }
  }
}
