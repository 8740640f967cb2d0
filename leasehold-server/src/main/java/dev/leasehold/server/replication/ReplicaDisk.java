package dev.leasehold.server.replication;

import java.util.OptionalLong;

/** What a replica has stored: in its {@link GroupFolder}, or in a simulation. */
interface ReplicaDisk extends RestartRule.Disk {
  /** While votes are withheld none is stored, so the replica casts none, even for itself. */
  void withholdVotes(boolean withheld);

  /** Returns the term of the last entry, or 0 if there is none outside a snapshot. */
  long lastEntryTerm();

  /** Returns how long the log's latest write took, unless that has been returned before. */
  default OptionalLong takeSyncNanos() {
    return OptionalLong.empty();
  }
}
