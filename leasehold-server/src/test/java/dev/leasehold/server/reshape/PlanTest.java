package dev.leasehold.server.reshape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanTest {
  @Test
  void aFoundingMapPutsEveryKeyWhereEarlierReleasesDid() {
    for (int count : List.of(1, 2, 3, 7, 20, 1000)) {
      RangeMap map = founding(count).map();
      for (int i = 0; i < 20_000; i++) {
        Key key = new Key("inventory", "player-" + i);
        assertThat(map.groupOf(key)).isEqualTo(key.slot(count));
      }
      for (RangeMap.Range range : map.ranges().subList(1, count)) {
        assertThat((range.start() * count) >>> 32).isEqualTo(range.group());
        assertThat(((range.start() - 1) * count) >>> 32).isEqualTo(range.group() - 1);
      }
    }
  }

  @Test
  void aRemovalIsDroppedIfANewerMapShowsThatNoOtherGroupIsLeft() {
    Plan old = founding(2);
    Plan removing = old.with(old.changesFor(1, PlanTest::replicas));
    RangeMap newer = new RangeMap(5, old.map().groups(), List.of(new RangeMap.Range(0, 1)));

    assertThat(removing.at(newer).next(group -> false).staying()).containsExactly(1);
  }

  @Test
  void anySeriesOfChangesEndsEvenAndMovesNoMoreThanItMust() {
    SplittableRandom random = new SplittableRandom(1);
    Plan plan = founding(3);
    for (int round = 0; round < 60; round++) {
      int count = random.nextInt(1, 21);
      plan = plan.with(plan.changesFor(count, PlanTest::replicas));
      long least = plan.positionsLeft();
      long moved = 0;
      while (!plan.isDone()) {
        plan = plan.next(group -> false);
        Move move = plan.move();
        if (move != null) {
          moved += move.next().share(move.to()) - plan.map().share(move.to());
          for (int group = 0; group < plan.map().groups().size(); group++) {
            assertThat(plan.map().agrees(move.next(), group))
                .isEqualTo(group != move.from() && group != move.to());
          }
          plan = plan.at(move.next());
        }
      }
      RangeMap map = plan.map();
      assertThat(map.owners())
          .hasSize(count)
          .allSatisfy(
              group ->
                  assertThat(map.share(group)).isCloseTo(RangeMap.SPACE / count, within(1L << 20)));
      assertThat(moved).isCloseTo(least, within(1L << 20));
    }
  }

  @Test
  void aGroupThatOwesAnOutcomeIsNotRemovedYet() {
    Plan plan = founding(2).with(changes(1, List.of())).next(group -> true);
    plan = plan.at(plan.move().next());
    assertThat(plan.next(group -> true)).isEqualTo(plan);
    assertThat(plan.next(group -> false).map().removed(1)).isTrue();
  }

  @Test
  void aChangeFromAnOldClusterFileIsRefused() {
    Plan plan = founding(2);
    assertThatThrownBy(() -> plan.with(changes(1, replicas(5))))
        .hasMessageContaining("out of date");
    assertThatThrownBy(() -> plan.with(changes(3, replicas(3))))
        .hasMessageContaining("next number is 2");
  }

  private static Plan founding(int count) {
    return Plan.founding(
        RangeMap.founding(IntStream.range(0, count).mapToObj(PlanTest::replicas).toList()));
  }

  private static SortedMap<Integer, List<Address>> changes(int group, List<Address> replicas) {
    return new TreeMap<>(Map.of(group, replicas));
  }

  private static List<Address> replicas(int group) {
    return List.of(new Address("host" + group, 7400));
  }
}
