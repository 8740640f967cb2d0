package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Tuning;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Which member sweeps each table for expired keys. It is not logged, since two do no harm. */
final class SweepTurns {
  private record Turn(Address member, long askedNanos) {}

  /** The one that was last asked for longest ago comes first. */
  private final Map<String, Turn> turns = new LinkedHashMap<>();

  /** Returns whether it is this member's turn. One keeps it for as long as it goes on asking. */
  boolean offer(String table, Address member, long nowNanos) {
    Iterator<Turn> oldest = turns.values().iterator();
    while (oldest.hasNext() && nowNanos - oldest.next().askedNanos > Tuning.SWEEP_OFFER_NANOS) {
      oldest.remove();
    }
    Turn turn = turns.get(table);
    if (turn != null && !turn.member.equals(member)) {
      return false;
    }
    turns.remove(table);
    turns.put(table, new Turn(member, nowNanos));
    return true;
  }
}
