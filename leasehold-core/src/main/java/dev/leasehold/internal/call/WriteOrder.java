package dev.leasehold.internal.call;

import dev.leasehold.internal.call.PendingCall.Step;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Lines;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writes that one thread starts on one key in their order (promise P9).
 *
 * <p>A write need not wait for the ones before it on its keys if those are out at the same owner.
 * It names their forwards, and the owner runs it only afterwards. Any other write waits here until
 * the one before has ended. One that ends with a copy unanswered keeps its place until no owner
 * would start that copy any more.
 */
final class WriteOrder implements Lines.Line {
  static final long WAIT = -1;

  /** An owner that turns a write away turns away all that follow it, and all are sent again. */
  private static final int MOST_OUT_IN_A_LANE = 1024;

  /**
   * Each transaction that borrows other keys than the last keeps one more lent. If many queue at
   * one owner, their threads' next ones find those keys away, and every such wait stops its whole
   * lane.
   */
  private static final int MOST_OUT_BEFORE_A_LOAN = 256;

  /** What the places of a lane share, once it has had more than one. */
  private static final class Lane {
    int out;
    @Nullable Place waitingForRoom;
  }

  /** One write's place among a thread's writes to one key. Places of one lane are equal. */
  static final class Place {
    private final Key key;
    private final long thread;
    private @Nullable WriteCall write;
    private @Nullable Place earlier;
    private @Nullable Place later;
    private @Nullable Lane lane;
    private boolean counted;

    /** For a place that a failed engine left: until when an owner may start its write. */
    private long startByNanos;

    private Place(Key key, long thread, @Nullable WriteCall write) {
      this.key = key;
      this.thread = thread;
      this.write = write;
    }

    /** Returns the key at which its write runs. */
    Key runsAt() {
      return write == null ? key : write.key;
    }

    @Nullable WriteCall write() {
      return write;
    }

    boolean isAt(Step step) {
      return write != null && write.step() == step;
    }

    private void empty() {
      write = null;
      earlier = null;
      later = null;
      lane = null;
    }

    boolean isFirst() {
      return earlier == null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Place place && thread == place.thread && key.equals(place.key);
    }

    @Override
    public int hashCode() {
      return key.hashCode() + 31 * (int) thread;
    }
  }

  /** The last place of each lane. */
  private final Map<Place, Place> lanes = new HashMap<>();

  private final Queue<WriteCall> unblocked = new ArrayDeque<>();
  private final Context context;

  WriteOrder(Context context) {
    this.context = context;
  }

  void add(WriteCall write) {
    for (int i = 0; i < write.places.length; i++) {
      Place place = new Place(write.keys.get(i), write.thread, write);
      write.places[i] = place;
      place.earlier = lanes.put(place, place);
      if (place.earlier != null) {
        place.earlier.later = place;
        place.lane = place.earlier.lane != null ? place.earlier.lane : new Lane();
      }
    }
    if (context.troubles.isStoreLate() && !needsShardThatIsDown(write)) {
      makeWayFor(write);
    }
  }

  /** Hears that a shard has gone down, and makes way for the writes that were waiting by then. */
  void shardWentDown() {
    List<WriteCall> behindOthers = new ArrayList<>();
    for (Place last : lanes.values()) {
      for (Place place = last; place.earlier != null; place = place.earlier) {
        if (place.write != null) {
          behindOthers.add(place.write);
        }
      }
    }
    for (WriteCall write : behindOthers) {
      if (!write.hasEnded() && !needsShardThatIsDown(write)) {
        makeWayFor(write);
      }
    }
  }

  /**
   * Ends the unsent transactions just before a write that wait for a shard which it does not need.
   * They would pass that shard's outage on to every key that they share with later writes. An
   * election is over before the store counts as late, and so ends none.
   */
  private static void makeWayFor(WriteCall write) {
    for (Place place : write.places) {
      while (place.earlier != null
          && (place.earlier.isAt(Step.HELD) || place.earlier.isAt(Step.BLOCKED))
          && needsShardThatIsDown(write(place.earlier))) {
        write.router.giveUp(
            write(place.earlier),
            "A shard that the transaction needs is not answering, and a later write of its thread waits for "
                + place.key);
      }
    }
  }

