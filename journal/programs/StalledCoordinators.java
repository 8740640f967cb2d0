package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.AsyncTable;
import dev.leasehold.sim.world.NarrowLink;
import dev.leasehold.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Pauses a simulated fleet's coordinators, which have narrow links. Arguments: the members, a link's
 * packets a second, and the pause in milliseconds. Compile it with {@link FullLink}.
 */
public final class StalledCoordinators {
  public static void main(String[] args) {
    int members = Integer.parseInt(args[0]);
    World world = new World(1, null);
    Cluster cluster = new Cluster(world, FullLink.mix(members, 2, 3));
    List<AsyncTable<Long>> tables = FullLink.tables(cluster);
    world.runFor(SECOND);
    List<Long> ids = cluster.services.stream().map(Service::member).toList();
    List<NarrowLink> links =
        cluster.servers.coordinatorMachines.stream()
            .map(each -> cluster.network.narrow(each, Integer.parseInt(args[1])))
            .toList();
    Map<String, Integer> counts = FullLink.countRequests(cluster, 100 * SECOND);

    Random random = new Random(1);
    Offered writes = new Offered(world);
    int cold = 0;
    for (int millis = 1; millis <= 16_000; millis++) {
      for (int call = 0; call < members / 100; call++) {
        writes.add(tables.get(random.nextInt(members)).put("c" + cold++, 1L));
      }
      world.runFor(MILLISECOND);
      if (millis == 2000) {
        cluster.servers.coordinatorMachines.forEach(each -> each.pause(Long.parseLong(args[2]) * MILLISECOND));
      }
      if (millis % 2000 == 0) {
        long queueNanos = links.stream().mapToLong(NarrowLink::queueNanos).max().orElseThrow();
        System.out.printf("%d ms: queue %d ms, %s%n", millis, queueNanos / MILLISECOND, counts);
        counts.clear();
      }
    }
    long kept = cluster.services.stream().filter(each -> ids.contains(each.member())).count();
    System.out.printf("%s; %d kept their lease%n", writes, kept);
  }
}
