package dev.leasehold.lab.history;

import java.util.Collection;
import java.util.concurrent.atomic.LongAdder;

/**
 * Adds up the gold: apart from what writes to one key put in or took out, the store must hold what
 * it was loaded with.
 */
final class Ledger {
  private final LongAdder surplus = new LongAdder();

  /** The gold of writes for which the records leave open whether the final reads have them. */
  private final LongAdder doubt = new LongAdder();

  private final LongAdder unidentifiedWrites = new LongAdder();
  private volatile boolean complete = true;

  void add(int key, State last, Collection<Write> writes, long unidentified) {
    long gold = last.balance() - State.INITIAL_BALANCE;
    for (Write write : writes) {
      if (write.placed && !write.sent.isTransfer()) {
        gold -= write.sent.change(key);
      } else if (!write.placed && write.isUnknown() && unidentified > 0) {
        addDoubt(write.sent);
      }
    }
    surplus.add(gold);
    unidentifiedWrites.add(unidentified);
  }

  void addDoubt(Call write) {
    doubt.add(Math.abs(write.amount()));
  }

  /** Says that a key's history is broken, which leaves no sum to compare. */
  void giveUp() {
    complete = false;
  }

  long unidentifiedWrites() {
    return unidentifiedWrites.sum();
  }

  void check(Findings findings) {
    if (complete && Math.abs(surplus.sum()) > doubt.sum()) {
      findings.add(
          Violation.Kind.GOLD_NOT_CONSERVED,
          "the store holds %+d gold beside what the writes add up to".formatted(surplus.sum()));
    }
  }
}
