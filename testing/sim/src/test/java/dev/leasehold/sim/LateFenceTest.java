package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.server.fence.FenceMessages.Fence;
import org.junit.jupiter.api.Test;

/** No seed holds back a fence for longer than the wait for the earlier coordinator's leases. */
class LateFenceTest extends Stage {
  @Test
  void aRebuiltCoordinatorAdmitsNobodyUntilEveryShardIsFenced() {
    boolean[] admitted = {false};
    cluster.network.delay(
        p -> p.body() instanceof Fence && p.to().name().startsWith("s1."),
        10 * SECOND,
        10 * SECOND);
    cluster.network.watch(p -> admitted[0] |= p.body() instanceof Joined, 30 * SECOND);

    cluster.servers.rebuildCoordinator(2);

    assertThat(world.runUntil(() -> admitted[0], 10 * SECOND)).isFalse();
    assertThat(world.runUntil(() -> admitted[0], 10 * SECOND)).isTrue();
    write(b);
  }
}
