package dev.leasehold.sim;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.Audit;
import dev.leasehold.server.store.BackedUpVersions;
import dev.leasehold.server.store.Backups;
import dev.leasehold.server.store.MemoryStorage;
import dev.leasehold.server.store.ShardRole;
import dev.leasehold.sim.log.Group;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** One to three new shards, in a calm world of their own, into which a backup has been restored. */
final class RestoredStore implements AutoCloseable {
  /** The commands' clock. It stands still, so that every backup is restored at an age of zero. */
  static final Clock CLOCK = new Machine(new World(0, null), "commands", 1);

  private static final long DAYS_JUMP = 1000 * Duration.ofDays(1).toMillis();

  private final Map<Key, Long> versions;
  private final long restoredVersion;
  private final RangeMap map;
  private final ShardCaller shards;

  RestoredStore(long seed, Path backup) throws IOException {
    World world = new World(seed, null);
    Network network = new Network(world, Cluster.READER);
    map =
        RangeMap.founding(
            IntStream.range(0, world.random().nextInt(1, 4))
                .mapToObj(shard -> List.of(new Address("restored" + shard, 7400)))
                .toList());
    for (int shard : map.owners()) {
      List<Address> replicas = map.replicas(shard);
      new Group<ShardRole.Batch>(
              world,
              network,
              List.of(new Machine(world, replicas.get(0).host(), 1)),
              replicas,
              backup.resolveSibling(backup.getFileName() + "." + shard),
              World.MILLISECOND,
              (env, log, first) ->
                  new ShardRole(env, log, map, shard, Mix.DAY, new MemoryStorage(), Audit.NONE))
          .start();
    }
    shards = new ShardCaller(world, network, "restore", map);
    new Backups("restored", map, shards, CLOCK, world.random()).restore(backup);
    BackedUpVersions backedUp = BackedUpVersions.in(backup);
    versions = backedUp.rows();
    long byClock = 1000 * CLOCK.wallMillis();
    restoredVersion = byClock > backedUp.highest() ? byClock : backedUp.highest() + 1 + DAYS_JUMP;
  }

  /** Returns a key's row, with the version that it had in the backup. */
  Row row(Key key) throws IOException {
    Row row = ((KeyRead) ask(key, new ReadKey(key))).reading().row();
    long version = versions.getOrDefault(key, 0L);
    if (row.version() != restoredVersion) {
      throw new IOException(
          key
              + " has gone from version "
              + version
              + " to "
              + row.version()
              + ", not "
              + restoredVersion);
    }
    return new Row(version, row.newestRequestMillis(), row.ledger(), row.value());
  }

  boolean hasReceipt(Key key, RequestId id) throws IOException {
    return ((ReceiptFound) ask(key, new FindReceipt(key, id))).lookup().receipt() != null;
  }

  private Message ask(Key key, Message request) throws IOException {
    int shard = map.groupOf(key);
    return Objects.requireNonNull(shards.call(Map.of(shard, request)).get(shard));
  }

  @Override
  public void close() {
    shards.close();
  }
}
