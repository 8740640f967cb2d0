package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import dev.leasehold.server.store.Backups;
import dev.leasehold.server.store.ShardRole;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** A command's blocking calls to the shards' leaders. */
final class ShardCalls implements Backups.Shards, AutoCloseable {
  private static final long PATIENCE_SECONDS = 60;
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The lease group's place among the shards' numbers. */
  private static final int LEASES = -1;

  private final Node node;
  private final Rpc rpc;
  private final Map<Integer, ReplicaGroup> groups = new HashMap<>();
  private final Set<Integer> checked = new HashSet<>();
  private final ClusterFile cluster;

  ShardCalls(ClusterFile cluster) {
    this.cluster = cluster;
    this.node =
        Node.bind(
            new NodeSettings(
                    "shard-client",
                    Envelopes.reader(
                        ShardRole.READER.or(ServerFacts.READER).or(CoordinatorMessages.READER)))
                .clusterId(cluster.clusterId())
                .security(cluster.protection().load()));
    this.rpc = Rpc.following(node.env(), cluster.coordinators());

    node.start(rpc);
  }

  Backups backups() {
    return new Backups(
        cluster.clusterId(), cluster.layout().shardMap(), this, Clock.SYSTEM, new SecureRandom());
  }

  @Override
  public void letCatchUp() {
    LockSupport.parkNanos(CATCH_UP_NANOS);
  }

  @Override
  public Optional<RangeMap> knownMap() {
    return LiveGroups.map(cluster, Tier.SHARDS);
  }

  /**
   * With a shard too few in the file, or with two lines swapped, a backup would lack keys and look
   * whole. Only a shard that is called is checked, since the file may list one that is not in use.
   */
  private void requireAsListed(int shard) throws IOException {
    List<Address> replicas = cluster.shards().get(shard);
    awaitReplica(shard, any -> true);
    Message answer = await(send(replicas, shard, new AskFacts()), "Shard " + shard, replicas);
    if (ServerFacts.in(answer).orElseThrow().file().foundingShards() != cluster.foundingShards()) {
      throw new IOException(
          "The cluster file lists %d shards, but the servers at %s have another number. Use the servers' own file"
              .formatted(cluster.foundingShards(), replicas));
    }
  }

  @Override
  public long historyOf(int shard) throws IOException {
    return awaitReplica(shard, status -> status.state() == ReplicaStatus.State.LEADER).history();
  }

  private ReplicaStatus awaitReplica(int shard, Predicate<ReplicaStatus> wanted)
      throws IOException {
    Group group = new Group(Group.Kind.SHARD, shard, cluster.shards().get(shard));
    long endNanos = Clock.SYSTEM.nanos() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    try (ReplicaClient client = cluster.client()) {
      while (true) {
        Optional<ReplicaStatus> found =
            ListedServers.require(client, group).stream().filter(wanted).findFirst();
        if (found.isPresent()) {
          return found.get();
        }
        if (Clock.SYSTEM.nanos() >= endNanos) {
          throw silence("Shard " + shard, group.replicas(), client.lastProblem());
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  @Override
  public Map<Integer, Message> call(Map<Integer, Message> requests) throws IOException {
    for (int shard : requests.keySet()) {
      if (checked.add(shard)) {
        requireAsListed(shard);
      }
    }
    Map<Integer, CompletableFuture<Message>> replies = new HashMap<>();
    requests.forEach(
        (shard, request) -> replies.put(shard, send(cluster.shards().get(shard), shard, request)));
    Map<Integer, Message> answers = new HashMap<>();
    for (var reply : replies.entrySet()) {
      int shard = reply.getKey();
      answers.put(shard, await(reply.getValue(), "Shard " + shard, cluster.shards().get(shard)));
    }
    return answers;
  }

  private CompletableFuture<Message> send(List<Address> replicas, int group, Message request) {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    node.env()
        .execute(
            () ->
                groups
                    .computeIfAbsent(
                        group,
                        unused ->
                            rpc.group(
                                group == LEASES ? GroupId.LEASES : GroupId.shard(group), replicas))
                    .call(request, reply::complete));
    return reply.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private Message await(CompletableFuture<Message> reply, String name, List<Address> replicas)
      throws IOException {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw silence(name, replicas, node.lastProblem());
    }
  }

  private static IOException silence(String name, List<Address> replicas, Optional<String> why) {
    return new IOException(
        "%s at %s did not answer within %d s%s"
            .formatted(
                name, replicas, PATIENCE_SECONDS, why.map(problem -> ". " + problem).orElse("")));
  }

  @Override
  public void close() {
    node.abort();
  }
}
