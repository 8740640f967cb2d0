package dev.leasehold.sim;

import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.world.World;

/** Checks that one call succeeds if its run has no fault. */
final class Availability {
  /** No single round stalls for this long, and a call must survive any one. */
  private static final long LONGEST_STALL_NANOS = 2 * World.SECOND;

  private final Cluster cluster;
  private final Request request;
  private final long stalledBeforeNanos;

  /** Starts to watch a call that is about to be made. */
  Availability(Cluster cluster, Request request) {
    this.cluster = cluster;
    this.request = request;
    stalledBeforeNanos = cluster.stalls.soFarNanos();
  }

  void ended(Answer answer) {
    if (answer.settled() || !cluster.mix.gentle()) {
      return;
    }
    cluster.world.require(
        cluster.stalls.soFarNanos() - stalledBeforeNanos > LONGEST_STALL_NANOS,
        "availability",
        () -> request + " ended in " + answer + " with no fault");
    cluster.count("calls lost to several stalls", 1);
  }
}
