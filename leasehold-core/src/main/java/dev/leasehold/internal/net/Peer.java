package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import org.jspecify.annotations.Nullable;

/** What a node keeps for one address that it talks to. */
final class Peer {
  final Address address;
  final Outbox outbox;
  final Detour detour = new Detour();

  /** The connection that messages go out on. Others may still be bringing messages in. */
  @Nullable Link link;

  /** The connection before that one, which takes over if it closes. */
  @Nullable Link spare;

  /** An earlier connection, which may still be writing what it was given. */
  @Nullable Link draining;

  /** Whether a dial is under way, or is waiting out the pause after a failed one. */
  boolean dialling;

  long dialledNanos;
  int dialSweeps;
  @Nullable DialProgress dialProgress;

  /** For how many sweeps in a row its dial has waited for nothing. */
  int idleDialSweeps;

  /** The connection of the last dial, until it is in use. */
  @Nullable Link opening;

  boolean toFlush;
  boolean lossToReport;
  int recentFailures;
  long failedNanos;
  int failures;

  /** When a silent link, or a detour, may next have another dialled beside it. */
  long replaceNanos;

  Peer(Address address, Outbox outbox) {
    this.address = address;
    this.outbox = outbox;
  }

  /** Whether its link is silent, or it has none because dials fail or hang. */
  boolean isOutOfReach(long nowNanos) {
    return link != null
        ? link.isSilent(nowNanos)
        : (failures > 0 && nowNanos - failedNanos < Silence.PATIENCE_NANOS)
            || (dialling && nowNanos - awaitedSinceNanos(nowNanos) >= Silence.PATIENCE_NANOS);
  }

  /** A new JVM's handshakes queue for seconds, and a detour would only add one to them. */
  private long awaitedSinceNanos(long nowNanos) {
    return opening == null || opening.connection.isClosed()
        ? dialledNanos
        : Math.max(dialledNanos, opening.connection.ownStepNanos(nowNanos));
  }

  /** Whether its dial waits for a resolver, a host or a greeting. */
  boolean dialWaits() {
    return (dialProgress != null && dialProgress.waits())
        || (opening != null && !opening.connection.isClosed());
  }

  long unsentBytes() {
    return outbox.bytes() + (link == null ? 0 : link.unsentBytes());
  }

  boolean isBackedUp() {
    return outbox.bytes() >= Outbox.PIECE_BYTES
        || (link != null && link.isBackedUp())
        || (draining != null && draining.isBackedUp());
  }

  /** Whether any of its messages has yet to be given to the socket. */
  boolean hasUnwritten() {
    return !outbox.isEmpty() || (link != null && link.midMessage());
  }
}
