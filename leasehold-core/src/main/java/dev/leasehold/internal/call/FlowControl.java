package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Quota;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each of this process's calls waits until it may start. Every shard has lines and
 * windows of its own, so one that is slow or down holds up only the calls that need it.
 */
final class FlowControl {
  private final class Shard {
    final ShardOutage outage = new ShardOutage(context, router.order::reconsider);
    final Admission reads;
    final Admission writes;

    /**
     * Watches repeat their reads for ever, and their line must not make the gate refuse callers.
     */
    final Admission watches;

    /**
     * A few large calls take all room, so they have their own. Reads have theirs apart from writes,
     * which may wait out a dead owner's lease.
     */
    final Admission largeReads;

    final Admission largeWrites;

    Shard(int number) {
      reads = admission(readBytes.budgetOf(number));
      writes = admission(writeBytes.budgetOf(number));
      watches = admission(watchBytes.budgetOf(number));
      largeReads = admission(largeReadBytes.budgetOf(number));
      largeWrites = admission(largeWriteBytes.budgetOf(number));
    }

    Admission admissionOf(PendingCall call) {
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
  private final Quota readBytes;
  private final Quota writeBytes;
  private final Quota watchBytes;
  private final Quota largeReadBytes;
  private final Quota largeWriteBytes;

  /** By their numbers. Callers' threads read it. */
  private final List<Shard> shards = new CopyOnWriteArrayList<>();

  /** A scan waits for every shard, and so must hold up no call that needs only one. */
  private final Admission scans;

  FlowControl(Router router, Callers callers) {
    this.router = router;
    this.callers = callers;
    context = router.context;
    long bytes = context.settings.bytesUnderWay();
    readBytes = new Quota(context.shards, bytes);
    writeBytes = new Quota(context.shards, bytes);
    watchBytes = new Quota(context.shards, bytes);
    largeReadBytes = new Quota(context.shards, bytes);
    largeWriteBytes = new Quota(context.shards, bytes);
    scans = admission(new ByteBudget(bytes));
  }

  private Admission admission(ByteBudget bytes) {
    return new Admission(context, router::start, callers, bytes);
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

  ShardOutage outageOf(Key key) {
    return shardOf(key).outage;
  }

  private Shard shardOf(Key key) {
    int number = context.shards.of(key);
    while (shards.size() <= number) {
      shards.add(new Shard(shards.size()));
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
        offer(call, shard.admissionOf(call));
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
    if (write.outage != null && context.now() >= Admission.lastStartNanos(write)) {
      // Left to its timer, it would keep those behind it waiting until they were too late as well.
      router.expire(write, Waits.timedOut(write));
      return;
    }
    leaveOutage(write);
    WriteCall before = router.order.heldBefore(write);
    ShardOutage outage = before != null && before.outage != null ? before.outage : outageFor(write);
    if (outage != null) {
      outage.hold(write);
      router.setTimer(write);
      return;
    }
    router.order.reconsiderLater(write);
    context.timers.cancel(write);
    offer(
        write,
        before != null
            ? Objects.requireNonNull(before.admission)
            : shardOf(write.key).admissionOf(write));
  }

  private @Nullable ShardOutage outageFor(WriteCall write) {
    for (int i = 0; i < write.keys.size(); i++) {
      Key key = write.keys.get(i);
      ShardOutage outage = outageOf(key);
      if (outage.isDown() && !(router.host.keys.get(key) == null && outage.admitsTrial(write))) {
        return outage;
      }
    }
    return null;
  }

  private void offer(PendingCall call, Admission admission) {
    call.admission = admission;
    if (!admission.offer(call)) {
      router.setTimer(call);
    }
  }

  /** Hears that a write's outcome is in the store. */
  void committed(WriteCall write) {
    for (int i = 0; i < write.keys.size(); i++) {
      outageOf(write.keys.get(i)).answered(write.sentNanos());
    }
  }

  /** Hears that a call has ended, wherever it was. */
  void ended(PendingCall call) {
    if (call.admission != null) {
      call.admission.ended(call);
    } else if (call instanceof WriteCall write) {
      leaveOutage(write);
    }
  }

  private static void leaveOutage(WriteCall write) {
    if (write.outage != null) {
      write.outage.letGo(write);
    }
  }
}
