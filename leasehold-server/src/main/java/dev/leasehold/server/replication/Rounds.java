package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.entity.Task;
import java.util.List;

/** How a {@link RaftLink} has entries appended: by the {@link Pipeline}, or in a simulation. */
interface Rounds {
  /** Appends a round's entries, and sends them at the end of this turn of the Raft thread. */
  void propose(List<Task> entries);

  /** Has JRaft take a leader's entries, which are synced at the end of this turn. */
  void follow(int bytes, Runnable append);

  /**
   * Whether rounds have come so often since that time that followers sync on their Raft threads.
   */
  boolean wasBusySince(long nanos);

  /** Finishes what this turn of the Raft thread began, and says whether more is left. */
  boolean endTurn();
}
