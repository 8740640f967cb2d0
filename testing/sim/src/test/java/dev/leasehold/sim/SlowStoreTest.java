package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A store that is slow, with capacity to spare, makes calls slower and fails none. Key {@code n}
 * starts at member {@code n % 3}, and the timeout is 3 s.
 */
class SlowStoreTest {
  private static final int MEMBERS = 3;
  private static final int KEYS = 1500;
  private static final int CALLS_A_SECOND = 250;
  private static final List<Kind> KINDS =
      List.of(Kind.GET, Kind.PUT, Kind.COMMAND, Kind.LAMBDA, Kind.TRANSFER);

  private World world;
  private Cluster cluster;
  private final List<String> failures = new ArrayList<>();
  private int unanswered;

  SlowStoreTest() {
    begin(1);
  }

  private void begin(long seed) {
    world = new World(seed, null);
    cluster = new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.ADAPTIVE, true));
    for (int key = 0; key < KEYS; key++) {
      call(key, Kind.PUT, key);
      world.runFor(MILLISECOND);
    }
    world.runFor(SECOND);
  }

  @AfterEach
  void everyCallHasSucceeded() {
    world.runFor(4 * SECOND);
    assertThat(unanswered).isZero();
    assertThat(failures).isEmpty();
    cluster.history.check(KEYS);
    cluster.close();
  }

  /** Each call needs one commit, since its keys are owned and no other call is using them. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600, 1200, 1800})
  void callsOnManyKeys(int delayMillis) {
    offer(delayMillis, this::callOnNextKeys);
  }

  /**
   * Until the store first answers, a lender cannot tell it from one that its borrower has lost. It
   * must leave the key lent, since a claim and the next commit do not fit in one timeout.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aStoreThatSuddenlyTakesMostOfTheTimeoutFailsNoCall(long seed) {
    cluster.close();
    begin(seed);
    offer(2500, this::callOnNextKeys);
    assertThat(cluster.services).allMatch(each -> each.leasehold().stats().moves() == 0);
  }

  /** A write may wait for the commit that is out, so two commits must fit in the timeout. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600, 1200})
  void commandsThatShareAKey(int delayMillis) {
    offer(delayMillis, number -> call(number % 2, Kind.COMMAND, world.random().nextInt(30)));
  }

  /** An update first waits for its thread's last one on the key, so four commits must fit. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600})
  void updatesThatShareAKey(int delayMillis) {
    offer(delayMillis, number -> call(number % 2, Kind.LAMBDA, world.random().nextInt(30)));
  }

  /** Makes calls for 20 s, in the first 15 of which the store is slow. */
  private void offer(int delayMillis, IntConsumer call) {
    cluster.slowStore(delayMillis * MILLISECOND, 15 * SECOND);
    for (int number = 0; number < 20 * CALLS_A_SECOND; number++) {
      call.accept(number);
      world.runFor(SECOND / CALLS_A_SECOND);
    }
  }

  private void callOnNextKeys(int number) {
    Kind kind = world.pick(KINDS);
    int key = 2 * number % KEYS;
    if (kind == Kind.TRANSFER) {
      call(0, kind, key, key + 1);
    } else {
      call(0, kind, key);
    }
  }

  private void call(int member, Kind kind, Integer... keys) {
    unanswered++;
    cluster
        .services
        .get(member % MEMBERS)
        .call(
            cluster.request(kind, Temper.WILLING, keys),
            null,
            answer -> {
              unanswered--;
              if (!answer.settled()) {
                failures.add(kind + " " + answer.outcome());
              }
            });
  }
}
