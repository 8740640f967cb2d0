package dev.leasehold.sim.world;

import org.jspecify.annotations.Nullable;

/**
 * Makes an actor's own code throw in the middle of a turn, as it does when memory runs out. The
 * code reports each {@link Point} that it reaches, and the one that is due throws.
 */
public final class Mishaps {
  /** What an injected exception says. */
  public static final String MESSAGE = "injected by the simulation";

  /** The mishaps of the node whose turn this thread is in, if any are due. */
  private static final ThreadLocal<@Nullable Mishaps> CURRENT = new ThreadLocal<>();

  /** Where a throw can come from. */
  public enum Point {
    SEND(8),
    CLOCK(30),
    CODEC(4),
    /** Reached only in classes that {@link AllocationLoader} has loaded. */
    ALLOCATION(400);

    private final int mostSkipped;

    Point(int mostSkipped) {
      this.mostSkipped = mostSkipped;
    }
  }

  private final World world;
  private Point point = Point.SEND;
  private int skipped;
  private int left;
  private int initializers;
  private int thrown;
  private long lastNanos = -World.FOREVER;

  Mishaps(World world) {
    this.world = world;
  }

  /** Arranges some throws. Later ones come soon after the first, and so strike the clean-up. */
  public void arrange(Point where, int times) {
    point = where;
    left = times;
    skipped = world.random().nextInt(where.mostSkipped);
  }

  public void cancel() {
    left = 0;
  }

  /** Returns how many exceptions have been injected. */
  public int thrown() {
    return thrown;
  }

  /** Returns when the last was. */
  public long lastNanos() {
    return lastNanos;
  }

  /** Throws if a mishap is due here. */
  public static void reach(Point reached) {
    Mishaps current = CURRENT.get();
    if (current != null) {
      current.mayThrow(reached);
    }
  }

  /** Called by instrumented code. */
  public static void allocating() {
    reach(Point.ALLOCATION);
  }

  /** Called by instrumented code. A class is initialised once in a JVM, not once in each seed. */
  public static void initializing(int change) {
    Mishaps current = CURRENT.get();
    if (current != null) {
      current.initializers += change;
    }
  }

  /** Runs code that belongs to no actor, though one has called it. */
  public static void spare(Runnable code) {
    runWith(null, code);
  }

  /** Runs one step of the node's turn. */
  void expose(Runnable step) {
    runWith(left > 0 ? this : null, step);
  }

  private static void runWith(@Nullable Mishaps mishaps, Runnable code) {
    Mishaps outer = CURRENT.get();
    CURRENT.set(mishaps);
    try {
      code.run();
    } finally {
      CURRENT.set(outer);
    }
  }

  private void mayThrow(Point reached) {
    if (reached != point || left == 0 || initializers > 0 || skipped-- > 0) {
      return;
    }
    left--;
    thrown++;
    lastNanos = world.now();
    skipped = world.random().nextInt(1 + point.mostSkipped / 8);
    spare(() -> world.trace(() -> "FAULT a throw at " + reached + " in " + caller()));
    if (reached == Point.ALLOCATION || world.chance(0.5)) {
      throw new OutOfMemoryError(MESSAGE);
    }
    throw new IllegalStateException(MESSAGE);
  }

  private static String caller() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getClassName().startsWith("dev.leasehold.internal"))
                    .limit(4)
                    .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                    .toList())
        .toString();
  }
}
