package dev.leasehold.server.process;

import dev.leasehold.server.replication.GroupMemory.Past;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps empty coordinators from beginning again when the shards' folders are empty too, though the
 * {@link StartedNote} says that the cluster has run. The volumes are then most likely missing, and
 * a new history would make the true folders look rolled back. Any thread may call.
 */
final class EmptyCluster {
  private static final Logger LOG = LoggerFactory.getLogger(EmptyCluster.class);

  private final BooleanSupplier isRemembered;
  private volatile boolean hasRun;

  /** It stays set, since the shards' servers may be the first to return to their folders. */
  private boolean found;

  /** Takes whether any server has been heard to remember the lease group. */
  EmptyCluster(BooleanSupplier isRemembered) {
    this.isRemembered = isRemembered;
  }

  void noted(boolean hasRun) {
    this.hasRun = hasRun;
  }

  /** Returns what this says of a coordinator's groups, once every shard's server has been tried. */
  synchronized Past past(boolean shardAnswered) {
    if (!found && (!hasRun || isRemembered.getAsBoolean())) {
      return Past.NEW;
    }
    if (!found && shardAnswered) {
      found = true;
      LOG.error(
          "This cluster has run before, but the folders of this coordinator and of every shard's server that answers are empty. Start the servers on their own folders. If the coordinators' are lost, run rebuild-coordinator");
    }
    return found ? Past.STARTED : Past.UNKNOWN;
  }
}
