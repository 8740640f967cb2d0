package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the default policy puts keys. The member that started first has loaded all of them. */
class MovesTest {
  private static final int MEMBERS = 8;

  /** Few enough for one simulated member's memory. */
  private static final int KEYS = 80;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.ADAPTIVE));

  @BeforeEach
  void loadKeys() {
    for (int key = 0; key < KEYS; key++) {
      await(0, Kind.PUT, key);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1000, 7000})
  void aPlayerWhoMovesOnIsReadLocallyWithinTwentyCalls(int gapMillis) {
    for (int member = 1; member <= 3; member++) {
      int calls = 0;
      while (localReads(member) == 0 && calls < 100) {
        start(member, Kind.GET, 0);
        calls++;
        world.runFor(gapMillis * MILLISECOND);
      }
      assertThat(calls).isLessThanOrEqualTo(20);
      world.runFor(10 * SECOND);
    }
  }

  @Test
  void theFirstReadAfterTheLoginHintIsLocal() {
    await(1, Kind.PREFER, 0);
    await(1, Kind.GET, 0);
    assertThat(localReads(1)).isEqualTo(1);
  }

  @Test
  void hotKeysSpreadOverTheMembersThatUseThem() {
    for (int second = 0; second < 9; second++) {
      useHotKeysForASecond();
    }
    long[] before = served();
    useHotKeysForASecond();
    long[] served = served();
    Arrays.setAll(served, member -> served[member] - before[member]);

    // The hottest key alone is more than a fair share.
    long fairShare = Arrays.stream(served).sum() / MEMBERS;
    assertThat(Arrays.stream(served))
        .allMatch(calls -> calls > fairShare / 2 && calls < fairShare * 3 / 2);

    // The coldest keys are judged only every few seconds, so the last may move in the next one.
    useHotKeysForASecond();
    long settled = moves();
    for (int second = 0; second < 2; second++) {
      useHotKeysForASecond();
    }
    assertThat(moves()).isEqualTo(settled).isLessThan(KEYS * 3 / 2);
  }

  @Test
  void aClosingMemberHandsABusyKeyToAWarmMemberThatUsesIt() {
    for (int i = 0; i < 18_000; i++) {

      use(i % 100 == 0 ? 3 : i % 3, 0, i % 11 == 0);
      world.runFor(MILLISECOND);
    }
    Service owner = cluster.ownerOf(0);

    owner.close(() -> {});
    use(3, 0, false);
    world.runFor(20 * MILLISECOND);
    assertThat(cluster.services.get(3).leasehold().stats().claims()).isZero();
    use(2, 0, false);
    world.runFor(20 * MILLISECOND);

    assertThat(cluster.ownerOf(0)).isSameAs(cluster.services.get(2));
  }

  @Test
  void aKeyStaysWhenItsOwnerAndAnotherWriteItInEqualBursts() {
    await(1, Kind.PUT, 0);
    for (int burst = 0; burst < 20; burst++) {
      for (int i = 0; i < 400; i++) {
        start(burst % 2, Kind.PUT, 0);
      }
      world.runFor(200 * MILLISECOND);
    }
    assertThat(moves()).isLessThanOrEqualTo(1);
  }

  @Test
  void callsThatPileUpDuringAMoveDoNotMoveTheKeyOn() {
    cluster.network.delay(packet -> packet.body() instanceof ClaimKey, 200 * MILLISECOND, SECOND);
    start(1, Kind.PREFER, 0);
    world.runFor(50 * MILLISECOND);
    for (int i = 0; i < 50; i++) {
      start(2, Kind.PUT, 0);
    }
    world.runFor(2 * SECOND);
    assertThat(cluster.ownerOf(0)).isSameAs(cluster.services.get(1));
  }

  @Test
  void theOnlyHotKeyStaysThroughPausesInItsTraffic() {
    for (int spell = 0; spell < 6; spell++) {
      for (int i = 0; i < 6_500; i++) {
        use(i % MEMBERS, 0, i % 51 == 0);
        world.runFor(170 * MICROSECOND);
      }
      world.runFor(SECOND);
    }
    assertThat(moves()).isZero();
  }

  /**
   * Calls 10,000 times, with the keys' shares falling as one over their rank. Some calls write, or
   * the keys would get copies.
   */
  private void useHotKeysForASecond() {
    for (int i = 0; i < 10_000; i++) {
      int key = (int) Math.pow(KEYS + 1, world.random().nextDouble()) - 1;
      use(world.random().nextInt(MEMBERS), key, i % 11 == 0);
      world.runFor(100 * MICROSECOND);
    }
  }

  private void use(int member, int key, boolean writes) {
    if (writes) {
      start(member, Kind.PUT, key);
    } else {
      cluster.services.get(member).readUnrecorded(key);
    }
  }

  private long[] served() {
    return cluster.services.stream().mapToLong(each -> each.leasehold().stats().served()).toArray();
  }

  private long moves() {
    return cluster.services.stream().mapToLong(each -> each.leasehold().stats().moves()).sum();
  }

  private long localReads(int member) {
    return cluster.services.get(member).leasehold().stats().localReads();
  }

  private void start(int member, Kind kind, int key) {
    cluster
        .services
        .get(member)
        .call(cluster.request(kind, Temper.WILLING, key), null, answer -> {});
  }

  private void await(int member, Kind kind, int key) {
    cluster.await(cluster.services.get(member), cluster.request(kind, Temper.WILLING, key), null);
  }
}
