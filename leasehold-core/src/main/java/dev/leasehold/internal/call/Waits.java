package dev.leasehold.internal.call;

import dev.leasehold.internal.call.PendingCall.Step;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.Taking;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says what a call that has run out of time was waiting for. It only looks, and changes nothing.
 */
final class Waits {
  static final String STORE = "the store";
  static final String COORDINATOR = "the coordinator";

  private Waits() {}

  static String timedOut(PendingCall call) {
    String awaited =
        call.isPutOff
            ? "room for its answer, since this process's callbacks are behind"
            : call.step() != Step.HELD
                ? call.awaited()
                : call.outage != null ? STORE : "room. " + Router.OVERLOADED;
    String text = "The call on " + call.key + " timed out waiting for " + awaited;
    return call.router.context.troubles.isStoreLate() && !awaited.equals(STORE)
        ? text + ". The store is not answering this process"
        : text;
  }

  /** Describes the wait of a call that goes to its key's owner. */
  static String ofForward(PendingCall call) {
    Router router = call.router;
    if (!router.context.joined()) {
      return COORDINATOR + " to admit this process again";
    }
    boolean noRoom = call.refusal == Result.Plain.OVERLOADED;
    String here = atKey(router, call.key);
    if (here != null) {
      return here;
    } else if (call.peer() != null) {
      return (noRoom ? "room at " : "")
          + "its owner, "
          + name(Objects.requireNonNull(call.callee()));
    }
    return noRoom ? "room in this process" : "other calls in this process";
  }

  /** Returns what holds up a key that this member has or is taking, if anything does. */
  static @Nullable String atKey(Router router, Key key) {
    KeyState state = state(router, key);
    if (state == null) {
      return null;
    }
    Member silent = silentOwner(router, key);
    if (silent != null) {
      return "the lease of a silent owner, "
          + name(silent)
          + (router.context.hearsCoordinator(router.context.now())
              ? ""
              : ", and for " + COORDINATOR);
    } else if (state.entry.epoch() == 0) {
      return Objects.requireNonNull(state.taking()).awaitsOnlyRow() ? STORE : COORDINATOR;
    } else if (!state.entry.loaded() || state.sent() != null) {
      return STORE;
    }
    return switch (state.hold()) {
      case FREE -> null;
      case LENT -> "a transaction at " + Objects.requireNonNull(state.lent()).borrower().address();
      case RESERVED -> "an update's function to return";
      case COMPUTING -> "a function that is still running on " + key;
      case SHARED -> "other members to drop their read copies";
    };
  }

  /** Returns the member whose lease on a key this one is waiting out, if there is one. */
  static @Nullable Member silentOwner(Router router, Key key) {
    KeyState state = state(router, key);
    Taking taking = state == null ? null : state.taking();
    return taking == null ? null : taking.silentOwner();
  }

  private static @Nullable KeyState state(Router router, Key key) {
    Entry entry = router.host.keys.get(key);
    return entry == null ? null : entry.state();
  }

  static String name(Member member) {
    return "member " + member.id() + " at " + member.address();
  }
}
