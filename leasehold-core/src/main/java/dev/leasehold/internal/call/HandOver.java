package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.HandOverMessages.AbilityIs;
import dev.leasehold.internal.peer.HandOverMessages.CanYouRun;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gets a key to a member whose build knows all of its value, so that this build's procedures on it
 * go on working. Each write that needs this makes a {@link BuildSearch}, and this class keeps what
 * they have found. All of it only decides where a call is sent.
 */
public final class HandOver {
  /** For how long this member does not ask for a key back. */
  private static final long AWAY_NANOS = 60 * Timing.SECOND_NANOS;

  private static final int MOST_KEYS_AWAY = 16_384;
  private static final int MOST_NEEDS = 256;

  /** A procedure, and the fields that kept it from running here. */
  record Need(Signature procedure, String fields) {}

  /** What the other members have said about one need. */
  static final class Replies {
    @Nullable Member lastTaker;
    final Set<Member> never = new HashSet<>();
  }

  final Map<Long, BuildSearch> searches = new LinkedHashMap<>();

  private final Router router;
  private final Context context;
  private final Map<Need, Replies> needs = new HashMap<>();
  private final Map<Key, Long> awayUntilNanos = new LinkedHashMap<>();

  HandOver(Router router) {
    this.router = router;
    context = router.context;
  }

  public void receive(Address from, CanYouRun question) {
    new Volunteer(router, from, question).start();
  }

  public void receive(Address from, AbilityIs answer) {
    BuildSearch search = searches.get(answer.search());
    if (search != null) {
      search.heard(from, answer.ability());
    }
  }

  Replies repliesTo(Need need) {
    if (needs.size() > MOST_NEEDS) {
      needs.clear();
    }
    return needs.computeIfAbsent(need, unused -> new Replies());
  }

  void handedOver(Key key) {
    awayUntilNanos.remove(key);
    awayUntilNanos.put(key, context.now() + AWAY_NANOS);
    if (awayUntilNanos.size() > MOST_KEYS_AWAY) {
      awayUntilNanos.remove(awayUntilNanos.keySet().iterator().next());
    }
  }

  /** Whether a key has lately had to go to another build. */
  boolean isAway(Key key) {
    Long untilNanos = awayUntilNanos.isEmpty() ? null : awayUntilNanos.get(key);
    return untilNanos != null && context.now() < untilNanos;
  }

  /**
   * Returns the key at whose owner a transaction is to run. That is the one handed over last, since
   * an earlier one may have come back.
   */
  Key leadOf(List<Key> keys) {
    Key last = null;
    long lastNanos = Long.MIN_VALUE;
    for (int i = 0; i < keys.size() && !awayUntilNanos.isEmpty(); i++) {
      long untilNanos = awayUntilNanos.getOrDefault(keys.get(i), Long.MIN_VALUE);
      if (untilNanos > lastNanos) {
        last = keys.get(i);
        lastNanos = untilNanos;
      }
    }
    return last != null && isAway(last) ? last : router.runnerChoice.choose(keys);
  }
}
