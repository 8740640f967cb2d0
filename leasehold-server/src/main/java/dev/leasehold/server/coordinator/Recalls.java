package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.DirectoryMessages.Recall;
import dev.leasehold.internal.lease.LeaseMessages.Revoke;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.coordinator.Waiters.Wait;
import dev.leasehold.server.coordinator.Waiters.Waiter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks owners for the keys that others have long waited for, and reports those that do not release
 * them. A complaint alone never costs a member its lease: only ignoring the directory does.
 */
final class Recalls {
  /** How often {@link #send} is to be called while anyone waits. */
  static final long ROUND_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private static final long PATIENCE_NANOS = 2000 * Timing.MILLISECOND_NANOS;
  private static final long REPEAT_NANOS = 2 * ROUND_NANOS;
  private static final int MOST_PER_OWNER_AND_ROUND = 1000;

  /**
   * Counted in recalls and not in time, so that a stall of the directory is not held against it.
   */
  private static final int IGNORED_BEFORE_REVOKING = 5;

  private static final int FEWEST_OWNERS_TO_BE_CUT_OFF_FROM = 3;

  private Recalls() {}

  /** Sends one round of recalls for these waits, and returns how many. */
  static int send(Env env, List<Address> coordinators, List<Wait> waits, int owners) {
    long now = env.clock().nanos();
    List<Wait> overdue =
        waits.stream().filter(wait -> now - wait.sinceNanos >= PATIENCE_NANOS).toList();
    if (overdue.isEmpty()) {
      return 0;
    }
    Set<Long> cutOff = cutOff(waits, owners);
    Map<Long, Integer> sentTo = new HashMap<>();
    Set<Long> ignoring = new LinkedHashSet<>();
    int sent = 0;
    for (Wait wait : overdue) {
      Member owner = wait.placement.owner();
      if (now >= wait.nextRecallNanos
          && wait.waiters.stream().anyMatch(waiter -> !cutOff.contains(waiter.member()))
          && sentTo.merge(owner.id(), 1, Integer::sum) <= MOST_PER_OWNER_AND_ROUND) {
        env.send(owner.address(), new Recall(wait.key, owner.id(), wait.placement.epoch()));
        wait.nextRecallNanos = now + REPEAT_NANOS;
        sent++;
        if (wait.recalls++ >= IGNORED_BEFORE_REVOKING) {
          ignoring.add(owner.id());
        }
      }
    }
    ignoring.forEach(
        member -> coordinators.forEach(replica -> env.send(replica, new Revoke(member))));
    return sent;
  }

  /**
   * Returns the members that wait for most of the fleet. The fault is then their own, and to recall
   * keys for them would only take those keys from everyone else.
   */
  private static Set<Long> cutOff(List<Wait> waits, int owners) {
    Map<Long, Set<Long>> awaited = new HashMap<>();
    for (Wait wait : waits) {
      for (Waiter waiter : wait.waiters) {
        awaited
            .computeIfAbsent(waiter.member(), member -> new HashSet<>())
            .add(wait.placement.owner().id());
      }
    }
    awaited
        .values()
        .removeIf(
            silent ->
                silent.size() < FEWEST_OWNERS_TO_BE_CUT_OFF_FROM || silent.size() <= owners / 2);
    return awaited.keySet();
  }
}
