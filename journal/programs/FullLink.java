package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.sim.world.NarrowLink;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * A simulated fleet that calls one shard through a narrow link. Arguments: the members, the link's
 * packets a second, the seconds, and each member's calls a second. Compile it with the simulation's
 * tests.
 */
public final class FullLink {
  private static final int OWN_KEYS = 8;

  public static void main(String[] args) {
    int members = Integer.parseInt(args[0]);
    int seconds = Integer.parseInt(args[2]);
    World world = new World(1, null);
    Cluster cluster = new Cluster(world, mix(members, 1, 1));
    List<AsyncTable<Long>> tables = tables(cluster);
    for (int round = 0; round < 2 * OWN_KEYS; round++) {
      for (int i = 0; i < members; i++) {
        tables.get(i).put(i + "/" + round % OWN_KEYS, 0L);
      }
      world.runFor(200 * MILLISECOND);
    }
    world.runFor(SECOND);
    cluster.servers.storeMachines.forEach(each -> cluster.network.narrow(each, Integer.parseInt(args[1])));
    List<NarrowLink> coordinators =
        cluster.servers.coordinatorMachines.stream().map(each -> cluster.network.narrow(each, 1_000_000)).toList();
    Map<String, Integer> counts = countRequests(cluster, seconds * SECOND);

    Random random = new Random(1);
    Offered reads = new Offered(world);
    Offered writes = new Offered(world);
    int cold = 0;
    for (int millis = 0; millis < seconds * 1000; millis++) {
      for (int call = 0; call < members * Integer.parseInt(args[3]) / 1000; call++) {
        int i = random.nextInt(members);
        int kind = random.nextInt(100);
        if (kind < 52) {
          writes.add(tables.get(i).put(kind < 45 ? i + "/" + random.nextInt(OWN_KEYS) : "c" + cold++, 1L));
        } else {
          reads.add(tables.get(i).get("c" + cold++));
        }
      }
      world.runFor(MILLISECOND);
    }
    long packets = coordinators.stream().mapToLong(NarrowLink::packets).sum() / seconds;
    world.runFor(4 * SECOND);
    System.out.printf("reads: %s%nwrites: %s%ncoordinators: %d packets/s%n%s%n", reads, writes, packets, counts);
  }

  static Mix mix(int members, int shards, int partitions) {
    return new Mix(
        members, 1, shards, partitions, MovePolicy.NEVER_MOVE, Duration.ofDays(1), 10 * MILLISECOND, 3 * SECOND,
        false, true, false, 0, false, 0, Network.Weather.CALM, List.of(), 0, 0, List.of(), false, false);
  }

  static List<AsyncTable<Long>> tables(Cluster cluster) {
    return cluster.services.stream().map(each -> each.leasehold().table("blob", Codecs.int64()).async()).toList();
  }

  /** Counts what members send, by its kind. */
  static Map<String, Integer> countRequests(Cluster cluster, long nanos) {
    Map<String, Integer> counts = new TreeMap<>();
    cluster.network.watch(
        packet -> {
          if (packet.from().name().startsWith("m")) {
            counts.merge(packet.body().getClass().getSimpleName(), 1, Integer::sum);
          }
        },
        nanos);
    return counts;
  }
}
