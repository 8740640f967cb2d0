package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Roster;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A forwarded call, from its arrival until its answer. The caller may be this member. */
final class Job extends Roster.Item {
  final Address from;
  final PeerMessage.Forward forward;
  final long expiresNanos;

  /** The keys that a transaction has borrowed so far. */
  final List<Borrowed> loans = new ArrayList<>(0);

  /**
   * The owned key that it keeps from being lent while it borrows later ones or looks for a receipt.
   */
  @Nullable Work held;

  /** When it got the first, and the latest, of its loans and its hold. */
  long firstKeyNanos;

  long lastKeyNanos;

  long queuedNanos;

  /** Whether it has run and only waits for its commit, so that it can no longer expire. */
  boolean ran;

  boolean answered;

  /** The receipt that a look-up found for it. */
  @Nullable Receipt archived;

  /** Cancels the look-up or the run that it is waiting for, should it be answered first. */
  @Nullable Runnable onAnswer;

  private List<Value> asideInputs = List.of();
  private @Nullable Effect asideEffect;

  Job(Address from, PeerMessage.Forward forward, long nowNanos) {
    this.from = from;
    this.forward = forward;
    expiresNanos = nowNanos + forward.budgetMillis() * Timing.MILLISECOND_NANOS;
  }

  boolean hasKeys() {
    return held != null || !loans.isEmpty();
  }

  /** Whether its code is on the sideline. It keeps its keys meanwhile, or the run would be void. */
  boolean runsAside() {
    return held != null && held.aside == this;
  }

  void ranAside(List<Value> inputs, Effect effect) {
    asideInputs = inputs;
    asideEffect = effect;
  }

  /**
   * Returns what its code did to these very values, if it has run on them already. Values compare
   * by identity, and each write, loan and load makes a new one.
   */
  @Nullable Effect effectOn(List<Value> inputs) {
    return asideEffect != null && inputs.equals(asideInputs) ? asideEffect : null;
  }

  Key key() {
    return forward.key();
  }

  Ask ask() {
    return forward.ask();
  }

  Member caller() {
    return new Member(forward.fromMember(), from);
  }

  /**
   * Whether it is a transaction that borrows all of its keys, and so waits on none of this
   * member's.
   */
  boolean borrowsAll() {
    return ask() instanceof Ask.Run run && run.logic() != null;
  }

  /** Returns the first key, in the keys' order, that it has yet to borrow. */
  @Nullable Key missingLoan() {
    Key missing = null;
    if (ask() instanceof Ask.Run run) {
      for (Key key : run.keys()) {
        if ((borrowsAll() || !key.equals(key()))
            && loan(key) == null
            && (missing == null || key.compareTo(missing) < 0)) {
          missing = key;
        }
      }
    }
    return missing;
  }

  @Nullable Borrowed loan(Key key) {
    for (Borrowed borrowed : loans) {
      if (borrowed.loan().key().equals(key)) {
        return borrowed;
      }
    }
    return null;
  }
}
