package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.log.Replica;
import dev.leasehold.sim.world.Network;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The races of a change of shape, one at a time. The seeds mix them with every other fault. */
class ReshapeTest extends Stage {
  private final Operator operator = new Operator(cluster);
  private final int home = cluster.servers.layout.shardMap().groupOf(Request.key(0));

  @Test
  void noCallFailsOrWaitsLongWhileShardsAndPartitionsDoubleAndHalve() {
    List<Runnable> changes =
        List.of(
            () -> operator.addShards(2),
            () -> operator.setPartitions(6),
            () -> operator.removeShards(List.of(0, 1)),
            () -> operator.setPartitions(1));
    // A put starts a value again, which would otherwise outgrow a simulated member's memory.
    List<Request.Kind> kinds =
        List.of(
            Request.Kind.GET,
            Request.Kind.COMMAND,
            Request.Kind.PUT,
            Request.Kind.RELEASE,
            Request.Kind.TRANSFER);
    for (Runnable change : changes) {
      change.run();
      while (!operator.idle()) {
        Request.Kind kind = world.pick(kinds);
        int key = world.random().nextInt(KEYS);
        Request request =
            kind == Request.Kind.TRANSFER
                ? cluster.request(kind, Rules.Temper.WILLING, key, (key + 1) % KEYS)
                : cluster.request(kind, Rules.Temper.WILLING, key);
        long startNanos = world.now();
        assertThat(cluster.await(world.pick(cluster.services), request, null).settled()).isTrue();
        assertThat(world.now() - startNanos).isLessThan(250 * MILLISECOND);
        world.runFor(MILLISECOND);
      }
    }
    assertThat(cluster.counts).containsEntry("changes of shape", 4L);
  }

  @Test
  void aMemberThatSleptThroughARemovalFindsTheKeyAndItsReceipt() {
    Request purchase = purchase();
    Answer before = cluster.await(b, purchase, order("sword"));
    write(a);
    cluster.await(a, cluster.request(Request.Kind.RELEASE, Rules.Temper.WILLING, 0), null);
    int[] trail = stored();

    operator.removeShards(List.of(home));
    finish();

    long startNanos = world.now();
    assertThat(read(c)).isEqualTo(trail);
    assertThat(world.now() - startNanos).isLessThan(250 * MILLISECOND);
    assertThat(retry(c, purchase, order("sword")).text()).isEqualTo(before.text());
    assertThat(stored()).isEqualTo(trail);
  }

  @Test
  void aSourceThatDiesSealedServesAgainAndTheLateAdoptionIsRefused() {
    boolean[] adopting = watchFor("Adopt");
    cluster.network.delay(packet -> isA(packet, "Adopt"), 4 * SECOND, 2 * SECOND);
    operator.removeShards(List.of(home));
    assertThat(world.runUntil(() -> adopting[0], 2 * SECOND)).isTrue();
    restartLeader(home);

    write(a);
    finish();
    world.runFor(5 * SECOND);
    write(a);
    cluster.await(a, cluster.request(Request.Kind.RELEASE, Rules.Temper.WILLING, 0), null);
    assertThat(read(b)).isEqualTo(stored());
  }

  @Test
  void aSourceThatNeverHeardOfTheAdoptionDoesNotServeAgain() {
    boolean[] adopting = watchFor("Adopt");
    operator.removeShards(List.of(home));
    assertThat(world.runUntil(() -> adopting[0], 2 * SECOND)).isTrue();
    restartLeader(home);

    write(b);
    write(a);
    finish();
    cluster.await(a, cluster.request(Request.Kind.RELEASE, Rules.Temper.WILLING, 0), null);
    assertThat(read(c)).isEqualTo(stored());
  }

  @Test
  void aKeyThatIsDeletedWhileAwayDoesNotComeBackWithItsRange() {
    operator.addShards(2);
    finish();
    for (int key = 0; key < KEYS; key++) {
      cluster.await(a, cluster.request(Request.Kind.DELETE, Rules.Temper.WILLING, key), null);
      cluster.await(a, cluster.request(Request.Kind.RELEASE, Rules.Temper.WILLING, key), null);
    }
    operator.removeShards(List.of(2, 3));
    finish();
    assertThat(read(b)).isNull();
  }

  @Test
  void earlierFoldersDoNotAddAShardThatHasSinceBeenRemoved() {
    Servers servers = cluster.servers;
    cluster.network.separate(servers.coordinatorMachines, servers.storeMachines, 3 * SECOND);
    servers.rebuildCoordinator(2);
    Coordinator abandoned = servers.coordinator;
    operator.addShards(1);
    world.runFor(2 * SECOND);
    servers.rebuildCoordinator(2);
    finish();
    operator.change(Tier.SHARDS, new TreeMap<>(Map.of(2, servers.listedShards.get(2))));
    finish();
    operator.removeShards(List.of(2));
    finish();
    world.runFor(3 * SECOND);

    servers.switchCoordinator(abandoned);
    world.runFor(5 * SECOND);
    operator.removeShards(List.of(home));

    finish();
    assertThat(servers.shardGroups).containsOnlyKeys(1 - home);
    write(b);
  }

  @Test
  void theLastShardStays() {
    operator.removeShards(List.of(0, 1));
    finish();
    assertThat(cluster.counts).containsKey("changes refused");
    write(b);
  }

  private void finish() {
    assertThat(world.runUntil(operator::idle, 30 * SECOND)).isTrue();
  }

  private boolean[] watchFor(String message) {
    boolean[] seen = {false};
    cluster.network.watch(packet -> seen[0] |= isA(packet, message), 10 * SECOND);
    return seen;
  }

  private static boolean isA(Network.Packet packet, String message) {
    return packet.body().getClass().getSimpleName().equals(message);
  }

  private void restartLeader(int shard) {
    Replica<?> leader = cluster.servers.shardGroups.get(shard).leader();
    leader.crash();
    world.after(SECOND, leader::start);
  }
}
