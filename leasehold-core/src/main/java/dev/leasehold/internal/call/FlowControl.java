package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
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
    final Lane reads = newLane();
    final Lane writes = newLane();

    /**
     * Watches repeat their reads for ever, and their line must not make the gate refuse callers.
     */
    final Lane watches = newLane();

    /** A few large calls take all of a lane's bytes, so they have their own. */
    final Lane largeReads = newLane();

    final Lane largeWrites = newLane();

    Lane laneOf(PendingCall call) {
      boolean isWrite = call instanceof WriteCall;
      if (Budgets.isLarge(call.bytes())) {
        return isWrite ? largeWrites : largeReads;
      }
      return isWrite ? writes : isWatch(call) ? watches : reads;
    }
  }

  private final Router router;
  private final Context context;
  private final Callers callers;
  private final BytesUnderWay bytes;
  private final OwnerLanes owners;

  /** By their numbers. Callers' threads read it. */
  private final List<Shard> shards = new CopyOnWriteArrayList<>();

  /** A scan waits for every shard, and so must hold up no call that needs only one. */
  private final Lane scans;

  FlowControl(Router router, Callers callers) {
    this.router = router;
    this.callers = callers;
    context = router.context;
    bytes = new BytesUnderWay(context.settings.bytesUnderWay());
    owners = new OwnerLanes(router, callers, this::passedOwnersLane);
    scans = newLane();
  }

  private Lane newLane() {
    return new Lane(context, router::start, this::causeOfTimeout, callers, bytes);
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

  /** See {@link Router#room}. */
  int room(Key key, boolean write) {
    int number = context.shards.lastKnownOf(key);
    if (number >= shards.size()) {
      return Router.UNLIMITED;
    }
    Shard shard = shards.get(number);
    return write && shard.outage.isFull() ? 0 : (write ? shard.writes : shard.reads).room();
  }

  /** See {@link Lane#holdsCalls}. */
  boolean holdsCalls(Key key, boolean write) {
    int number = context.shards.lastKnownOf(key);
    if (number >= shards.size()) {
      return false;
    }
    Shard shard = shards.get(number);
    return (write ? shard.writes : shard.reads).holdsCalls();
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
        offer(call, shard.laneOf(call));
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
    leaveOutage(write);
    WriteCall before = router.order.heldBefore(write);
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
    if (ofOwner == null) {
      offer(write, before != null ? laneOf(before) : shardOf(write.key).laneOf(write));
    } else if (ofOwner.room() <= 0) {
      // The gate cannot refuse it, since only the engine knows the owners.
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
  }

  /**
   * Hears that a call waits out a silent owner's lease. Nothing of it is on its way meanwhile, so
   * it holds up no call to another owner.
   */
  void waitsForLease(PendingCall call) {
    // An owner with a line may only be overrun, and would get the whole line with its next pong.
    if (call.ownersTicket != null && call.ownersTicket.lane().isEmpty()) {
      leaveOwnersLane(call);
    }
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
