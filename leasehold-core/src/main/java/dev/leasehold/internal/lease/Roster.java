package dev.leasehold.internal.lease;

import dev.leasehold.internal.lease.LeaseMessages.Renewal;
import dev.leasehold.internal.lease.LeaseMessages.RosterNews;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator has told one member of the others, during one lease. The lease keeper fills
 * it, and the engine reads it.
 */
public final class Roster {
  private static final long LATELY_NANOS = 10 * Timing.SECOND_NANOS;

  private volatile Living living = Living.UNKNOWN;

  // No map is changed once it is here.
  private volatile Map<Long, Member> members = Map.of();
  private volatile Map<Long, Long> renewedNanos = Map.of();
  private volatile Map<Long, Long> endedNanos = Map.of();

  private volatile List<Long> silent = List.of();
  private final AtomicInteger endings = new AtomicInteger();

  /** Every living member with a lower id is among {@link #members}. */
  private long listedBelow;

  /** Whether a member's lease has certainly ended. */
  public boolean hasEnded(long member) {
    return living.hasEnded(member);
  }

  /** Whether a member that was known to have a lease has lately lost it. It is only a hint. */
  public boolean hasLatelyEnded(long member, long nowNanos) {
    return endedNanos.getOrDefault(member, Long.MIN_VALUE) > nowNanos - LATELY_NANOS;
  }

  /**
   * Whether a row says that nobody will show its key again, under its epoch or an earlier one.
   * Epochs of other generations do not count, since one side of the store's fence would be writing
   * under the other's.
   */
  public boolean isOver(Store.Reading reading) {
    Living known = living;
    long owner = reading.owner();
    return owner != Store.Reading.UNKNOWN
        && known.covers(reading.epoch())
        && (owner == Store.Reading.NOBODY || known.hasEnded(owner));
  }

  /** Returns the member that has this id, unless it has ended, or has joined just now. */
  public @Nullable Member find(long member) {
    return members.get(member);
  }

  /** Returns how many members are known to have a lease. */
  public int size() {
    return members.size();
  }

  /** Returns how often leases have been found to have ended, since the first news. */
  public int endings() {
    return endings.get();
  }

  /** Has each renewal from now on ask whether these members still renew theirs. */
  public void askAbout(List<Long> silentMembers) {
    silent = silentMembers;
  }

  /** Whether a member that is asked about has renewed its lease since then. It is only a hint. */
  public boolean hasRenewedSince(long member, long nanos) {
    return renewedNanos.getOrDefault(member, nanos) > nanos;
  }

  /** Returns what a renewal tells the coordinator. */
  LeaseMessages.Known known() {
    return new LeaseMessages.Known(Math.max(0, living.version()), listedBelow, silent);
  }

  /**
   * Takes news, and returns whether the engine should look at it.
   *
   * @param askedNanos when the last renewal was first sent
   */
  boolean take(RosterNews news, long askedNanos) {
    Living known = living;
    Living newest = news.living().isNewerThan(known) ? news.living() : known;
    boolean someEnded = newest.version() != known.version();
    if (someEnded || !news.newcomers().isEmpty()) {
      Map<Long, Member> all = new HashMap<>(members);
      news.newcomers().forEach(member -> all.put(member.id(), member));
      Map<Long, Long> ended = new HashMap<>(endedNanos);
      ended.values().removeIf(nanos -> nanos < askedNanos - LATELY_NANOS);
      all.keySet().stream().filter(newest::hasEnded).forEach(id -> ended.put(id, askedNanos));
      all.keySet().removeIf(newest::hasEnded);
      endedNanos = ended;
      members = all;
    }
    if (news.since() <= listedBelow) {
      listedBelow = Math.max(listedBelow, news.living().nextMember());
    }
    living = newest;
    if (someEnded && known.version() >= 0) {
      endings.incrementAndGet();
    }
    if (!news.renewals().isEmpty()) {
      Map<Long, Long> times = new HashMap<>();
      for (Renewal renewal : news.renewals()) {
        times.put(renewal.member(), askedNanos - renewal.ageMillis() * Timing.MILLISECOND_NANOS);
      }
      renewedNanos = times;
    }
    return someEnded || !news.renewals().isEmpty();
  }
}
