package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;

/**
 * Hears who was given each lease and key, and when it ended, so that a checker can show that no key
 * was handed out early.
 *
 * <p>Every replica reports each event as it applies it, and again when it replays its log; the
 * copies are equal. An event's time is the leader's wall clock when it proposed the change, so the
 * change took effect no earlier.
 */
@FunctionalInterface
public interface Audit {
  Audit NONE = event -> {};

  void record(Event event);

  /** Ends one log entry's events, before anyone is told of them. */
  default void flush() {}

  /** A change at the coordinator. */
  sealed interface Event {
    long wallMillis();
  }

  /** A member was admitted. */
  record Joined(long wallMillis, Member member) implements Event {}

  /** A member's lease ended: at its own request if {@code left}, or else by running out. */
  record Expired(long wallMillis, long member, boolean left) implements Event {}

  /**
   * A key was granted.
   *
   * @param replacedEpoch the live epoch that the grant ended, which was handed over or was the
   *     member's own; zero if the key was free or its owner had expired
   */
  record Granted(long wallMillis, Key key, long member, long epoch, long replacedEpoch)
      implements Event {}

  /** A key's owner released it. */
  record Released(long wallMillis, Key key, long member, long epoch) implements Event {}
}
