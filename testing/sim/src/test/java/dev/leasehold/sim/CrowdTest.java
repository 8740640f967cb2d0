package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** More work than can be done in time, from callers who retry at once. */
class CrowdTest {
  private static final int MEMBERS = 100;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(MEMBERS, 1));
  private final List<Answer> applied = new ArrayList<>();

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void slowMembersThatAllRunALambdaOnOneKeyTakeTurns() {
    cluster.await(cluster.services.get(0), cluster.request(Kind.PUT, Temper.WILLING, 0), null);
    cluster.network.delay(p -> p.body() instanceof PeerMessage, 40 * MILLISECOND, 600 * SECOND);
    cluster.services.forEach(each -> insist(each, Kind.LAMBDA));

    world.runFor(2 * SECOND);

    long startNanos = world.now();
    Answer command =
        cluster.await(
            cluster.services.get(1).onThread(1),
            cluster.request(Kind.COMMAND, Temper.WILLING, 0),
            null);
    assertThat(command.settled()).isTrue();
    assertThat(world.now() - startNanos).as("a command's wait").isLessThan(500 * MILLISECOND);

    // One round trip each makes 8 s.
    world.runFor(10 * SECOND - (world.now() - startNanos));
    assertThat(applied.size()).isEqualTo(MEMBERS);
  }

  @Test
  void aMemberWhosePeersHaveBeenSlowStillWaitsOutAHungOwner() {
    Service owner = cluster.services.get(0);
    Service caller = cluster.services.get(1);
    cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, 0), null);
    cluster.network.delay(p -> p.body() instanceof PeerMessage, 300 * MILLISECOND, 40 * SECOND);
    long untilNanos = world.now() + 38 * SECOND;
    while (world.now() < untilNanos) {
      cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, 0), null);
      cluster.await(caller, cluster.request(Kind.PUT, Temper.WILLING, 0), null);
      world.runFor(SECOND);
    }

    assertThat(cluster.ownerOf(0)).isSameAs(owner);
    owner.machine().pause(60 * SECOND);
    insist(caller, Kind.COMMAND);
    world.runFor(4 * SECOND);
    assertThat(applied).hasSize(1);
  }

  private void insist(Service service, Kind kind) {
    service.call(
        cluster.request(kind, Temper.WILLING, 0),
        null,
        answer -> {
          if (answer.settled()) {
            applied.add(answer);
          } else {
            insist(service, kind);
          }
        });
  }
}
