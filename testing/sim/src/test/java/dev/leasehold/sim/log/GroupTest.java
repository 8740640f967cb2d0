package dev.leasehold.sim.log;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupTest {
  @Test
  void noLeaseOutlivesAnElectionThatSoonFollowsAnother(@TempDir Path folder) {
    World world = new World(1, null);
    List<String> hosts = List.of("a", "b", "c");
    List<ReplicatedLog<String>> logs = new ArrayList<>();
    Group<String> group =
        new Group<>(
            world,
            new Network(world, (tag, in) -> null),
            hosts.stream().map(host -> new Machine(world, host, 1)).toList(),
            hosts.stream().map(host -> new Address(host, 7400)).toList(),
            folder,
            MILLISECOND,
            (env, log, first) -> {
              logs.add(log);
              return new Idle();
            });
    group.start();
    for (int election = 0; election < 50; election++) {
      // Long enough to gain a lease, and too short for the promise to the last leader to end.
      world.runFor(200 * MILLISECOND);
      assertThat(logs).filteredOn(ReplicatedLog::holdsLease).hasSize(1);
      group.elect();
      assertThat(logs).noneMatch(ReplicatedLog::holdsLease);
    }
  }

  private static final class Idle implements Role<String> {
    @Override
    public void receive(Address from, Message message) {}

    @Override
    public void disconnected(Address peer) {}

    @Override
    public long endTurn() {
      return Long.MAX_VALUE;
    }

    @Override
    public void apply(long index, byte[] entry, @Nullable String attachment) {}

    @Override
    public void startedLeading() {}

    @Override
    public void stoppedLeading() {}

    @Override
    public Snapshot snapshot() {
      return directory -> {};
    }

    @Override
    public void restore(Path directory) {}

    @Override
    public void close() {}
  }
}
