package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.MapMessages.AskMap;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A cluster's groups as they are now. The cluster file has the shards, but of the directory's
 * partitions only those that the cluster began with.
 */
public record LiveGroups(ClusterFile file, List<Group> all) {
  /** Only a coordinator that is down or cut off takes so long. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /**
   * Asks the coordinators. If none knows, as while they have no leader, the file's groups count.
   */
  public static LiveGroups ask(ClusterFile file) {
    Layout layout = file.layout();
    RangeMap map = map(file, Tier.PARTITIONS).orElse(layout.partitionMap());
    List<Group> groups = new ArrayList<>(file.groups());
    groups.removeIf(group -> group.kind() == Group.Kind.DIRECTORY);
    groups.addAll(
        1,
        IntStream.range(0, map.groups().size())
            .filter(i -> !map.removed(i))
            .mapToObj(i -> new Group(Group.Kind.DIRECTORY, i, layout.listedPartition(i)))
            .toList());
    return new LiveGroups(file, List.copyOf(groups));
  }

  public List<Group> of(Group.Kind kind) {
    return all.stream().filter(group -> group.kind() == kind).toList();
  }

  /** Returns the groups that have a replica in the process that is listed as given. */
  public List<Group> in(Address process) {
    return all.stream()
        .filter(
            group ->
                group.kind() == Group.Kind.SHARD
                    ? group.replicas().contains(process)
                    : file.coordinators().contains(process))
        .toList();
  }

  /** Returns the coordinators' map of a tier, if any of them names one. */
  public static Optional<RangeMap> map(ClusterFile file, Tier tier) {
    Node node =
        Node.bind(
            new NodeSettings("map", Envelopes.reader(CoordinatorMessages.READER))
                .clusterId(file.clusterId())
                .security(file.protection().load()));
    try {
      Asker asker = new Asker(node.env(), file.coordinators());
      node.start(asker);
      node.env().execute(() -> asker.ask(tier));
      return asker
          .newest
          .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } finally {
      node.abort();
    }
  }

  /** Takes the newest map of a majority. A probe shows the coordinators that will name none. */
  private static final class Asker implements Actor {
    final CompletableFuture<Optional<RangeMap>> newest = new CompletableFuture<>();
    private final Env env;
    private final List<Address> coordinators;
    private final Set<Address> heard = new HashSet<>();
    private final List<RangeMap> maps = new ArrayList<>();

    Asker(Env env, List<Address> coordinators) {
      this.env = env;
      this.coordinators = coordinators;
    }

    void ask(Tier tier) {
      for (Address coordinator : coordinators) {
        env.send(coordinator, new Request(0, new AskMap(tier)));
        env.send(coordinator, new Probe(0));
      }
    }

    @Override
    public void receive(Address from, Message message) {
      if (message instanceof Reply reply && reply.body() instanceof MapIs answer) {
        maps.add(answer.map());
      }
      disconnected(from);
    }

    @Override
    public void disconnected(Address peer) {
      heard.add(peer);
      if (heard.containsAll(coordinators) || maps.size() > coordinators.size() / 2) {
        newest.complete(maps.stream().max(Comparator.comparingLong(RangeMap::version)));
      }
    }

    @Override
    public long endTurn() {
      return Long.MAX_VALUE;
    }
  }
}
