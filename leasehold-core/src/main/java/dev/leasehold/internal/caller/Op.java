package dev.leasehold.internal.caller;

import dev.leasehold.internal.member.Roster;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * A call on its way to a key's owner. The {@link Router} finds the owner, sends it again when
 * needed, and ends it at its deadline; a subclass says what to ask and what the answers mean.
 */
public abstract class Op extends Roster.Item {
  Key key;
  long deadlineNanos;

  /** What let it start, and when. Calls that the engine makes for other calls are not paced. */
  @Nullable Pacer<Op> pacer;

  long startedNanos;

  /** The forward that is waiting for its response; 0 if none is. */
  long call;

  @Nullable Member callee;
  long sentNanos;

  /** When to try again after a pause; 0 if it is not pausing. */
  long retryNanos;

  int redirects;

  /** Whether a copy that got no clear answer may have run, or may yet. */
  boolean inDoubt;

  boolean done;

  Op(Key key) {
    this.key = key;
  }

  /** Makes the next attempt, knowing nothing new about the owner. */
  void attempt(Router router) {
    router.route(this);
  }

  /** Whether the call is for the key's owner, wherever that is, and not only for this member. */
  boolean followsKey() {
    return true;
  }

  /** Whether a second copy, sent while the first may only be slow, does no harm. */
  boolean repeatable() {
    return true;
  }

  /** Returns what to ask of {@code owner}, which is about to be sent it. */
  abstract Ask ask(Router router, Member owner);

  /** Takes an answer from the key's owner. */
  abstract void answered(Router router, Result result);

  /** Hears that the owner has no room for the call, or could not borrow a key for it. */
  void overloaded(Router router) {
    if (pacer != null) {
      pacer.makeRoom(startedNanos);
      pacer = null;
    }
    router.giveUp(this, "A key of the call on " + key + " is overloaded or out of reach");
  }

  /** Ends the call without an answer. */
  abstract void giveUp(String reason);

  /** Hears that the owner is thought silent, and that the call now waits for the key itself. */
  void ownerIsSilent() {}

  void tick(Router router, long nowNanos) {}

  /** Cancels what else it has under way. */
  void ended(Router router) {}

  final IllegalStateException unexpected(Result result) {
    return new IllegalStateException(
        result + " does not answer " + getClass().getSimpleName() + " of " + key);
  }
}
