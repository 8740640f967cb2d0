package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Stats;
import dev.leasehold.internal.peer.PeerMessage.MarketIsHere;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One thread of each member transfers between skewed keys, which start evenly spread. */
class MarketTest {
  /** Any more, and the requests that load them would write bulky values. */
  private static final int KEYS = 9600;

  private static final int CALLS_A_MEMBER = 1500;

  private final World world = new World(1, null);
  private final List<Long> tookNanos = new ArrayList<>();
  private Cluster cluster;

  private void start(int members) {
    start(members, Kind.PREFER);
  }

  private void start(int members, Kind placing) {
    cluster = new Cluster(world, Mix.plain(members, KEYS, MovePolicy.ADAPTIVE, true));
    cluster.maxInFlight = 32_768;
    cluster.memoryBytes = 64 << 20;
    for (Service member : List.copyOf(cluster.services)) {
      member.crash();
      assertThat(world.runUntil(cluster.replace(member, false)::up, 5 * SECOND)).isTrue();
    }
    for (Kind kind : List.of(Kind.PUT, placing)) {
      for (int key = 0; key < KEYS; key++) {
        Service member = cluster.services.get(key % members);
        var unused = cluster.request(kind, Temper.WILLING, key).call(member.leasehold(), null);
      }
      world.runFor(5 * SECOND);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"16, 1.5", "16, 1.1", "3, 1.5"})
  void busyKeysGatherAndColdOnesStay(int members, double skew) {
    start(members);
    offer(skew, (call, rank) -> rank);
    long commits = total(Stats::commits);
    offer(skew, (call, rank) -> rank);

    assertThat(total(Stats::commits) - commits).isLessThan(tookNanos.size() / 5);
    assertThat(percentileMillis(50)).isLessThan(100);
    assertThat(ownersOf(IntStream.range(0, 10))).hasSize(1);
    // A key that is on its way has no owner.
    world.runUntil(
        () -> IntStream.range(KEYS / 2, KEYS).allMatch(key -> cluster.ownerOf(key) != null),
        SECOND);
    assertThat(ownersOf(IntStream.range(KEYS / 2, KEYS))).doesNotContainNull().hasSize(members);
  }

  @ParameterizedTest
  @CsvSource({"8, PREFER", "8, RELEASE", "4, RELEASE"})
  void aFlatMarketSoonNeedsFewLoans(int members, Kind placing) {
    start(members, placing);
    for (int second = 0; second < 4; second++) {
      startASecond(1.1, (call, rank) -> rank);
    }
    world.runFor(SECOND / 2);
    long loans = total(Stats::loans);
    offer(1.1, (call, rank) -> rank);

    assertThat(total(Stats::loans) - loans).isLessThan(tookNanos.size() / 12);
  }

  @Test
  void coolKeysOfOneShardShareTheCommitsOfAMarketThatSpansShards() {
    start(8, Kind.RELEASE);
    for (int second = 0; second < 4; second++) {
      startASecond(1.1, (call, rank) -> rank);
    }
    world.runFor(SECOND / 2);
    long commits = total(Stats::commits);
    offer(1.1, (call, rank) -> rank);

    assertThat(total(Stats::commits) - commits).isLessThan(tookNanos.size() / 12);
  }

  @Test
  void callsThatFindTheirBatchFullStillRunAsSeries() {
    start(16);
    offer(1.5, (call, rank) -> rank % 2);
    long inSeries = cluster.network.answersInSeries();
    tookNanos.clear();
    cluster.slowStore(200 * MILLISECOND, 10 * SECOND);
    for (int call = 0; call < 16_000; call++) {
      transfer(cluster.services.get(call % 16), 0, 1);
      world.runFor(SECOND / 160_000);
    }
    world.runFor(2 * SECOND);

    assertThat(tookNanos).hasSize(16_000);
    assertThat(cluster.network.answersInSeries() - inSeries).isGreaterThan(13_000);
  }

  @ParameterizedTest
  @CsvSource({"PREFER", "RELEASE"})
  void playersWhoPayIntoABusyBankStayWithTheirProcesses(Kind placing) {
    start(4, placing);
    for (int player = 1; player < KEYS; player++) {
      transfer(cluster.services.get(player % 4), player, 0);
      world.runFor(SECOND / 4000);
    }
    world.runFor(SECOND);

    // Until the bank is busy, a free key is lent without being taken.
    assertThat(IntStream.range(KEYS / 10, KEYS))
        .allMatch(player -> cluster.services.get(player % 4).equals(cluster.ownerOf(player)));
  }

