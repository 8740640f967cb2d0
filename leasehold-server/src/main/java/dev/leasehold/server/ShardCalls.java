package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.lease.ExpiryMessages.ExpiryRefused;
import dev.leasehold.internal.lease.ExpiryMessages.UseExpiry;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.ShardCount;
import dev.leasehold.server.replication.StartedGroups;
import dev.leasehold.server.store.Backups;
import dev.leasehold.server.store.ShardRole;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** A command's blocking calls to the shards' leaders. */
final class ShardCalls implements Backups.Shards, AutoCloseable {
  private static final long PATIENCE_SECONDS = 60;

  /** The lease group's place among the shards' numbers. */
  private static final int LEASES = -1;

  private final Node node;
  private final Rpc rpc;
  private final Map<Integer, ReplicaGroup> groups = new HashMap<>();
  private final ClusterFile cluster;

  ShardCalls(ClusterFile cluster) {
    this.cluster = cluster;
    this.node =
        Node.bind(
            new NodeSettings(
                    "shard-client",
                    Envelopes.reader(
                        ShardRole.READER.or(StartedGroups.READER).or(CoordinatorMessages.READER)))
                .clusterId(cluster.clusterId())
                .security(cluster.protection().load()));
    this.rpc = new Rpc(node.env());

    node.start(rpc);
  }

  Backups backups() throws IOException {
    requireSameShards();
    return new Backups(
        cluster.clusterId(), cluster.layout().shardMap(), this, Clock.SYSTEM, new SecureRandom());
  }

  /** With a shard too few in the file, a backup would lack its keys and look whole. */
  private void requireSameShards() throws IOException {
    for (int shard = 0; shard < cluster.shards().size(); shard++) {
      if (cluster.shards().get(shard).isEmpty()) {
        continue;
      }
      Message answer = call(Map.of(shard, new StartedGroups(List.of()))).get(shard);
      if (answer instanceof StartedGroups heard
          && ShardCount.differs(cluster.foundingShards(), heard.names())) {
        throw new IOException(
            "The cluster file lists %d shards, but the servers at %s have another number. Use the servers' own file"
                .formatted(cluster.foundingShards(), cluster.shards().get(shard)));
      }
    }
  }

  @Override
  public Map<Integer, Message> call(Map<Integer, Message> requests) throws IOException {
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

  @Override
  public void allowExpiry() throws IOException {
    List<Address> replicas = cluster.coordinators();
    if (await(send(replicas, LEASES, new UseExpiry("")), "The coordinator", replicas)
        instanceof ExpiryRefused refused) {
      throw new IOException(
          "The backup has keys that expire, and %s must first run 0.6.0 or later. Then restore again"
              .formatted(refused.behind()));
    }
  }

  private CompletableFuture<Message> send(List<Address> replicas, int group, Message request) {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    node.env()
        .execute(
            () ->
                groups
                    .computeIfAbsent(group, unused -> rpc.group(replicas))
                    .call(request, reply::complete));
    return reply.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private Message await(CompletableFuture<Message> reply, String name, List<Address> replicas)
      throws IOException {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw new IOException(
          "%s at %s did not answer within %d s%s"
              .formatted(
                  name,
                  replicas,
                  PATIENCE_SECONDS,
                  node.lastProblem().map(problem -> ". " + problem).orElse("")),
          e);
    }
  }

  @Override
  public void close() {
    node.abort();
  }
}
