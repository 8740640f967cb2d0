package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Stores whose answers come ever later, as those of a full one do, though nothing queues. */
class SlowingStoreTest {
  private static final int MEMBERS = 3;
  private static final int KEYS = 1500;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.ADAPTIVE, true));
  private final Service caller = cluster.services.get(0);

  SlowingStoreTest() {
    for (int key = 0; key < KEYS; key++) {
      cluster.await(cluster.services.get(key % MEMBERS), put(key), null);
    }
    world.runFor(SECOND);
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(KEYS);
    cluster.close();
  }

  /** {@link SlowStoreTest} shows that none fails if the store turns as slow at once. */
  @Test
  void aStoreThatSlowsByDegrees() {
    assertThat(allSucceed(500, tenth -> Math.min(1200, 20 * tenth), false)).isTrue();
  }

  @Test
  void itFailsNoneAtHalfOfThatRate() {
    assertThat(allSucceed(250, tenth -> Math.min(1200, 20 * tenth), false)).isTrue();
  }

  @Test
  void aStoreThatSuddenlyTakesMostOfTheTimeout() {
    assertThat(allSucceed(250, tenth -> 2500, true)).isTrue();
  }

  /** Makes so many calls a second for 10 s. The store's delay may change each tenth of a second. */
  private boolean allSucceed(int rate, IntUnaryOperator delayMillis, boolean hasTransfers) {
    List<Answer> answers = new ArrayList<>();
    for (int call = 0; call < 10 * rate; call++) {
      if (call % (rate / 10) == 0) {
        cluster.slowStore(
            delayMillis.applyAsInt(call / (rate / 10)) * MILLISECOND, 100 * MILLISECOND);
      }
      int key = 2 * call % KEYS;
      Request request =
          hasTransfers && call % 5 == 0
              ? cluster.request(Kind.TRANSFER, Temper.WILLING, key, key + 1)
              : put(key);
      caller.call(request, null, answers::add);
      world.runFor(SECOND / rate);
    }
    world.runFor(5 * SECOND);
    assertThat(answers).hasSize(10 * rate);
    return answers.stream().allMatch(Answer::settled);
  }

  private Request put(int key) {
    return cluster.request(Kind.PUT, Temper.WILLING, key);
  }
}
