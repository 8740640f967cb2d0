package dev.leasehold.internal.call;

import dev.leasehold.Priority;
import dev.leasehold.internal.call.Lanes.Kind;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on the caller's thread, whether this member takes a call on. A refusal costs the engine
 * nothing, so no number of them can keep it from the calls that it has taken.
 *
 * <p>A write is refused if one of its keys is {@linkplain BusyKeys overloaded}. Any call is refused
 * if the {@link Lane} for its shard or owner, its kind of work and its priority has no room. A
 * thread that {@linkplain Floods makes calls in bulk} is refused a little sooner than the others.
 */
public final class Admission {
  /** A call's place in the counts, from the gate until its end. */
  public static final class Pass {
    /** That of the calls which the member makes by itself. */
    static final Pass OWN = unrefusable(Priority.NORMAL);

    final Priority priority;

    /** Whether the engine may refuse it in the gate's place. */
    final boolean isRefusable;

    // The rest is set at the gate, before the engine gets it.
    boolean floods;
    boolean isBusy;

    /** The lane that it is likely to join, if that is short of room. */
    @Nullable Lane lane;

    private @Nullable BusyKeys countedIn;
    private List<Key> written = List.of();

    private Pass(Priority priority, boolean refusable) {
      this.priority = priority;
      isRefusable = refusable;
    }

    /** Returns one for a call that waits for room, however long the line. */
    public static Pass unrefusable(Priority priority) {
      return new Pass(priority, false);
    }

    /** See {@link Lane#holdsCalls}. */
    public boolean onlyJoinsALine() {
      return lane != null && lane.holdsCalls();
    }

    /** Hears that the call will not be made after all. */
    public void cancel() {
      arrived();
      ended();
    }

    private Pass expected() {
      if (lane != null) {
        lane.expect(1);
      }
      return this;
    }

    void arrived() {
      if (lane != null) {
        lane.expect(-1);
      }
    }

    void ended() {
      if (countedIn != null) {
        countedIn.count(written, priority, -1);
      }
    }
  }

  private final FlowControl flow;
  private final BusyKeys busyKeys;
  private final Floods floods = new Floods();

  Admission(FlowControl flow, BusyKeys busyKeys) {
    this.flow = flow;
    this.busyKeys = busyKeys;
  }

  /** Returns null if the read is refused. */
  public @Nullable Pass admitRead(Key key, Priority priority, long thread, long nowNanos) {
    Pass pass = new Pass(priority, true);
    pass.floods = floods.count(thread, 1, nowNanos);
    pass.lane = shortLane(key, Kind.READS, Kind.COLD_READS, priority);
    return hasRoom(pass, key) ? pass.expected() : null;
  }

  /** Returns null if the write is refused. */
  public @Nullable Pass admitWrite(List<Key> keys, Priority priority, long thread, long nowNanos) {
    Pass pass = passForWrite(keys, priority, floods.count(thread, 1, nowNanos));
    if (pass == null) {
      return null;
    }
    busyKeys.count(keys, priority, 1);
    pass.countedIn = busyKeys;
    pass.written = keys;
    return pass.expected();
  }

  /** Whether writes are being refused, so that it pays to ask before one is encoded. */
  public boolean refusesWrites() {
    return flow.contest.mayBeOn();
  }

  /** Refuses a write and returns true, or else leaves it to {@link #admitWrite}. */
  public boolean refuses(List<Key> keys, Priority priority, long thread, long nowNanos) {
    if (passForWrite(keys, priority, floods.count(thread, 0, nowNanos)) != null) {
      return false;
    }
    floods.count(thread, 1, nowNanos);
    return true;
  }

  private @Nullable Pass passForWrite(List<Key> keys, Priority priority, boolean inBulk) {
    BusyKeys.Load load = busyKeys.judge(keys, priority);
    Key key = keys.get(0);
    if (load != BusyKeys.Load.OVERLOADED && !flow.isOutageFull(key)) {
      Pass pass = new Pass(priority, true);
      pass.floods = inBulk;
      pass.isBusy = load == BusyKeys.Load.BUSY;
      Lane ofShard =
          pass.isBusy
              ? flow.shortLane(key, Kind.BUSY_WRITES, priority)
              : shortLane(key, Kind.WRITES, Kind.COLD_WRITES, priority);
      Lane ofOwner = flow.shortOwnersLane(keys, pass);
      pass.lane =
          ofOwner == null || (ofShard != null && !ofShard.expects(pass)) ? ofShard : ofOwner;
      if (hasRoom(pass, key)) {
        return pass;
      }
    }
    flow.contest.refusedWrite();
    return null;
  }

  /** Calls on cold keys can be many and slow, as when a zone is lost. */
  private boolean hasRoom(Pass pass, Key key) {
    return !(pass.floods && busyKeys.isFullForFloods(pass.priority))
        && !(busyKeys.isFullForColdKeys(pass.priority) && !flow.hasKnownOwner(key))
        && (pass.lane == null || pass.lane.expects(pass));
  }

  private @Nullable Lane shortLane(Key key, Kind warm, Kind cold, Priority priority) {
    Lane ofWarm = flow.shortLane(key, warm, priority);
    Lane ofCold = flow.shortLane(key, cold, priority);
    return (ofWarm == null && ofCold == null) || flow.hasKnownOwner(key) ? ofWarm : ofCold;
  }
}
