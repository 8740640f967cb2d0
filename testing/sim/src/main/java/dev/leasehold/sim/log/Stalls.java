package dev.leasehold.sim.log;

import dev.leasehold.sim.world.World;

/** Adds up the time for which a round of at least one log has been stalled. */
public final class Stalls {
  private final World world;
  private long totalNanos;
  private long untilNanos;

  public Stalls(World world) {
    this.world = world;
  }

  void begin(long nanos) {
    long endNanos = Math.max(untilNanos, world.now() + nanos);
    totalNanos += endNanos - Math.max(untilNanos, world.now());
    untilNanos = endNanos;
  }

  public long soFarNanos() {
    return totalNanos - Math.max(0, untilNanos - world.now());
  }
}