  private static boolean needsShardThatIsDown(WriteCall write) {
    return write.keys.stream().anyMatch(key -> write.router.flow.outageOf(key).isDown());
  }

  /**
   * Returns a write just before this one that has not started, and of several the one that has the
   * furthest to go. This one must wait with it, or it could take the room that the other needs.
   */
  @Nullable WriteCall heldBefore(WriteCall write) {
    WriteCall held = null;
    for (Place place : write.places) {
      if (place.earlier != null
          && place.earlier.isAt(Step.HELD)
          && (held == null || linesAhead(write(place.earlier)) > linesAhead(held))) {
        held = write(place.earlier);
      }
    }
    return held;
  }

  private static int linesAhead(WriteCall held) {
    return held.outage != null ? 2 : held.waitsForOwner ? 1 : 0;
  }

  /** Has a write that is blocked, or that waits for a shard, looked at again in this turn. */
  void reconsider(WriteCall write) {
    unblocked.add(write);
    context.lines.add(this);
  }

  /** Does that for those that may wait for a shard only because this one did. */
  void reconsiderLater(WriteCall write) {
    for (Place place : write.places) {
      unblock(place.later);
    }
  }

  /**
   * Ends this order after a failed turn, and returns the last place of each lane. They no longer
   * refer to the engine. It takes next to no memory, and can be repeated.
   */
  Iterable<Place> abandon() {
    for (Map.Entry<Place, Place> lane : lanes.entrySet()) {
      Place last = lane.getValue();
      for (Place place = last; place != null; place = place.earlier) {
        WriteCall write = place.write;
        boolean lost =
            write != null
                && (write.hasLostCopy() || (place.isAt(Step.SENT) && write.peer() != null));
        long nanos = write != null && lost ? Router.startByNanos(write) : place.startByNanos;
        last.startByNanos = Math.max(last.startByNanos, nanos);
      }
      last.empty();
      lane.getKey().empty();
    }
    return lanes.values();
  }

  /** Keeps an abandoned order's places, for as long as an owner may start their writes. */
  void inherit(Iterable<Place> abandoned) {
    for (Place old : abandoned) {
      if (context.now() < old.startByNanos) {
        Place place = new Place(old.key, old.thread, null);
        place.startByNanos = old.startByNanos;
        lanes.put(place, place);
        context.timers.set(Timer.of(unused -> remove(place)), place.startByNanos);
      }
    }
  }

  /** Returns the place of any write that comes just before this one on one of its keys. */
  @Nullable Place earlier(WriteCall write) {
    for (Place place : write.places) {
      if (place.earlier != null) {
        return place.earlier;
      }
    }
    return null;
  }

