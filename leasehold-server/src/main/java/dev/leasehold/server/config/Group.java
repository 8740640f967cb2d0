package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.replication.Replica;
import java.util.List;

/**
 * One replica group of a cluster.
 *
 * @param index the number of the directory partition or the shard; 0 for the leases
 */
public record Group(Kind kind, int index, List<Address> replicas) {
  /** What a group keeps. */
  public enum Kind {
    LEASES,
    DIRECTORY,
    SHARD
  }

  /** Returns {@code leases}, {@code directory-N} or {@code shard-N}. */
  public String name() {
    return id().toString();
  }

  /** Returns what an operator calls the group's servers: {@code coordinator} or {@code shard-N}. */
  public String serversName() {
    return kind == Kind.SHARD ? name() : "coordinator";
  }

  public GroupId id() {
    return switch (kind) {
      case LEASES -> GroupId.LEASES;
      case DIRECTORY -> GroupId.partition(index);
      case SHARD -> GroupId.shard(index);
    };
  }

  /** Returns the address of this group's replica in the process that is listed as given. */
  public Address replicaIn(Address process) {
    if (kind != Kind.DIRECTORY) {
      return process;
    }
    return replicas.get(0).name().isEmpty()
        ? directoryAddress(process, index)
        : process.named(name());
  }

  /** The first partitions of a new cluster have ports of their own. */
  static Address directoryAddress(Address coordinator, int partition) {
    return partition < Replica.RAFT_PORT_OFFSET - 1
        ? new Address(coordinator.host(), coordinator.port() + 1 + partition)
        : coordinator.named(Layout.partitionName(partition));
  }
}
