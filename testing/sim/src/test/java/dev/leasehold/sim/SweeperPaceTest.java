package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.Page;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SweeperPaceTest {
  /** With 128 removals at a time and a rest after each page, it removed about 700 keys a second. */
  @Test
  void keysThatExpireUnreadDoNotPileUpOnAStoreThatIsOnlyDistant() {
    World world = new World(1, null);
    try (Cluster cluster = new Cluster(world, Mix.plain(3, 1, MovePolicy.ADAPTIVE, true))) {
      cluster.slowStore(30 * MILLISECOND, FOREVER);
      AsyncTable<Long> tokens =
          cluster
              .services
              .get(0)
              .leasehold()
              .table("blob", Codecs.int64())
              .expiringAfter(Duration.ofSeconds(1))
              .async();
      int rate = 2000;
      for (int i = 0; i < 20 * rate; i++) {
        var unused = tokens.put(Long.toString(world.random().nextLong()), 1L);
        world.runFor(SECOND / rate);
      }
      world.runFor(9 * SECOND);

      // This member has no expiring view, so it lists due keys too.
      CompletableFuture<Page<String>> left =
          cluster
              .services
              .get(1)
              .leasehold()
              .table("blob", Codecs.int64())
              .async()
              .keys("", null, 9);
      world.runUntil(left::isDone, 3 * SECOND);
      assertThat(left.join().items()).isEmpty();
    }
  }
}
