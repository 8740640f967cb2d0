package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.RequestId;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every call moves its key, and yet each ends. */
class AlwaysMoveTest {
  private final World world = new World(1, null);

  @AutoClose
  private final Cluster cluster = new Cluster(world, Mix.plain(3, 1, MovePolicy.ALWAYS_MOVE, true));

  @Test
  void slowLambdasOfTwoMembersDoNotVoidEachOtherForEver() {
    cluster.services.forEach(member -> member.slowSideThread(600 * MILLISECOND));
    succeeds(table(0).put("k", new byte[200_000]));
    succeeds(table(0).prefer("k"));

    for (int round = 0; round < 15; round++) {
      List.of(table(0).update("k", byte[]::clone), table(1).update("k", byte[]::clone))
          .forEach(this::succeeds);
    }

    assertThat(cluster.services.get(0).leasehold().stats().moves()).isGreaterThan(5);
  }

  @Test
  void aWriteThatNeedsALookUpDoesNotChaseAKeyThatOthersRead() {
    for (int i = 0; i < 40; i++) {
      succeeds(table(0).put("k", new byte[1], order("earlier" + i)));
    }
    cluster.slowStore(20 * MILLISECOND, 100 * SECOND);

    for (int i = 0; i < 10; i++) {
      CompletableFuture<?> put = table(0).put("k", new byte[1], order("next" + i));
      while (!put.isDone()) {
        var unused = List.of(table(1).get("k"), table(2).get("k"));
        world.runFor(2 * MILLISECOND);
      }
      assertThat(put).isCompleted();
    }
  }

  @Test
  void twoUpdatesThatNeedALookUpMoveTheirKeyOnceEach() {
    for (int i = 0; i < 40; i++) {
      succeeds(table(0).put("k", new byte[1], order("earlier" + i)));
    }
    cluster.network.delay(
        packet -> packet.body() instanceof Claimed || packet.body() instanceof Verdict,
        20 * MILLISECOND,
        World.FOREVER);

    for (int round = 0; round < 60; round++) {
      long before = moves();
      var first = table(0).update("k", "add 1", AlwaysMoveTest::increment, fresh("first" + round));
      world.runFor(round % 15 * MILLISECOND);
      var second =
          table(1).update("k", "add 1", AlwaysMoveTest::increment, fresh("second" + round));
      List.of(first, second).forEach(this::succeeds);
      assertThat(moves() - before).isLessThanOrEqualTo(2);
    }

    assertThat(moves()).isGreaterThan(60);
    CompletableFuture<byte[]> sum = table(2).get("k");
    succeeds(sum);
    assertThat(sum.join()).containsExactly(120);
  }

  /** An older id may be a retry, whose lambda runs beside the engine. */
  private RequestId fresh(String name) {
    return RequestId.of(name, Instant.ofEpochMilli(Machine.START_MILLIS).plusNanos(world.now()));
  }

  private long moves() {
    return cluster.services.stream().mapToLong(each -> each.leasehold().stats().moves()).sum();
  }

  private static byte[] increment(byte[] count) {
    return new byte[] {(byte) (count[0] + 1)};
  }

  private static RequestId order(String name) {
    return RequestId.of(name, Instant.ofEpochMilli(Machine.START_MILLIS));
  }

  private AsyncTable<byte[]> table(int member) {
    return cluster.services.get(member).leasehold().table("blob", Codecs.bytes()).async();
  }

  private void succeeds(CompletableFuture<?> call) {
    world.runUntil(call::isDone, 4 * SECOND);
    assertThat(call).isCompleted();
  }
}
