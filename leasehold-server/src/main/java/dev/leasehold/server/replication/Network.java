package dev.leasehold.server.replication;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * How a process's replicas reach the network.
 *
 * @param generation replicas of one group talk only if theirs is the same
 * @param bindHost the interface to listen on, if not the host that others call
 */
public record Network(
    String clusterId, int generation, Security security, @Nullable String bindHost) {
  NodeSettings forRole(ReplicaSettings replica, Message.Reader reader) {
    return listening(
            replica.group(),
            Envelopes.reader(
                reader
                    .or(ReplicaOrder.READER)
                    .or(BeginHistory.READER)
                    .or(ReplicaStatus.READER)
                    .or(DelayMessages.READER)
                    .or(ServerFacts.READER)),
            replica.self())
        .clusterId(clusterId)
        .admitNewcomers();
  }

  NodeSettings forRaft(ReplicaSettings replica) {
    return listening(
            replica.group() + "-raft", RaftMessages.READER, Peers.raftAddress(replica.self()))
        .clusterId(clusterId + "/" + replica.group() + "/" + generation);
  }

  private NodeSettings listening(String name, Message.Reader reader, Address address) {
    Address bound = new Address(bindHost == null ? address.machine() : bindHost, address.port());
    return new NodeSettings(name, reader)
        .security(security)
        .advertise(address)
        .sharePort()
        .listen(address.name().isEmpty() ? bound : bound.named(address.name()));
  }
}
