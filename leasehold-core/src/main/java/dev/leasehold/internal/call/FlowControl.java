package dev.leasehold.internal.call;

import dev.leasehold.Priority;
import dev.leasehold.internal.call.Lanes.Kind;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each of this process's calls waits until it may start. Every shard has lanes of its
 * own, so one that is slow or down holds up only the calls that need it.
 */
final class FlowControl {
  private final class Shard {
    final ShardOutage outage = new ShardOutage(context, router.order);
    final Lanes lanes = new Lanes(FlowControl.this::newLane);
  }

  final Admission admission;
  final Contest contest = new Contest();

  private final Router router;
  private final Context context;
  private final Callers callers;
  private final BytesUnderWay bytes;
  private final OwnerLanes owners;
  private final BusyKeys busyKeys;

  /** By their numbers. Callers' threads read it. */
  private final List<Shard> shards = new CopyOnWriteArrayList<>();

  /** A scan waits for every shard, and so must hold up no call that needs only one. */
  private final Lane scans;

  FlowControl(Router router, Callers callers) {
    this.router = router;
    this.callers = callers;
    context = router.context;
    bytes = new BytesUnderWay(context.settings.bytesUnderWay());
    owners = new OwnerLanes(router, callers, contest, this::passedOwnersLane);
    scans = newLane(Kind.LARGE_READS, Priority.NORMAL);
    busyKeys = new BusyKeys(context, callers);
    admission = new Admission(this, busyKeys);
  }

  private Lane newLane(Kind kind, Priority priority) {
    return new Lane(
        context, kind, priority, contest, router::start, this::causeOfTimeout, callers, bytes);
  }

  private Lane laneFor(PendingCall call) {
    return shardOf(call.key).lanes.of(kindOf(call), call.pass.priority);
  }

  private Kind kindOf(PendingCall call) {
    boolean isWrite = call instanceof WriteCall;
    if (Budgets.isLarge(call.bytes())) {
      return isWrite ? Kind.LARGE_WRITES : Kind.LARGE_READS;
    } else if (isWatch(call)) {
      return Kind.WATCHES;
    } else if (!call.pass.isRefusable && isWrite) {
      return Kind.OWN_WRITES;
    } else if (call.pass.isBusy) {
      return Kind.BUSY_WRITES;
    } else if (call instanceof WriteCall write) {
      for (int i = 0; i < write.keys.size(); i++) {
        if (isCold(write.keys.get(i))) {
          return Kind.COLD_WRITES;
        }
      }
      return Kind.WRITES;
    }
    return isCold(call.key) ? Kind.COLD_READS : Kind.READS;
  }

  /** Whether a call on the key needs the directory or a load, or waits for an owner's lease. */
  private boolean isCold(Key key) {
    Entry entry = router.host.keys.get(key);
    if (entry != null) {
      return !entry.loaded();
    }
    Member owner = router.hints.peek(key);
    return owner == null || router.peers.isKnownSilent(owner);
  }

  private boolean isOrphan(Key key) {
    Member owner = router.hints.peek(key);
    return owner != null && router.peers.isKnownSilent(owner) && !router.host.keys.serves(key);
  }

  /** Guesses at the opposite of {@link #isCold}. Any thread may ask. */
  boolean hasKnownOwner(Key key) {
    return router.hints.uses(key) >= 0 || isOwned(key);
  }

  private boolean isOwned(Key key) {
    return router.host.keys.table(key.table()).entries.containsKey(key.name());
  }

  private CallWindow.Cause causeOfTimeout(PendingCall call) {
    if (context.env.queuedNanos() > Tuning.STARVED_NANOS || isOverrun(call.key)) {
      return CallWindow.Cause.QUEUE;
    }
    // Reads that wait for a silent shard must not hold up those which an owner can answer.
    boolean late = outageOf(call.key).isLate();
    boolean forStore =
        call instanceof WriteCall ? late : !late && call.awaited().equals(Waits.STORE);
    return forStore ? CallWindow.Cause.STORE : CallWindow.Cause.OTHER;
  }

