package dev.leasehold.internal.txn;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.Transition.Phase;
import dev.leasehold.internal.member.Budgets;
import java.util.ArrayList;
import java.util.List;

/** Bounds the large values that are out on loan, since none of them can be evicted. */
final class LargeLoans {
  private record Out(KeyState state, KeyState.Lent lent, int bytes) {
    boolean hasEnded() {
      return state.phase() == Phase.GONE || !lent.equals(state.lent());
    }
  }

  private final long limitBytes;

  /** The oldest comes first. */
  private final List<Out> out = new ArrayList<>();

  LargeLoans(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Whether a key may be lent. The borrower of the oldest loan always may have more, so that a
   * transaction which needs more than the limit can finish.
   */
  boolean hasRoom(KeyState state, Address borrower) {
    if (!Budgets.isLarge(state.entry.size())) {
      return true;
    }
    forgetEnded();
    return out.stream().mapToLong(Out::bytes).sum() < limitBytes
        || out.get(0).lent.borrower().address().equals(borrower);
  }

  void add(KeyState state, KeyState.Lent lent) {
    if (Budgets.isLarge(state.entry.size())) {
      out.add(new Out(state, lent, state.entry.size()));
    }
  }

  void forgetEnded() {
    if (!out.isEmpty()) {
      out.removeIf(Out::hasEnded);
    }
  }
}
