package dev.leasehold.sim;

import dev.leasehold.Stats;
import dev.leasehold.internal.lease.ExpiryMessages;
import dev.leasehold.internal.lease.GatewayMessages.Announce;
import dev.leasehold.internal.lease.LeaseMessages;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.ServerMessages;
import dev.leasehold.internal.shard.ScanMessages;
import dev.leasehold.server.coordinator.RosterMessages;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.sim.world.Printer;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** Looks for what a cluster with no calls and no keys should not have. */
final class Leaks {
  private static final List<Class<?>> LEASE_FAMILIES =
      List.of(LeaseMessages.class, RosterMessages.class, ServerMessages.class, FenceMessages.class);

  /** An idle engine has about one turn a second, and one that waits for something a hundred. */
  private static final int MOST_IDLE_TURNS = 10;

  private static final List<Class<?>> SWEEP_FAMILIES =
      List.of(ExpiryMessages.class, ScanMessages.class);

  /** One member may sweep all three tables, on three shards. */
  private static final int MOST_SWEEPING_TURNS = 40;

  private Leaks() {}

  /** Runs the cluster for a second, and describes whatever it held, sent or waited for. */
  static List<String> watch(Cluster cluster) {
    List<String> leaks = new ArrayList<>();
    boolean sweeps = cluster.mix.expiring();
    List<Long> turns = cluster.services.stream().map(Service::engineTurns).toList();
    cluster.network.watch(
        packet -> {
          if (!(packet.message() instanceof MapIs)
              && !(packet.message() instanceof Announce)
              && !(sweeps && SWEEP_FAMILIES.contains(packet.body().getClass().getNestHost()))
              && !LEASE_FAMILIES.contains(packet.body().getClass().getNestHost())) {
            leaks.add(packet.from() + " sends " + Printer.print(packet.message()));
          }
        },
        World.SECOND);
    cluster.world.runFor(World.SECOND);
    for (int i = 0; i < turns.size(); i++) {
      Service service = cluster.services.get(i);
      Stats stats = service.leasehold().stats();
      if (stats.inFlight() != 0 || stats.ownedKeys() != 0 || stats.ownedBytes() != 0) {
        leaks.add(service + " has " + stats);
      }
      if (service.engineTurns() - turns.get(i) > (sweeps ? MOST_SWEEPING_TURNS : MOST_IDLE_TURNS)) {
        leaks.add(service + "'s engine is still waiting for something");
      }
    }
    return leaks;
  }
}
