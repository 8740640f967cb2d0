package dev.leasehold.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
  private static final int OPERATIONS = 400_000;

  private record Drawn(int member, int key, @Nullable Write write, boolean withRequestId) {}

  /** Draws what the members that are not away would offer together. */
  private static List<Drawn> draw(World world, Set<Integer> away) {
    List<Drawn> drawn = new ArrayList<>();
    for (int member :
        IntStream.range(0, world.members()).filter(m -> !away.contains(m)).toArray()) {
      Traffic traffic = new Traffic(world, member, member);
      traffic.setAway(away);
      Draws.Sink sink =
          new Draws.Sink() {
            @Override
            public void read(int key) {
              drawn.add(new Drawn(member, key, null, false));
            }

            @Override
            public void write(Write write, boolean withRequestId) {
              drawn.add(new Drawn(member, write.key(), write, withRequestId));
            }
          };
      for (int i = 0; i < OPERATIONS * traffic.drawsPerOperation(); i++) {
        traffic.draw(sink);
      }
    }
    return drawn;
  }

  private static double share(List<Drawn> drawn, Predicate<Drawn> which) {
    return drawn.stream().filter(which).count() / (double) drawn.size();
  }

  private static List<Drawn> only(List<Drawn> drawn, Predicate<Drawn> which) {
    return drawn.stream().filter(which).toList();
  }

  @Test
  void tidewaterHasItsStatedMix() {
    World world = new World(Workload.TIDEWATER, 8, 100_000, 1);
    List<Drawn> all = draw(world, Set.of());
    List<Drawn> writes = only(all, d -> d.write != null);

    assertThat(world.banks()).isBetween(3000, 3008);
    assertThat(share(all, d -> d.write == null)).isCloseTo(0.85, within(0.005));
    assertThat(share(all, d -> d.key < world.banks())).isCloseTo(0.2, within(0.005));
    assertThat(share(only(all, d -> d.key >= world.banks()), d -> world.home(d.key) != d.member))
        .isCloseTo(0.02, within(0.002));
    assertThat(share(writes, d -> d.write.kind() == Write.Kind.LAMBDA))
        .isCloseTo(0.05, within(0.005));
    assertThat(share(writes, d -> d.withRequestId)).isCloseTo(0.05, within(0.005));
  }

  @Test
  void inALargeFleetABankHasFiftySharersAndKeepsItsSkew() {
    World world = new World(Workload.PINGPONG, 200, 100_000, 1);
    List<Drawn> all = draw(world, Set.of());
    List<Drawn> hottest = only(all, d -> d.key == World.HOTTEST_KEY);
    double zipfSum =
        IntStream.rangeClosed(1, world.banks()).mapToDouble(r -> Math.pow(r, -0.99)).sum();

    assertThat(hottest.stream().map(Drawn::member).distinct()).hasSize(50);
    assertThat((double) hottest.size() / OPERATIONS).isCloseTo(0.6 / zipfSum, within(0.003));
    assertThat(all.size()).isCloseTo(OPERATIONS, within(OPERATIONS / 100));
  }

  @Test
  void survivorsCarryAFailedMembersPlayersEachInOnePlace() {
    World world = new World(Workload.TIDEWATER, 4, 10_000, 1);
    List<Drawn> all = draw(world, Set.of(2));
    int busiestOrphan = world.banks() + 2;
    List<Drawn> calls = only(all, d -> d.key == busiestOrphan);
    int refuge = List.of(0, 1, 3).get(world.refuge(busiestOrphan, 3));

    assertThat(all.size()).isCloseTo(OPERATIONS, within(OPERATIONS / 100));
    assertThat(share(all, d -> d.key >= world.banks() && world.home(d.key) == 2))
        .isCloseTo(0.8 / 4, within(0.005));
    assertThat(share(calls, d -> d.member == refuge)).isGreaterThan(0.97);
  }

  @Test
  void roamingMovesAFifthOfThePlayersAndSeatsEachOnce() {
    World world = new World(Workload.ROAMING, 4, 40_000, 1);
    Seats seats = new Seats(world);
    seats.advanceTo(TimeUnit.SECONDS.toNanos(10));
    Set<Integer> players = new HashSet<>();
    int moved = 0;
    for (int member = 0; member < world.members(); member++) {
      for (int rank = 0; rank < world.rows(); rank++) {
        players.add(seats.player(member, rank));
        moved += world.home(seats.player(member, rank)) == member ? 0 : 1;
      }
    }

    assertThat(players).hasSize(world.keys() - world.banks());
    assertThat((double) moved / players.size()).isCloseTo(0.2, within(0.02));
  }

  @Test
  void halfOfTheWritesOfTradesAreTransfersBetweenTwoKeys() {
    List<Drawn> writes =
        only(draw(new World(Workload.TRADES, 4, 10_000, 1), Set.of()), d -> d.write != null);

    assertThat(share(writes, d -> d.write.kind() == Write.Kind.TRANSFER))
        .isCloseTo(0.5, within(0.01));
    assertThat(writes).noneMatch(d -> d.write.key() == d.write.toKey());
  }

  @Test
  void theHotWorkloadsAllMeetAtOneKey() {
    assertThat(draw(new World(Workload.HOTKEY, 4, 1000, 1), Set.of()))
        .allMatch(d -> d.write != null && d.key == World.HOTTEST_KEY);
    World world = new World(Workload.HOTBANK, 4, 1000, 1);
    assertThat(draw(world, Set.of()))
        .allMatch(d -> d.write.toKey() == World.HOTTEST_KEY && world.home(d.key) == d.member);
  }

  @Test
  void twoBanksPayEachOtherInBothDirections() {
    List<Drawn> all = draw(new World(Workload.TWOBANKS, 4, 1000, 1), Set.of());

    assertThat(all).allMatch(d -> d.write.toKey() == 1 - d.key);
    assertThat(share(all, d -> d.key == 0)).isCloseTo(0.5, within(0.01));
  }

  @Test
  void theBusiestAccountOfAMarketIsInOverHalfOfItsTransfers() {
    List<Drawn> all = draw(new World(Workload.MARKET, 4, 100_000, 1), Set.of());

    assertThat(all).allMatch(d -> d.write.toKey() != d.key && d.write.amount() <= 5);
    assertThat(share(all, d -> d.key == 0)).isCloseTo(0.32, within(0.01));
    assertThat(share(all, d -> d.write.toKey() == 0)).isCloseTo(0.32, within(0.01));
  }

  @Test
  void noTransferJoinsTwoSeparateMarkets() {
    List<Drawn> all = draw(new World(Workload.MARKETS, 4, 100_000, 1), Set.of());

    assertThat(all).allMatch(d -> d.write.toKey() % 4 == d.key % 4);
    assertThat(share(all, d -> d.key % 4 == 3)).isCloseTo(0.25, within(0.01));
  }

  private static World withExtraKeys(Workload workload) {
    int extra = workload.extraKeys(OPERATIONS);
    return new World(workload, 4, 1000 + extra, extra, 0, World.USUAL_ID_PERCENT, 1);
  }

  @Test
  void oneLoginInTwentyOperationsIsOnAFreshKeyThatThenStaysAWhile() {
    World world = withExtraKeys(Workload.LOGINS);
    List<Drawn> all = draw(world, Set.of());
    Set<Integer> seen = new HashSet<>();
    List<Drawn> logins = only(all, d -> d.key >= world.firstExtra() && seen.add(d.key));

    assertThat((double) logins.size() / all.size()).isCloseTo(0.05, within(0.002));
    assertThat(share(logins, d -> d.write != null)).isCloseTo(0.2, within(0.01));
    assertThat(share(logins, d -> d.key >= world.keys())).isCloseTo(0.1, within(0.01));
    assertThat(share(all, d -> d.key >= world.firstExtra())).isGreaterThan(0.7);
  }

  @Test
  void aFifthOfTheReadsGoToTheCatalogue() {
    World world = withExtraKeys(Workload.CATALOGUE);
    List<Drawn> reads = only(draw(world, Set.of()), d -> d.write == null);

    assertThat(share(reads, d -> world.inCatalogue(d.key))).isCloseTo(0.2, within(0.005));
    assertThat(Value.BINARY.encode(world.firstValue(world.keys() - 1))).hasSize(4096);
  }

  @Test
  void everyKeyIsLoadedByExactlyOneMember() {
    World world = new World(Workload.TIDEWATER, 7, 1003, 1);

    assertThat(IntStream.range(0, 7).flatMap(m -> IntStream.of(world.keysOf(m))).sorted())
        .containsExactlyElementsOf(IntStream.range(0, 1003).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 40, 100})
  void theGivenShareOfWritesCarriesAnId(double percent) {
    World world = new World(Workload.TRADES, 4, 1000, 0, 0, percent, 1);
    List<Drawn> writes = only(draw(world, Set.of()), d -> d.write != null);

    assertThat(share(writes, d -> d.withRequestId)).isCloseTo(percent / 100, within(0.01));
  }

  @ParameterizedTest
  @EnumSource
  void noWorkloadUsesAQuietKeyAndOnlyNewcomersUseTheRestOfTheStore(Workload workload) {
    World world = new World(workload, 2, 100_000, 90_000, 100, 5, 1);
    IntPredicate stored =
        key -> key >= world.firstExtra() && !world.inCatalogue(key) && workload != Workload.LOGINS;

    assertThat(
            draw(world, Set.of()).stream()
                .flatMapToInt(d -> IntStream.of(d.key, d.write == null ? d.key : d.write.toKey())))
        .noneMatch(key -> world.isQuiet(key) || stored.test(key));
  }

  @Test
  void roamingTakesItsNewPlayersFromTheRestOfTheStore() {
    World world = new World(Workload.ROAMING, 4, 1_000_000, 960_000, 0, 5, 1);
    Seats seats = new Seats(world);
    seats.advanceTo(TimeUnit.SECONDS.toNanos(10));
    int[] newcomers =
        IntStream.range(0, world.rows())
            .map(rank -> seats.player(1, rank))
            .filter(key -> key >= world.firstExtra())
            .toArray();

    assertThat((double) newcomers.length / world.rows()).isCloseTo(0.05, within(0.01));
    assertThat(newcomers).doesNotHaveDuplicates();
    assertThat(IntStream.of(newcomers).max().orElseThrow()).isBetween(900_000, world.keys() - 1);
  }

  @Test
  void aSeedGivesTheSameOperationsAgain() {
    World world = new World(Workload.UNSTICKY, 2, 1000, 7);

    assertThat(draw(world, Set.of()))
        .isEqualTo(draw(world, Set.of()))
        .isNotEqualTo(draw(new World(Workload.UNSTICKY, 2, 1000, 8), Set.of()));
  }
}
