package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.util.ArrayDeque;

/**
 * Calls that wait while leadership changes hands. A caller that is told "no leader" asks again only
 * after a pause, whereas a held call is served or redirected the moment that there is one.
 */
final class HeldCalls {
  /** An election that takes longer has failed, and the callers had better look elsewhere. */
  static final long ELECTION_NANOS = 250 * Timing.MILLISECOND_NANOS;

  static final int MOST_CALLS = 20_000;

  private final ArrayDeque<Held> calls = new ArrayDeque<>();

  private record Held(Address from, Message call) {}

  void add(Address from, Message call) {
    calls.add(new Held(from, call));
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  boolean isFull() {
    return calls.size() >= MOST_CALLS;
  }

  void releaseTo(Actor role) {
    while (!calls.isEmpty()) {
      Held held = calls.remove();
      role.receive(held.from, held.call);
    }
  }
}
