package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.sim.world.World;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A fleet whose small requests are more packets than its shards' links can pass. */
class FullLinkTest {
  private static final int MEMBERS = 160;
  private static final int CALLS_A_MILLISECOND = 20;

  private final World world = new World(1, null);

  /** Alone in their packets, requests and answers would be 20,000 a second for each shard. */
  @Test
  void requestsSharePacketsAndNoQueueBuildsUp() {
    try (Cluster cluster = new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, true))) {
      List<AsyncTable<Long>> tables =
          cluster.services.stream()
              .map(each -> each.leasehold().table("blob", Codecs.int64()).async())
              .toList();
      tables.forEach(table -> new Offered(world).add(table.get("first")));
      world.runFor(SECOND);
      cluster.servers.storeMachines.forEach(machine -> cluster.network.narrow(machine, 12_000));
      AtomicInteger guesses = new AtomicInteger();
      world.after(
          SECOND,
          () ->
              cluster.network.watch(
                  packet -> guesses.addAndGet(packet.body() instanceof Guess ? 1 : 0),
                  10 * SECOND));

      Offered early = new Offered(world);
      Offered reads = new Offered(world);
      for (int call = 0; call < 2000 * CALLS_A_MILLISECOND; call++) {
        (call < 1000 * CALLS_A_MILLISECOND ? early : reads)
            .add(tables.get(world.random().nextInt(MEMBERS)).get("cold/" + call));
        world.runFor(MILLISECOND / CALLS_A_MILLISECOND);
      }
      world.runFor(4 * SECOND);

      assertThat(early.failed() + reads.failed()).isZero();
      assertThat(reads.millis(99)).as("%s", reads).isLessThan(150);
      assertThat(guesses).hasValueLessThan(reads.answered() / 100);
    }
  }
}
