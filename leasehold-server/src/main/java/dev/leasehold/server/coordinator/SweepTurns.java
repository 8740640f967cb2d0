package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Tuning;
import java.util.HashMap;
import java.util.Map;

/** Which member sweeps each table for expired keys. It is not logged, since two do no harm. */
final class SweepTurns {
  private record Turn(Address member, long askedNanos) {}

  private final Map<String, Turn> turns = new HashMap<>();

  /** Returns whether it is this member's turn. One keeps it for as long as it goes on asking. */
  boolean offer(String table, Address member, long nowNanos) {
    turns.values().removeIf(turn -> nowNanos - turn.askedNanos > Tuning.SWEEP_OFFER_NANOS);
    Turn turn = turns.get(table);
    if (turn != null && !turn.member.equals(member)) {
      return false;
    }
    turns.put(table, new Turn(member, nowNanos));
    return true;
  }
}
