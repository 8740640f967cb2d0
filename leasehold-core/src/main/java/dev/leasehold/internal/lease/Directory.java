package dev.leasehold.internal.lease;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The directory, as one incarnation of a member uses it, on the engine's thread. Each request is
 * sent again until it is answered or cancelled. A reply never runs inside the call that asked for
 * it.
 */
public interface Directory {
  /**
   * Asks for a key. It is granted, always under a fresh epoch, if it is free, if its owner has
   * expired, if its owner is this member, or if its epoch is {@link Terms#replacing}. Otherwise the
   * reply names the owner, as a hint that may be stale. An expired member may get no reply.
   */
  Call acquire(Key key, Terms terms, Consumer<Placement> reply);

  /**
   * As {@link #acquire}, but a key that is free may be left so. {@code vacant} then gets an epoch
   * such that nobody will ever show the key under it or an earlier one.
   */
  Call look(Key key, Consumer<Placement> reply, LongConsumer vacant);

  /** Frees a key if it is still at this epoch. The member must have stopped serving it. */
  void release(Key key, long epoch);

  /**
   * The terms of an acquire. Zero stands for none.
   *
   * @param replacing an epoch that its owner has stopped serving and handed over
   * @param above the granted epoch must exceed this one, which the store reported
   * @param silentMember an owner that does not answer. While that member has the key, the request
   *     waits at the directory, which recalls the key if the member goes on renewing.
   */
  record Terms(long replacing, long above, long silentMember) {
    public static final Terms PLAIN = new Terms(0, 0, 0);
  }

  /** Who has a key, and at which epoch. Only a {@code granted} one allows a claim. */
  record Placement(Member owner, long epoch, boolean granted) {}

  /** What the directory tells a member unasked, on the engine's thread. */
  interface Listener {
    /**
     * Others cannot reach this member for the key: it must stop serving it and release this epoch.
     */
    void recalled(Key key, long epoch);

    /**
     * The directory is nearly full: the member should release about this many idle keys. It recalls
     * keys, idle or not, if that does not help.
     */
    default void crowded(int keys) {}
  }
}
