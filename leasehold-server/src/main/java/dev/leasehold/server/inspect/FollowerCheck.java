package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Finds followers that answer callers, but get no writes or cannot keep up with them. */
final class FollowerCheck {
  /** Longer than an election, during which no follower knows a leader. */
  private static final long PATIENCE_NANOS = 3 * Timing.SECOND_NANOS;

  private static final long POLL_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** Replicas that have applied the same writes may differ by Raft's own entries. */
  private static final long FEW_ENTRIES = 100;

  private FollowerCheck() {}

  /** Returns those of these followers that keep saying that they know of no leader. */
  static List<Address> cutOff(Calls calls, List<Address> followers) {
    return lasting(followers, suspects -> unled(calls, suspects));
  }

  /** Returns the followers that stay far short of what their leaders had applied. */
  static List<Address> lagging(
      Function<List<Address>, List<ReplicaStatus>> ask, Map<Address, Long> leadersIndexes) {
    return lasting(
        List.copyOf(leadersIndexes.keySet()),
        suspects ->
            ask.apply(suspects).stream()
                .filter(
                    now ->
                        now.appliedIndex() + FEW_ENTRIES
                            < leadersIndexes.getOrDefault(now.replica(), 0L))
                .map(ReplicaStatus::replica)
                .toList());
  }

  private static List<Address> lasting(
      List<Address> followers, UnaryOperator<List<Address>> failing) {
    long endNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    List<Address> suspects = followers.isEmpty() ? followers : failing.apply(followers);
    while (!suspects.isEmpty() && Clock.SYSTEM.nanos() < endNanos) {
      LockSupport.parkNanos(POLL_NANOS);
      suspects = failing.apply(suspects);
    }
    return suspects;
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