  /** Whether each write that comes just before this one has a forward out. */
  boolean areEarlierSent(WriteCall write) {
    for (Place place : write.places) {
      if (place.earlier != null && !place.earlier.isAt(Step.SENT)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the write just before a lambda, if the lambda's reservation can follow it at another
   * member. Here there is no trip to save, and a lambda that waits can still end as not applied. A
   * lane that is nearly full would take only a few results from each reservation.
   */
  @Nullable WriteCall ahead(WriteCall lambda) {
    Place place = lambda.places[0].earlier;
    WriteCall earlier = place == null ? null : place.write;
    return earlier != null
            && earlier.step() == Step.SENT
            && earlier.peer() != null
            && earlier.key.equals(lambda.key)
            && !lambda.missed.contains(earlier.number())
            && roomFrom(lambda) >= MOST_OUT_IN_A_LANE / 2
        ? earlier
        : null;
  }

  /** Returns how many more writes of its thread may be sent, from this write to one key on. */
  static int roomFrom(WriteCall write) {
    Place place = write.places[0];
    // One that has been sent before is counted, and so are those that were sent behind it.
    return MOST_OUT_IN_A_LANE - (place.lane == null || place.counted ? 0 : place.lane.out);
  }

  /** Returns the write that waits just behind a write to one key. */
  @Nullable WriteCall blockedBehind(WriteCall write) {
    Place later = write.places[0].later;
    return later != null && write(later).step() == Step.BLOCKED ? write(later) : null;
  }

  /**
   * Returns the number of the forward that a write must follow at an owner, or 0 if there is none.
   * It leaves any further ones in {@link WriteCall#alsoAfter}. After {@link #WAIT}, the write gets
   * another attempt when that may have changed.
   */
  long after(WriteCall write, Member owner, boolean ownerKeepsOrder) {
    long after = 0;
    write.alsoAfter = List.of();
    for (Place place : write.places) {
      if (place.earlier == null) {
        continue;
      }
      WriteCall earlier = place.earlier.write;
      if (earlier == null
          || earlier.step() != Step.SENT
          || write.missed.contains(earlier.number())
          || !(earlier.key.equals(write.key) || !write.borrowsAll())
          || !owner.equals(earlier.callee())
          || earlier.borrowsAll() != write.borrowsAll()
          || !(ownerKeepsOrder || write.isChainedTo(earlier))) {
        write.await(Step.BLOCKED);
        return WAIT;
      }
      if (place.lane != null && !place.counted && isFull(place.lane, write, earlier, owner)) {
        place.lane.waitingForRoom = place;
        write.await(Step.BLOCKED);
        return WAIT;
      }
      after = place.key.equals(write.key) ? earlier.number() : after;
      // One that has this write's lead too is no later than the one before it on that key.
      if (!earlier.keys.contains(write.key)) {
        write.alsoAfter = write.alsoAfter.isEmpty() ? new ArrayList<>(1) : write.alsoAfter;
        write.alsoAfter.add(earlier.number());
      }
    }
    write.afterNumber = after;
    return after;
  }

  private static boolean isFull(Lane lane, WriteCall write, WriteCall earlier, Member owner) {
    return lane.out >= MOST_OUT_IN_A_LANE
        || (lane.out >= MOST_OUT_BEFORE_A_LOAN
            && !earlier.keys.containsAll(write.keys)
            && write.router.hasAnyApartFrom(owner, write.keys));
  }

  void sent(WriteCall write) {
    for (Place place : write.places) {
      if (place.lane != null && !place.counted) {
        place.counted = true;
        place.lane.out++;
      }
      unblock(place.later);
    }
  }

  /** Frees an ended write's places, once no owner would start a copy of it. */
  void leave(WriteCall write, long lostStartByNanos) {
    if (write.hasLostCopy() && context.now() < lostStartByNanos) {
      context.timers.set(Timer.of(unused -> remove(write)), lostStartByNanos);
    } else {
      remove(write);
    }
  }

  private void remove(WriteCall write) {
    for (Place place : write.places) {
      remove(place);
    }
  }

  private void remove(Place place) {
    leaveLane(place);
    if (place.earlier != null) {
      place.earlier.later = place.later;
    }
    if (place.later != null) {
      place.later.earlier = place.earlier;
      unblock(place.later);
    } else if (place.earlier != null) {
      lanes.put(place, place.earlier);
    } else {
      lanes.remove(place);
    }
    // The map may keep this place as its key.
    place.empty();
  }

  private void leaveLane(Place place) {
    Lane lane = place.lane;
    if (lane == null) {
      return;
    }
    lane.out -= place.counted ? 1 : 0;
    unblock(lane.waitingForRoom);
    lane.waitingForRoom = null;
  }

  private void unblock(@Nullable Place place) {
    if (place != null && (write(place).step() == Step.BLOCKED || write(place).outage != null)) {
      reconsider(write(place));
    }
  }

  @Override
  public boolean isEmpty() {
    return unblocked.isEmpty();
  }

  @Override
  public boolean startWaiting() {
    boolean any = false;
    for (WriteCall write = unblocked.poll(); write != null; write = unblocked.poll()) {
      if (write.step() == Step.BLOCKED) {
        any = true;
        write.goOnFrom(Step.BLOCKED);
        write.attempt();
      } else if (write.outage != null) {
        any = true;
        write.router.flow.place(write);
      }
    }
    return any;
  }

  private static WriteCall write(Place place) {
    return Objects.requireNonNull(place.write);
  }
}
