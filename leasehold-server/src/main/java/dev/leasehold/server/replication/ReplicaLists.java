package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import dev.leasehold.internal.actor.Address;
import java.util.List;
import java.util.concurrent.locks.Lock;

/**
 * The lists of replicas in each of which a JRaft node needs a majority: the group's own, and in the
 * middle of a change the one before it too. JRaft shows only the first, so like {@link Stage} this
 * reads its private fields.
 */
final class ReplicaLists {
  private ReplicaLists() {}

  static List<List<Address>> of(NodeImpl raft) {
    Lock lock = (Lock) field(raft, "readLock");
    lock.lock();
    try {
      ConfigurationEntry entry = (ConfigurationEntry) field(raft, "conf");
      if (entry == null) {
        // The node has not loaded its disk yet.
        return List.of(List.of());
      }
      List<Address> newest = Peers.addresses(entry.getConf());
      return entry.isStable()
          ? List.of(newest)
          : List.of(newest, Peers.addresses(entry.getOldConf()));
    } finally {
      lock.unlock();
    }
  }

  private static Object field(NodeImpl raft, String name) {
    try {
      return Stage.field(NodeImpl.class, name).get(raft);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This is not the version of JRaft that Leasehold was built for", e);
    }
  }
}