  private boolean isOverrun(Key key) {
    return context.hasStore()
        && context.store() instanceof ShardedStore store
        && store.isOverrun(key);
  }

  /** Returns a lane of the key's shard if it holds or refuses calls. Any thread may ask. */
  @Nullable Lane shortLane(Key key, Kind kind, Priority priority) {
    Shard shard = lastKnownShardOf(key);
    Lane lane = shard == null ? null : shard.lanes.existing(kind, priority);
    return lane != null && lane.isShort() ? lane : null;
  }

  /** The same for the lanes of a write's likely owners, which it must pass first. */
  @Nullable Lane shortOwnersLane(List<Key> keys, Admission.Pass pass) {
    for (int i = 0; i < keys.size(); i++) {
      Lane lane = owners.of(keys.get(i), pass);
      if (lane != null && !isOwned(keys.get(i))) {
        return lane.isShort() ? lane : null;
      }
    }
    return null;
  }

  /** See {@link ShardOutage#isFull}. */
  boolean isOutageFull(Key key) {
    Shard shard = lastKnownShardOf(key);
    return shard != null && shard.outage.isFull();
  }

  private @Nullable Shard lastKnownShardOf(Key key) {
    int number = context.shards.lastKnownOf(key);
    return number < shards.size() ? shards.get(number) : null;
  }

  ShardOutage outageOf(Key key) {
    return shardOf(key).outage;
  }

  private Shard shardOf(Key key) {
    int number = context.shards.of(key);
    while (shards.size() <= number) {
      shards.add(new Shard());
    }
    return shards.get(number);
  }

  /** Starts a new call, holds it or refuses it. */
  void admit(PendingCall call) {
    if (call instanceof ScanCall) {
      offer(call, scans);
    } else if (call instanceof WriteCall write) {
      router.order.add(write);
      boolean late = false;
      for (int i = 0; i < write.keys.size(); i++) {
        ShardOutage outage = outageOf(write.keys.get(i));
        outage.needed(write.keys.get(i), write.startNanos);
        late |= outage.isLate();
      }
      if (late && keepsRoomForOtherShards()) {
        refuse(write);
      } else {
        place(write);
      }
    } else {
      Shard shard = shardOf(call.key);
      if (shard.outage.isLate() && !isWatch(call) && keepsRoomForOtherShards()) {
        refuse(call);
      } else {
        offerNew(call, laneFor(call));
      }
    }
  }

  private static boolean isWatch(PendingCall call) {
    return call instanceof ReadCall read && read.isForWatch();
  }

  private boolean keepsRoomForOtherShards() {
    return context.shards.count() > 1 && callers.areNearLimit();
  }

  private void refuse(PendingCall call) {
    router.giveUp(
        call,
        "The shard of "
            + call.key
            + " is not answering, and this process is near its limit of calls in flight");
  }

  /** Has a write wait for a shard that is down, or else for room. It passes none of its thread. */
  void place(WriteCall write) {
    if (write.outage != null && context.now() >= write.lastStartNanos()) {
      // Left to its timer, it would keep those behind it waiting until they were too late as well.
      router.expire(write, Waits.timedOut(write));
      return;
    }
    boolean isNew = write.outage == null && write.ownersTicket == null;
    leaveOutage(write);
    WriteCall before = router.order.heldBefore(write);
    write.isInBulk |= before != null && before.isInBulk;
    ShardOutage outage = before != null && before.outage != null ? before.outage : outageFor(write);
    if (outage != null) {
      leaveOwnersLane(write);
      outage.hold(write);
      router.setTimer(write);
      return;
    }
    router.order.reconsiderLater(write);
    context.timers.cancel(write);
    Lane ofOwner =
        before != null
            ? before.waitsForOwner ? laneOf(before) : null
            : write.ownersTicket == null ? owners.of(write) : null;
    if (ofOwner == null && before != null) {
      offer(write, laneOf(before));
    } else if (ofOwner == null && isNew) {
      offerNew(write, laneFor(write));
    } else if (ofOwner == null) {
      offer(write, laneFor(write));
    } else if (isUnexpectedAt(ofOwner, write) && !ofOwner.isOutrankedBy(write)) {
      contest.refusedWrite();
      router.giveUp(write, Router.OVERLOADED);
    } else {
      leaveOwnersLane(write);
      write.waitsForOwner = true;
      offer(write, ofOwner);
    }
  }