  @Test
  void aBurstOfTheBanksOwnPlayersIsNoMarket() {
    start(2);
    List<Object> notices = new ArrayList<>();
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof MarketIsHere) {
            notices.add(packet.body());
          }
        },
        10 * SECOND);
    for (int player = 1; player < KEYS; player++) {
      boolean isInBurst = player > KEYS - 2000 && player < KEYS - 200;
      if (player % 2 == 0 || !isInBurst) {
        transfer(cluster.services.get(player % 2), player, 0);
        world.runFor(SECOND / 4000);
      }
    }
    world.runFor(SECOND);

    assertThat(notices).isEmpty();
  }

  @Test
  void separateMarketsEachHaveAHome() {
    start(16);
    offer(1.5, (call, rank) -> (4 * rank + call % 4) % KEYS);
    offer(1.5, (call, rank) -> (4 * rank + call % 4) % KEYS);

    for (int market = 0; market < 4; market++) {
      assertThat(ownersOf(IntStream.iterate(market, key -> key + 4).limit(10))).hasSize(1);
    }
    assertThat(ownersOf(IntStream.range(0, 4))).hasSizeGreaterThan(1);
  }

  @Test
  void otherKeysGatherWhenTheyBecomeBusy() {
    start(16);
    offer(1.5, (call, rank) -> rank);
    offer(1.5, (call, rank) -> KEYS - 1 - rank);

    assertThat(ownersOf(IntStream.range(KEYS - 10, KEYS))).hasSize(1);
  }

  /** The owner's thread can do about 7,000 transfers a second. */
  @Test
  void aMarketThatIsOfferedTooMuchKeepsItsRate() {
    start(8);
    offer(1.5, (call, rank) -> rank);
    for (Service member : cluster.services) {
      member
          .machine()
          .runOn(new Cores(world, 1, 20 * MICROSECOND, 50 * MICROSECOND), World.FOREVER);
    }
    tookNanos.clear();
    for (int second = 0; second < 10; second++) {
      startASecond(1.5, (call, rank) -> rank);
    }

    assertThat(tookNanos.size()).isGreaterThan(10 * 5000);
  }

  private List<Service> ownersOf(IntStream keys) {
    return keys.mapToObj(cluster::ownerOf).distinct().toList();
  }

  private long total(ToLongFunction<Stats> counter) {
    return cluster.services.stream().map(each -> each.leasehold().stats()).mapToLong(counter).sum();
  }

  private long percentileMillis(int percent) {
    return tookNanos.stream().sorted().toList().get(tookNanos.size() * percent / 100) / MILLISECOND;
  }

  /** Runs a second of transfers, which commit refusals, so that the values do not grow. */
  /** An open bug of the known issues. */
  @Test
  void aBusyMarketOnAHostThatRunsForATenthOfTheTime() {
    start(4, Kind.RELEASE);
    startASecond(1.5, (call, rank) -> rank);
    startASecond(1.5, (call, rank) -> rank);
    world.runFor(SECOND / 2);
    offer(1.5, (call, rank) -> rank);
    assertThat(percentileMillis(50)).isLessThan(30);

    Service host = cluster.ownerOf(0);
    for (long atNanos = 0; atNanos < 12 * SECOND; atNanos += 100 * MILLISECOND) {
      world.after(atNanos, () -> host.hangEngine(90 * MILLISECOND));
    }
    for (int second = 0; second < 11; second++) {
      tookNanos.clear();
      startASecond(1.5, (call, rank) -> rank);
    }

    expectedToFail("it is quick again after 10 s", percentileMillis(50) < 30);
  }

  private void offer(double skew, IntBinaryOperator keyOfRank) {
    tookNanos.clear();
    int calls = startASecond(skew, keyOfRank);
    world.runUntil(() -> tookNanos.size() == calls, 3 * SECOND);
    assertThat(tookNanos.size()).isEqualTo(calls);
  }

  private int startASecond(double skew, IntBinaryOperator keyOfRank) {
    double[] sums = IntStream.rangeClosed(1, KEYS).mapToDouble(n -> Math.pow(n, -skew)).toArray();
    for (int rank = 1; rank < KEYS; rank++) {
      sums[rank] += sums[rank - 1];
    }
    int calls = CALLS_A_MEMBER * cluster.services.size();
    for (int call = 0; call < calls; call++) {
      int from = keyOfRank.applyAsInt(call, drawRank(sums));
      int to = from;
      while (to == from) {
        to = keyOfRank.applyAsInt(call, drawRank(sums));
      }
      transfer(world.pick(cluster.services), from, to);
      world.runFor(SECOND / calls);
    }
    return calls;
  }

  private int drawRank(double[] sums) {
    return -1 - Arrays.binarySearch(sums, world.random().nextDouble(sums[KEYS - 1]));
  }

  private void transfer(Service member, int from, int to) {
    Request transfer = cluster.request(Kind.TRANSFER, Temper.REFUSING, from, to);
    Instant now = Instant.ofEpochMilli(member.machine().peekWallMillis());
    RequestId id = world.chance(0.05) ? RequestId.of(transfer.number(), now) : null;
    long startNanos = world.now();
    var unused =
        transfer
            .call(member.leasehold(), id)
            .whenComplete(
                (result, failure) -> {
                  if (failure instanceof RefusedException
                      || failure.getCause() instanceof RefusedException) {
                    tookNanos.add(world.now() - startNanos);
                  }
                });
  }
}
