package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Makes servers agree on the founding number of shards, which decides where each key begins. A used
 * folder pins its own server's number. An empty one pins nothing, so servers add the number to the
 * names of started groups that they trade, and a new shard begins only once every other shard has
 * agreed.
 */
public final class ShardCount {
  private static final String COUNT = "shards=";
  private static final String SHARD = "shard-";

  static final String REMEDY =
      "The number of shards decides where each key is, so it cannot be edited in the cluster file."
          + " Put the file's shard lines back as they were, and use add-shard or remove-shard";

  private final List<List<Address>> shards;
  private final int founding;
  private final Address self;
  private final Set<Address> agreeing = ConcurrentHashMap.newKeySet();

  ShardCount(ClusterFile cluster, Address self) {
    this.shards = cluster.shards();
    this.founding = cluster.foundingShards();
    this.self = self;
  }

  /** Returns what this server tells the others. */
  List<String> addedTo(Collection<String> started) {
    return Stream.concat(started.stream(), Stream.of(COUNT + founding)).toList();
  }

  /** Whether another server's names show that it does not have this number of shards. */
  public static boolean differs(int count, List<String> heard) {
    return heard.stream().anyMatch(name -> name.startsWith(COUNT) && !name.equals(COUNT + count));
  }

  /** Of two servers that differ, the one that has seen less of the cluster's life is wrong. */
  static boolean outranks(Collection<String> heard, Collection<String> own) {
    return rank(heard) > rank(own);
  }

  private static int rank(Collection<String> names) {
    if (names.stream().anyMatch(name -> name.startsWith(SHARD))) {
      return 2;
    }
    return names.stream().allMatch(name -> name.startsWith(COUNT)) ? 0 : 1;
  }

  void agreed(Address server) {
    agreeing.add(server);
  }

  /** Returns the other shards of which no server has agreed yet. */
  List<List<Address>> awaited() {
    return shards.stream()
        .filter(
            shard ->
                !shard.isEmpty()
                    && !shard.contains(self)
                    && shard.stream().noneMatch(agreeing::contains))
        .toList();
  }
}
