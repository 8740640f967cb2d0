package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ColdFleetTest {
  private static final int MEMBERS = 120;
  private static final int KEYS_EACH = 100;

  private final World world = new World(1, null);

  /** Each member uses 200 new keys a second, so it has some to take in every round. */
  @Test
  void aLargeFleetAsksForItsKeysInFewPackets() {
    try (Cluster cluster = new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, true))) {
      List<AsyncTable<Long>> tables =
          cluster.services.stream()
              .map(each -> each.leasehold().table("blob", Codecs.int64()).async())
              .toList();
      for (int member = 0; member < MEMBERS; member++) {
        var unused = tables.get(member).put("first/" + member, 0L);
      }
      world.runFor(2 * SECOND);
      Set<String> packets = new HashSet<>();
      cluster.network.watch(
          packet -> {
            if (packet.body() instanceof Acquire) {
              packets.add(packet.from() + " " + world.now() / (5 * MILLISECOND));
            }
          },
          10 * SECOND);

      for (int key = 0; key < KEYS_EACH; key++) {
        for (int member = 0; member < MEMBERS; member++) {
          var unused = tables.get(member).put(member + "/" + key, 1L);
        }
        world.runFor(5 * MILLISECOND);
      }
      world.runFor(SECOND);

      assertThat(cluster.services).allMatch(each -> each.leasehold().stats().claims() > KEYS_EACH);
      assertThat(packets.size()).isLessThan(4000 / 2);
    }
  }
}
