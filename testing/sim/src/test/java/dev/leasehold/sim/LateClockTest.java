package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.sim.game.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateClockTest extends Stage {
  @Test
  void theWritesOfAMemberThatIsBehindByMoreThanTheRetentionSettle() {
    write(b);
    b.machine().jumpWallClock(-Mix.DAY.multipliedBy(2).toMillis());
    world.runFor(5 * SECOND);

    assertThat(cluster.await(b, purchase(), null).settled()).isTrue();
  }

  @Test
  void itCanRetryAnUnknownWriteUnderTheIdThatItMade() {
    write(b);
    b.machine().jumpWallClock(-Mix.DAY.multipliedBy(2).toMillis());
    world.runFor(5 * SECOND);
    write(b);
    cluster.network.cut(
        cluster.servers.storeMachines, List.of(a.machine(), b.machine()), 4 * SECOND);
    Request request = purchase();
    RequestId id = cluster.await(b, request, null).retryId();
    assertThat(id).isNotNull();
    world.runFor(10 * SECOND);

    assertThat(cluster.await(b, request, id).settled()).isTrue();
  }
}
