package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.AsyncTable;
import dev.leasehold.RequestId;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/**
 * Fifty simulated members write one key for 10 s, each from one thread and with ids. Arguments: the round trip in
 * milliseconds, the writes a second, and the percentage of lambdas. Compile it with {@link FullLink}.
 */
public final class HotLambdas {
  public static void main(String[] args) {
    int rate = Integer.parseInt(args[1]);
    World world = new World(1, null);
    Cluster cluster = new Cluster(world, FullLink.mix(50, 1, 1));
    List<AsyncTable<Long>> tables = FullLink.tables(cluster);
    for (int i = 0; i < 2 * tables.size(); i++) {
      tables.get(i / 2).put("bank", 0L);
      world.runFor(50 * MILLISECOND);
    }
    cluster.network.addRoundTrip(Long.parseLong(args[0]) * MILLISECOND);
    Random random = new Random(1);
    Offered lambdas = new Offered(world);
    Offered puts = new Offered(world);
    for (int call = 0; call < 10 * rate; call++) {
      AsyncTable<Long> table = tables.get(random.nextInt(tables.size()));
      RequestId id = RequestId.of("order-" + call, Instant.ofEpochMilli(Machine.START_MILLIS + world.now() / MILLISECOND));
      if (random.nextInt(100) < Integer.parseInt(args[2])) {
        lambdas.add(table.update("bank", "add", old -> old + 1, id));
      } else {
        puts.add(table.put("bank", 1L, id));
      }
      world.runFor(SECOND / rate);
    }
    world.runFor(4 * SECOND);
    System.out.printf("%s: lambdas %s; puts %s%n", List.of(args), lambdas, puts);
  }
}
