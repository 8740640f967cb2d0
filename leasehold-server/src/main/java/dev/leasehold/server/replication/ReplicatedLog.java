package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Level;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica group's log, as its {@link Role} sees it, on the role's thread. No call blocks, and
 * none calls the role back before it returns.
 *
 * @param <T> what the role attaches to its own proposals, such as whom to answer
 */
public interface ReplicatedLog<T> {
  /**
   * Proposes an entry. It is applied on every replica once a majority has synced it. It is lost
   * only if this replica stops leading, and is never proposed in a later term than the role's
   * present one.
   */
  void append(byte[] entry, @Nullable T attachment);

  /**
   * Runs {@code then} once a quorum has confirmed, after this call began, that this replica still
   * leads, and every entry committed before the call has been applied. If it stops leading first,
   * {@code then} never runs.
   */
  void confirm(Runnable then);

  /**
   * Whether it is certain, by the clocks, that no other replica can have been elected by now. The
   * role's state then holds all that any leader has answered, so a read that has already arrived
   * may be answered from it without {@link #confirm}.
   */
  default boolean holdsLease() {
    return false;
  }

  /**
   * Whether an entry appended in this turn would only wait for the next round. A role may then go
   * on gathering, since one large entry costs less than many small ones. It gets a turn when that
   * ends.
   */
  default boolean wouldHold() {
    return false;
  }

  /** Returns the replica that is believed to lead, if there is one. */
  @Nullable Address leader();

  /** Returns the group's replicas, this one included. */
  List<Address> replicas();

  /** Returns when the group last began, from empty folders or by trust-disk, in ms since 2026. */
  default long history() {
    return 0;
  }

  /** At the leader, returns the last {@link #history} that trust-disk began, or 0. */
  default long trustedHistory() {
    return 0;
  }

  /**
   * Returns what every replica can read, and so which entries may be appended. It rises soon after
   * all have been seen at the new level, and never falls. During {@link Role#apply} it is the level
   * at that entry. A log that no other process reads is at this build's level.
   */
  default Level level() {
    return Level.CURRENT;
  }
}
