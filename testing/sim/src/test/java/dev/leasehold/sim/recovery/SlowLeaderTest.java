package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.sim.world.Machine;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of the leases confirms its lead four times a second, whether or not it has calls. */
class SlowLeaderTest {
  @ParameterizedTest
  @ValueSource(longs = {50, 200, 260})
  void theLeasesLeaveASlowLinkThoughItsRoundsFollowEachOther(long delayMillis) {
    Site site = UnseenServersTest.serving();
    site.world.runFor(5 * SECOND);
    Machine slow = renewers(site).iterator().next();

    site.network.delay(
        packet -> packet.from().equals(slow), delayMillis * MILLISECOND, 60 * SECOND);
    site.world.runFor(3 * SECOND);
    assertThat(renewers(site)).as("no election has ended its lead").containsExactly(slow);
    site.world.runFor(4 * SECOND);

    assertThat(renewers(site)).hasSize(1).doesNotContain(slow);
    site.requireService();
  }

  /** Returns the machines that renew a lease in the next second. */
  private static Set<Machine> renewers(Site site) {
    Set<Machine> renewers = new HashSet<>();
    site.network.watch(
        packet -> {
          if (packet.body() instanceof Standing standing && standing.renewed()) {
            renewers.add(packet.from());
          }
        },
        SECOND);
    site.world.runFor(SECOND);
    return renewers;
  }
}
