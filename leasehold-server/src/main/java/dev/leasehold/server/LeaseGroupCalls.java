package dev.leasehold.server;

import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.coordinator.RegistryMessages;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** A command's calls to the lease group's leader, which the cluster file need not list. */
final class LeaseGroupCalls implements AutoCloseable {
  private final Node node;
  private final ReplicaGroup leases;

  LeaseGroupCalls(ClusterFile cluster) {
    this.node =
        Node.bind(
            new NodeSettings(
                    "command", Envelopes.reader(LeaseRole.READER.or(RegistryMessages.READER)))
                .clusterId(cluster.clusterId())
                .security(cluster.protection().load()));
    Rpc rpc = Rpc.following(node.env(), cluster.coordinators());
    this.leases = rpc.group(GroupId.LEASES, cluster.coordinators());
    node.start(rpc);
  }

  /** Returns the answer, or fails with the sentence {@code otherwise} if none comes in time. */
  Message call(Message body, Duration patience, String otherwise) throws IOException {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    node.env().execute(() -> leases.call(body, reply::complete));
    try {
      return reply.orTimeout(patience.toSeconds(), TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw new IOException(otherwise, e);
    }
  }

  @Override
  public void close() {
    node.abort();
  }
}
