package dev.leasehold.internal.member;

import dev.leasehold.internal.lease.Lease;
import dev.leasehold.store.Key;

/** Hears which keys a member serves and for how long, so that tests can check promise P5. */
public interface Observer {
  Observer NONE = new Observer() {};

  /** The member is about to serve a key. Called on the engine's thread. */
  default void serving(long member, Key key, long epoch) {}

  /** The member has stopped serving a key. Called on the engine's thread. */
  default void stopped(long member, Key key, long epoch) {}

  /** A key's state has changed; the argument is a {@code Transition}. On the engine's thread. */
  default void transition(Enum<?> transition) {}

  /** A user's function is about to run in the engine's turn. To block here is to block in it. */
  default void runsFunction() {}

  /** The lease was granted or renewed. Called on the lease keeper's thread. */
  default void renewed(Lease lease) {}

  /** The coordinator has told its time of day. Called on the lease keeper's thread. */
  default void toldTime(long earliestMillis, long latestMillis) {}
}
