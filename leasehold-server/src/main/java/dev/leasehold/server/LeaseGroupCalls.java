package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.coordinator.RegistryMessages;
import dev.leasehold.server.replication.CommandNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A command's calls to the lease group's leader, which the cluster file need not list. */
final class LeaseGroupCalls implements AutoCloseable {
  private final CommandNode node;
  private final ReplicaGroup leases;

  LeaseGroupCalls(ClusterFile cluster) {
    this(
        CommandNode.bind(
            new NodeSettings(
                    "command", Envelopes.reader(LeaseRole.READER.or(RegistryMessages.READER)))
                .clusterId(cluster.clusterId())
                .security(cluster.protection().load())),
        cluster.coordinators());
  }

  LeaseGroupCalls(CommandNode node, List<Address> coordinators) {
    this.node = node;
    Rpc rpc = Rpc.following(node.env(), coordinators);
    this.leases = rpc.group(GroupId.LEASES, coordinators);
    node.start(rpc);
  }

  /** Returns the answer, or fails with the sentence {@code otherwise} if none comes in time. */
  Message call(Message body, Duration patience, String otherwise) throws IOException {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    node.env().execute(() -> leases.call(body, reply::complete));
    if (!node.await(reply, patience)) {
      throw new IOException(otherwise);
    }
    return reply.join();
  }

  /** See {@link CommandNode#poll}. */
  <T> Optional<T> poll(Duration limit, Duration gap, CommandNode.Attempt<T> attempt)
      throws IOException {
    return node.poll(limit, gap, attempt);
  }

  @Override
  public void close() {
    node.close();
  }
}
