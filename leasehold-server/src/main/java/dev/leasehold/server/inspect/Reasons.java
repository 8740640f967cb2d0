package dev.leasehold.server.inspect;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.inspect.Departure;
import dev.leasehold.internal.inspect.Holding;

/** Says in words why a key is where it is. */
final class Reasons {
  private Reasons() {}

  static String of(Departure.Reason reason) {
    return switch (reason) {
      case TRAFFIC -> "the other member made most of its calls";
      case LOAD -> "the owner was much busier than the other member, which also used it";
      case ALWAYS_MOVE -> "the owner's policy is to move a key to every caller";
      case PREFERRED -> "the other member asked for it with prefer()";
      case STUCK_STORE -> "the owner's call to the store was stuck";
      case NO_PROCEDURE -> "transactions that the owner lacked were queueing for it";
      case RELEASED -> "the owner called release()";
      case MEMORY -> "the owner was over its memory cap";
      case IDLE -> "it had long been idle";
      case RECALLED -> "the directory recalled it for members that could not reach the owner";
      case EVICTED -> "an operator evicted it";
      case FENCED -> "a commit or a loan was in doubt, so the owner claimed it anew";
      case ABANDONED -> "its claim took too long, and nobody waited for it any more";
    };
  }

  static String of(Holding holding) {
    return switch (holding.state()) {
      case ACQUIRING -> "Its owner is waiting for the directory's grant.";
      case CLAIMING -> "Its owner is waiting for the store to accept its claim.";
      case LEASE_LAPSED -> "Its owner cannot renew its lease, so reads go to the store.";
      case MOVING -> "It moves to another member once its queue is done.";
      case SERVING, LENT, RESERVED -> whyItStays(holding);
    };
  }

  private static String whyItStays(Holding holding) {
    if (!holding.calledByOthers()) {
      return "It stays because no other member has called for it since its owner took it.";
    }
    if (holding.policy() == MovePolicy.NEVER_MOVE) {
      return "It stays because its owner's policy is never to move keys.";
    }
    if (holding.contender() == 0) {
      return "It stays because no other member makes most of its calls.";
    }
    return holding.lead() < holding.leadNeeded()
        ? "It stays for now: member %d is ahead of all other callers by %d, and needs a lead of %d calls."
            .formatted(holding.contender(), holding.lead(), holding.leadNeeded())
        : "It stays because member %d, which makes most of its calls, is taking no keys."
            .formatted(holding.contender());
  }
}
