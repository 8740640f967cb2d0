package dev.leasehold.sim.world;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The cores that some {@link Machine}s share, as processes share one host. Each turn and each
 * message costs CPU, and the threads that want some get equal slices in turn.
 */
public final class Cores {
  private static final long SLICE_NANOS = 3 * World.MILLISECOND;

  private record Work(long nanos, Runnable done) {}

  private final World world;
  private final long turnNanos;
  private final long messageNanos;
  private final Queue<Work> runnable = new ArrayDeque<>();
  private int idle;

  public Cores(World world, int count, long turnNanos, long messageNanos) {
    this.world = world;
    this.turnNanos = turnNanos;
    this.messageNanos = messageNanos;
    idle = count;
  }

  /** Spends what a turn with so many messages costs. */
  void spend(int messages, Runnable done) {
    runnable.add(new Work(turnNanos + messages * messageNanos, done));
    if (idle > 0) {
      idle--;
      runNext();
    }
  }

  private void runNext() {
    Work work = runnable.poll();
    if (work == null) {
      idle++;
      return;
    }
    long slice = Math.min(work.nanos, SLICE_NANOS);
    world.after(
        slice,
        () -> {
          if (slice < work.nanos) {
            runnable.add(new Work(work.nanos - slice, work.done));
          } else {
            world.after(0, work.done);
          }
          runNext();
        });
  }
}
