package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Crowded;
import dev.leasehold.internal.lease.DirectoryMessages.Look;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.lease.DirectoryMessages.Recall;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.lease.DirectoryMessages.StopWaiting;
import dev.leasehold.internal.lease.DirectoryMessages.Vacant;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.LastQueue;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The directory, as one incarnation of a member uses it, on the engine's thread. Each request is
 * sent again until it is answered or cancelled. A reply never runs inside the call that asked for
 * it.
 */
public final class Directory {
  /**
   * The most releases and withdrawals that are kept for resending. A release that is dropped leaves
   * an entry which heals when someone asks for its key, or when the member leaves.
   */
  private static final int MAX_NOTICES = 100_000;

  /**
   * The terms of an acquire. Zero stands for none.
   *
   * @param replacing an epoch that its owner has stopped serving and handed over
   * @param above the granted epoch must exceed this one, which the store reported
   * @param silentMember an owner that does not answer. While that member has the key, the request
   *     waits at the directory, which recalls the key if the member goes on renewing.
   */
  public record Terms(long replacing, long above, long silentMember) {
    public static final Terms PLAIN = new Terms(0, 0, 0);
  }

  /** Who has a key, and at which epoch. Only a {@code granted} one allows a claim. */
  public record Placement(Member owner, long epoch, boolean granted) {}

  /** What the directory tells a member unasked, on the engine's thread. */
  public interface Listener {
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

  private final Member self;
  private final Listener listener;
  private final Routes partitions;

  /** The same groups again, so that no acquire queues behind a mass release. */
  private final Routes noticePartitions;

  private final Rpc rpc;
  private final LastQueue queue = new LastQueue();
  private int notices;

  /** The epochs of the releases that have yet to be answered. */
  private final Map<Key, Long> releasing = new HashMap<>();

  /**
   * Calls through {@code rpc}, which must be {@linkplain Rpc#close closed} with the incarnation.
   */
  public Directory(Rpc rpc, Layout layout, Member self, Listener listener) {
    this.rpc = rpc;
    this.self = self;
    this.listener = listener;
    this.partitions = new Routes(rpc, layout, Tier.PARTITIONS);
    this.noticePartitions = new Routes(rpc, layout, Tier.PARTITIONS);
  }

  /** Returns how long the last answer had queued, unless that queue may have gone by now. */
  public long queuedNanos() {
    return queue.nanos(rpc.now());
  }

  private Call call(Key key, Message request, Consumer<Message> reply) {
    return partitions.call(
        key,
        request,
        answer -> {
          queue.reported(rpc.queuedNanos(), rpc.now());
          reply.accept(answer);
        });
  }

  /**
   * Asks for a key. It is granted, always under a fresh epoch, if it is free, if its owner has
   * expired, if its owner is this member, or if its epoch is {@link Terms#replacing}. Otherwise the
   * reply names the owner, as a hint that may be stale. An expired member may get no reply.
   */
  public Call acquire(Key key, Terms terms, Consumer<Placement> reply) {
    Acquire acquire = new Acquire(key, self, terms);
    if (terms.silentMember() == 0) {
      return call(key, acquire, answer -> reply.accept(placementIn(answer)));
    }
    AtomicBoolean waiting = new AtomicBoolean(true);
    Call parked =
        partitions.call(
            key,
            ReplicaGroup::callParked,
            acquire,
            answer -> {
              waiting.set(false);
              reply.accept(placementIn(answer));
            });
    return () -> {
      if (waiting.getAndSet(false)) {
        parked.cancel();
        // On the acquires' own group, so that it cannot fall behind a later wait for this key.
        tell(partitions, key, new StopWaiting(key, self.id(), terms.silentMember()), () -> {});
      }
    };
  }

  /**
   * As {@link #acquire}, but a key that is free may be left so. {@code vacant} then gets an epoch
   * such that nobody will ever show the key under it or an earlier one.
   */
  public Call look(Key key, Consumer<Placement> reply, LongConsumer vacant) {
    return call(
        key,
        new Look(new Acquire(key, self, Terms.PLAIN)),
        answer -> {
          if (answer instanceof Vacant free) {
            vacant.accept(free.epoch());
          } else {
            reply.accept(placementIn(answer));
          }
        });
  }

  /** Frees a key if it is still at this epoch. The member must have stopped serving it. */
  public void release(Key key, long epoch) {
    if (tell(noticePartitions, key, new Release(key, epoch), () -> releasing.remove(key, epoch))) {
      releasing.merge(key, epoch, Math::max);
    }
  }

  /**
   * Returns an epoch of the key whose release the directory has not confirmed; 0 if there is none.
   */
  public long releasingEpoch(Key key) {
    return releasing.getOrDefault(key, 0L);
  }

  /** Handles what the directory sends unasked. An earlier member may have had this address. */
  public void receive(Address from, Message message) {
    if (message instanceof Crowded crowded && crowded.member() == self.id()) {
      listener.crowded((int) Math.min(crowded.keys(), MAX_NOTICES - notices));
    } else if (message instanceof Recall recall && recall.member() == self.id()) {
      // A slow member must not spend the time that it has for its release on finding the leader.
      noticePartitions.heardFromLeader(recall.key(), from);
      listener.recalled(recall.key(), recall.epoch());
    }
  }

  private static Placement placementIn(Message answer) {
    return Objects.requireNonNull(((Placed) answer).placement());
  }

  /** Returns whether there was room for the notice. */
  private boolean tell(Routes groups, Key key, Message notice, Runnable answered) {
    if (notices >= MAX_NOTICES) {
      return false;
    }
    notices++;
    groups.call(
        key,
        notice,
        done -> {
          notices--;
          answered.run();
        });
    return true;
  }
}
