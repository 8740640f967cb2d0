package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import dev.leasehold.internal.actor.Address;
import java.util.List;

/** Turns replicas' addresses into JRaft's names for them, and back. */
final class Peers {
  /** Stands for a colon after a group's name, since JRaft takes only a bare address in brackets. */
  private static final char COLON = '~';

  private Peers() {}

  static PeerId id(Address replica) {
    String host = replica.name().isEmpty() ? replica.host() : replica.host().replace(':', COLON);
    return new PeerId(host.contains(":") ? "[" + host + "]" : host, replica.port());
  }

  static Address address(Endpoint endpoint) {
    String host = endpoint.getIp().replace(COLON, ':');
    return new Address(
        host.startsWith("[") ? host.substring(1, host.length() - 1) : host, endpoint.getPort());
  }

  static Configuration configuration(List<Address> replicas) {
    return new Configuration(replicas.stream().map(Peers::id).toList());
  }

  static List<Address> addresses(Configuration configuration) {
    return configuration.listPeers().stream().map(peer -> address(peer.getEndpoint())).toList();
  }

  static List<Address> addresses(List<String> names) {
    return names.stream().map(name -> address(PeerId.parsePeer(name).getEndpoint())).toList();
  }

  /** Returns where a replica takes Raft's messages. */
  static Address raftAddress(Address replica) {
    return new Address(replica.host(), replica.port() + Replica.RAFT_PORT_OFFSET);
  }

  static Address replicaAt(Address raftAddress) {
    return new Address(raftAddress.host(), raftAddress.port() - Replica.RAFT_PORT_OFFSET);
  }
}
