package dev.leasehold.sim.check;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The certain steps that a search has placed, the uncertain ones it has used, and what they left.
 */
final class Position {
  record Path(Step last, @Nullable Path earlier) {}

  final BitSet placed;
  final BitSet used;
  final int[] states;
  final @Nullable Path path;

  Position(BitSet placed, BitSet used, int[] states, @Nullable Path path) {
    this.placed = placed;
    this.used = used;
    this.states = states;
    this.path = path;
  }

  List<Step> order() {
    ArrayDeque<Step> order = new ArrayDeque<>();
    for (Path at = path; at != null; at = at.earlier) {
      order.push(at.last);
    }
    return List.copyOf(order);
  }
}
