package dev.leasehold.internal.key;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The batches that are linked by the keys that they share, and the owned keys among those. Each
 * write in them may have seen what the others left, so they are given up together.
 *
 * @param batches the sent ones come first
 */
record Chain(List<Batch> batches, Set<KeyState> owned) {
  static Chain of(Batch first) {
    List<Batch> batches = new ArrayList<>(List.of(first));
    Set<Batch> seen = new HashSet<>(batches);
    Set<KeyState> owned = new LinkedHashSet<>();
    for (int next = 0; next < batches.size(); next++) {
      Batch batch = batches.get(next);
      owned.addAll(batch.owned);
      for (int i = 0; i < batch.keyCount(); i++) {
        Batch linked = batch.isOpen ? batch.draft(i).sent : batch.draft(i).open;
        if (linked != null && seen.add(linked)) {
          batches.add(linked);
        }
      }
    }
    batches.sort(Comparator.comparing(batch -> batch.isOpen));
    return new Chain(batches, owned);
  }

  boolean hasTransaction() {
    return batches.stream().anyMatch(Batch::hasTransaction);
  }

  /** Whether any call waits for it other than those whose commits are out. */
  boolean holdsUpCalls() {
    return batches.stream().anyMatch(batch -> batch.isOpen)
        || owned.stream().anyMatch(state -> !state.queue.isEmpty());
  }
}
