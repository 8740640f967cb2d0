package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Finds followers that answer callers, but whose Raft traffic does not get through. */
final class FollowerCheck {
  /** Longer than an election, during which no follower knows a leader. */
  private static final long PATIENCE_NANOS = 3 * Timing.SECOND_NANOS;

  private static final long POLL_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private FollowerCheck() {}

  /** Returns those of these followers that keep saying that they know of no leader. */
  static List<Address> cutOff(Calls calls, List<Address> followers) {
    long endNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    List<Address> unled = unled(calls, followers);
    while (!unled.isEmpty() && Clock.SYSTEM.nanos() < endNanos) {
      LockSupport.parkNanos(POLL_NANOS);
      unled = unled(calls, unled);
    }
    return unled;
  }

  private static List<Address> unled(Calls calls, List<Address> followers) {
    List<Calls.Pending> answers = followers.stream().map(calls::probe).toList();
    List<Address> unled = new ArrayList<>();
    for (int i = 0; i < followers.size(); i++) {
      if (!knowsLeader(answers.get(i))) {
        unled.add(followers.get(i));
      }
    }
    return unled;
  }

  private static boolean knowsLeader(Calls.Pending answer) {
    try {
      return !(answer.await(Message.class) instanceof NotLeader not && not.leader() == null);
    } catch (IOException silent) {
      return false;
    }
  }
}
