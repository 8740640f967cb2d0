package dev.leasehold.internal.placement;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Notices that this member hosts a table's <i>market</i>: busy transactions run here, and their
 * keys are seldom their callers' own. One loan then holds up all of a thread's later transactions,
 * and most keys are used too seldom to earn a move one by one. So the host takes each key at its
 * first use, and tells the callers to leave free keys to it.
 *
 * <p>Players who pay into a busy bank are no market, since their own processes lend them.
 */
public final class Markets {
  /** A table is judged by this many keys of transactions, which must come within a second. */
  private static final int SAMPLE_KEYS = 256;

  private static final int MOST_LENT_BY_CALLERS = SAMPLE_KEYS / 4;

  private static final long LASTS_NANOS = 3 * Timing.SECOND_NANOS;
  private static final long NOTICE_GAP_NANOS = Timing.SECOND_NANOS;

  private static final class Tally {
    long sinceNanos;
    int keys;
    int lentByCallers;
    long hostsUntilNanos = Long.MIN_VALUE;

    /** The callers that have had a notice since then. */
    final Set<Address> told = new HashSet<>();

    long toldNanos = Long.MIN_VALUE;
  }

  private final Context context;
  private final OwnedKeys keys;
  private final Mover mover;
  private final Hints hints;
  private final Map<String, Tally> tallies = new HashMap<>();

  public Markets(Context context, OwnedKeys keys, Mover mover, Hints hints) {
    this.context = context;
    this.keys = keys;
    this.mover = mover;
    this.hints = hints;
  }

  /** Counts a key, other than the lead, of a transaction that has run here in busy company. */
  void met(Key key, Address caller, boolean lentByCaller, long nowNanos) {
    Tally tally = tallies.get(key.table());
    if (tally == null) {
      tally = new Tally();
      tallies.put(key.table(), tally);
    }
    // This member's own players need no loan, so a burst of their calls would look like a market.
    if (!context.isSelf(caller)) {
      tally.sinceNanos = tally.keys++ == 0 ? nowNanos : tally.sinceNanos;
      tally.lentByCallers += lentByCaller ? 1 : 0;
    }
    if (tally.keys == SAMPLE_KEYS) {
      judge(tally, key.table(), nowNanos);
    }
    if (nowNanos < tally.hostsUntilNanos && tally.told.add(caller) && context.joined()) {
      context.send(caller, new PeerMessage.MarketIsHere(key.table(), context.self()));
    }
  }

  private void judge(Tally tally, String table, long nowNanos) {
    boolean hosts =
        nowNanos - tally.sinceNanos <= Timing.SECOND_NANOS
            && tally.lentByCallers <= MOST_LENT_BY_CALLERS
            && context.settings.movePolicy() != MovePolicy.NEVER_MOVE
            && hasRoomFor(table);
    tally.hostsUntilNanos = hosts ? nowNanos + LASTS_NANOS : Long.MIN_VALUE;
    tally.keys = 0;
    tally.lentByCallers = 0;
    if (nowNanos - NOTICE_GAP_NANOS >= tally.toldNanos) {
      tally.told.clear();
      tally.toldNanos = nowNanos;
    }
  }

  /** A key that is taken for one use must push out no other. */
  private boolean hasRoomFor(String table) {
    return keys.bytes() < context.settings.maxMemoryBytes() / 4 * 3
        && !keys.table(table).hasLargeValues();
  }

  /** Whether this member wants a key as soon as one transaction uses it. */
  public boolean gathers(Key key, long nowNanos) {
    Tally tally = tallies.isEmpty() ? null : tallies.get(key.table());
    return tally != null && nowNanos < tally.hostsUntilNanos && mover.canTake(key, nowNanos);
  }

  /** A host's own transactions stay with it, whoever else has a market in the table. */
  public void receive(PeerMessage.MarketIsHere notice, long nowNanos) {
    Tally own = tallies.get(notice.table());
    if (own == null || nowNanos >= own.hostsUntilNanos || context.isSelf(notice.host().address())) {
      hints.markets.put(notice.table(), notice.host(), nowNanos + LASTS_NANOS);
    }
  }
}
