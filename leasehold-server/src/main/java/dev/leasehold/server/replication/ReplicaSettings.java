package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a group.
 *
 * @param group the group's name, for people
 * @param replicas the group as the cluster file lists it; once it has run, its log has the say
 * @param preferredLeader the replica that leads while all is well, if it matters
 * @param snapshotBytes the least log between two snapshots
 */
public record ReplicaSettings(
    String group,
    Address self,
    List<Address> replicas,
    @Nullable Address preferredLeader,
    Path folder,
    long snapshotBytes) {
  private static final long DEFAULT_SNAPSHOT_BYTES = 256 << 20;

  public ReplicaSettings(
      String group,
      Address self,
      List<Address> replicas,
      @Nullable Address preferredLeader,
      Path folder) {
    this(group, self, replicas, preferredLeader, folder, DEFAULT_SNAPSHOT_BYTES);
  }

  Path snapshotFolder() {
    return folder.resolve("snapshots");
  }

  int segmentBytes() {
    return (int) (snapshotBytes / 32);
  }

  String name() {
    return group + " at " + self;
  }
}