  private static Lane laneOf(PendingCall held) {
    return Objects.requireNonNull(held.ticket).lane();
  }

  private void passedOwnersLane(PendingCall write) {
    write.waitsForOwner = false;
    write.ownersTicket = write.ticket;
    write.ticket = null;
    place((WriteCall) write);
  }

  private static void leaveOwnersLane(PendingCall call) {
    if (call.ownersTicket != null) {
      call.ownersTicket.giveBack();
      call.ownersTicket = null;
    }
  }

  private @Nullable ShardOutage outageFor(WriteCall write) {
    // A worker that has lost the store must still get to say so, through the key's next owner.
    if (write.key.table().equals(TableNames.CONSUMERS)) {
      return null;
    }
    for (int i = 0; i < write.keys.size(); i++) {
      Key key = write.keys.get(i);
      ShardOutage outage = outageOf(key);
      if (outage.isDown() && !(router.host.keys.get(key) == null && outage.admitsTrial(write))) {
        return outage;
      }
    }
    return null;
  }

  /** Refuses a call that the gate has taken for another kind, such as one on an orphaned key. */
  private void offerNew(PendingCall call, Lane lane) {
    if (call.pass.isRefusable
        && ((isUnexpectedAt(lane, call) && !Budgets.isLarge(call.bytes()))
            || (busyKeys.isFullForColdKeys(call.pass.priority) && isOrphan(call.key)))) {
      router.giveUp(call, Router.OVERLOADED);
    } else {
      offer(call, lane);
    }
  }

  /** Whether a lane is full, and the gate has kept no room there for the call. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isUnexpectedAt(Lane lane, PendingCall call) {
    return lane.isFullFor(call.pass) && call.pass.lane != lane;
  }

  private void offer(PendingCall call, Lane lane) {
    if (!lane.offer(call)) {
      router.setTimer(call);
    }
  }

  /** Hears that a write's outcome is in the store. */
  void committed(WriteCall write) {
    for (int i = 0; i < write.keys.size(); i++) {
      outageOf(write.keys.get(i)).answered(write.sentNanos());
    }
    if (write.pass.isRefusable) {
      busyKeys.answered(write, context.recentNanos());
    }
  }

  /**
   * Hears that a call waits out a silent owner's lease. Nothing of it is on its way meanwhile, so
   * it holds up no call to another owner. It keeps its room in that owner's lane: one that has
   * reported a queue may only be overrun, and gets all that wait for it with its next pong.
   */
  void waitsForLease(PendingCall call) {
    if (call.ticket != null) {
      call.ticket.giveBack();
    }
  }

  /**
   * Whether an answer must be dropped, and fetched again once the callbacks have caught up. That is
   * so if it is far larger than was set aside for it, while earlier ones still fill the memory.
   */
  boolean putsOff(PendingCall call, Value answer) {
    call.isPutOff =
        Budgets.isLarge(answer.size())
            && call.ticket != null
            && answer.size() > 2 * call.ticket.bytes()
            && !callers.keepUp();
    return call.isPutOff;
  }

  boolean isStillPutOff(PendingCall call) {
    call.isPutOff = call.isPutOff && !callers.keepUp();
    return call.isPutOff;
  }

  /** Hears of a value that has come after its read had ended. */
  void cameLate(Value value) {
    callers.cameLate(value.size());
  }

  /** Hears that a call has ended, wherever it was. */
  void ended(PendingCall call) {
    if (call.ticket != null) {
      call.ticket.ended();
    }
    call.pass.ended();
    if (call instanceof WriteCall write) {
      if (write.ownersTicket != null) {
        write.ownersTicket.ended();
      }
      owners.ended(write);
      leaveOutage(write);
    }
  }

  private static void leaveOutage(WriteCall write) {
    if (write.outage != null) {
      write.outage.letGo(write);
    }
  }
}
