package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.util.Objects;

/**
 * The calls for which a {@link Window} has no room. {@link Perishable} ones take turns with the
 * others, so that a flood of reads holds up no commit. Once their line is long the newest goes
 * first, or each would be sent only when its time was nearly up.
 */
final class HeldCalls {
  private static final long STALE_NANOS = 500 * Timing.MILLISECOND_NANOS;

  final CallList lasting = new CallList();
  final CallList perishable = new CallList();

  private boolean perishableIsNext;

  int size() {
    return lasting.size + perishable.size;
  }

  CallList lineOf(Message body) {
    return body instanceof Perishable ? perishable : lasting;
  }

  /** Removes the call whose turn it is. There must be one. */
  WaitingCall remove(long nowNanos) {
    WaitingCall next = lasting.oldest;
    WaitingCall oldest = perishable.oldest;
    perishableIsNext = !perishableIsNext;
    if (oldest != null && (next == null || perishableIsNext)) {
      next = oldest.heldNanos < nowNanos - STALE_NANOS ? perishable.newest : oldest;
    }
    lineOf(Objects.requireNonNull(next).request.body()).remove(next);
    return next;
  }
}
