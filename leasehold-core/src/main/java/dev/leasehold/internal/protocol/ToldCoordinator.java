package dev.leasehold.internal.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster's memory that knows which coordinator it asks. Any thread may call it. */
public interface ToldCoordinator {
  /**
   * What tells one coordinator from another of the same cluster.
   *
   * @param history changes when it begins from empty folders, or by trust-disk
   * @param hasMark whether it remembers a store
   */
  record Coordinator(int generation, long history, List<String> servers, boolean hasMark) {
    /** Whether both say the same of who they are. */
    public boolean isSameAs(Coordinator other) {
      return generation == other.generation
          && history == other.history
          && servers.equals(other.servers);
    }
  }

  /** Returns the one that last gave a mark or a new lease, unless it was too old to say. */
  @Nullable Coordinator coordinator();
}
