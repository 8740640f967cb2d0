package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.DirectoryMessages.Recall;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.coordinator.RosterMessages.Revoke;
import dev.leasehold.server.coordinator.Waiters.Awaited;
import dev.leasehold.server.coordinator.Waiters.Wait;
import dev.leasehold.server.coordinator.Waiters.Waiter;
import dev.leasehold.store.Key;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Asks owners for the keys that others have long waited for, and reports those that release none.
 * Neither a complaint nor being slow costs a member its lease: only ignoring the directory does.
 */
final class Recalls {
  /** How often {@link #send} is to be called while anyone waits. */
  static final long ROUND_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private static final long PATIENCE_NANOS = 2000 * Timing.MILLISECOND_NANOS;
  private static final long REPEAT_NANOS = 2 * ROUND_NANOS;
  private static final int MOST_PER_OWNER_AND_ROUND = 1000;

  /** An owner that has released nothing yet is most likely dead, and about to expire. */
  private static final int MOST_BEFORE_A_RELEASE = 64;

  /**
   * Counted in recalls and not in time, so that a stall of the directory is not held against it.
   */
  private static final int IGNORED_BEFORE_REVOKING = 5;

  private static final int MOST_IGNORED = 14;
  private static final long SLOWNESS_KEPT_NANOS = 30 * Timing.SECOND_NANOS;

  private static final int FEWEST_OWNERS_TO_BE_CUT_OFF_FROM = 3;

  /** The most recalls that a release has needed of late, and when that was. */
  private int slowestRelease;

  private long slowestNanos;

  /** Hears of a release that took this many recalls. While owners are slow, all get more time. */
  void released(int recalls, long nowNanos) {
    if (recalls >= slowestRelease || nowNanos - slowestNanos > SLOWNESS_KEPT_NANOS) {
      slowestRelease = recalls;
      slowestNanos = nowNanos;
    }
  }

  private int ignoredBeforeRevoking(long nowNanos) {
    int slowest = nowNanos - slowestNanos > SLOWNESS_KEPT_NANOS ? 0 : slowestRelease;
    return Math.min(Math.max(IGNORED_BEFORE_REVOKING, 4 * slowest), MOST_IGNORED);
  }

  /** Sends one round of recalls, but none for a key that is changing, and returns how many. */
  int send(
      Env env,
      List<Address> coordinators,
      Collection<Awaited> awaited,
      Predicate<Key> changing,
      int owners) {
    Set<Long> cutOff = awaited.size() > owners / 2 ? cutOff(awaited, owners) : Set.of();
    Predicate<Wait> wanted =
        wait ->
            !changing.test(wait.key)
                && wait.waiters.stream().anyMatch(waiter -> !cutOff.contains(waiter.member()));
    int sent = 0;
    for (Awaited ofOwner : awaited) {
      sent += send(env, coordinators, ofOwner, wanted);
    }
    return sent;
  }

  private int send(Env env, List<Address> coordinators, Awaited ofOwner, Predicate<Wait> wanted) {
    long now = env.clock().nanos();
    List<Wait> due =
        ofOwner.waits.stream()
            .takeWhile(wait -> now - wait.sinceNanos >= PATIENCE_NANOS)
            .filter(wanted)
            .limit(ofOwner.releases == 0 ? MOST_BEFORE_A_RELEASE : Long.MAX_VALUE)
            .filter(wait -> now >= wait.nextRecallNanos)
            .limit(MOST_PER_OWNER_AND_ROUND)
            .toList();
    boolean reported = false;
    for (Wait wait : due) {
      Member owner = wait.placement.owner();
      env.send(owner.address(), new Recall(wait.key, owner.id(), wait.placement.epoch()));
      wait.nextRecallNanos = now + REPEAT_NANOS;
      if (wait.releases != ofOwner.releases) {
        wait.releases = ofOwner.releases;
        wait.recalls = 0;
      }
      if (wait.recalls++ >= ignoredBeforeRevoking(now) && !reported) {
        reported = true;
        coordinators.forEach(replica -> env.send(replica, new Revoke(owner.id())));
      }
    }
    return due.size();
  }

  /**
   * Returns the members that wait for most of the fleet. The fault is then their own, and to recall
   * keys for them would only take those keys from everyone else.
   */
  private static Set<Long> cutOff(Collection<Awaited> all, int owners) {
    Map<Long, Set<Long>> awaited = new HashMap<>();
    for (Wait wait : all.stream().flatMap(ofOwner -> ofOwner.waits.stream()).toList()) {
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
