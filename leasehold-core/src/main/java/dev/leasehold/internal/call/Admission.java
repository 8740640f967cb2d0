package dev.leasehold.internal.call;

import dev.leasehold.internal.call.Lanes.Kind;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on the caller's thread, whether this member takes a call on. A refusal costs the engine
 * nothing, so no number of them can keep it from the calls that it has taken.
 *
 * <p>A write is refused if one of its keys is {@linkplain BusyKeys overloaded}. Any call is refused
 * if the {@link Lane} for its shard and its kind of work has no room.
 */
public final class Admission {
  /** A call's place in the counts, from the gate until its end. */
  public static final class Pass {
    /** For a call that is counted nowhere. */
    public static final Pass FREE = new Pass(null, List.of(), false, null);

    final boolean isBusy;

    /** The lane that it is likely to join, if that is short of room. */
    final @Nullable Lane lane;

    private final @Nullable BusyKeys busyKeys;
    private final List<Key> written;

    private Pass(
        @Nullable BusyKeys busyKeys, List<Key> written, boolean busy, @Nullable Lane lane) {
      this.busyKeys = busyKeys;
      this.written = written;
      this.lane = lane;
      isBusy = busy;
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

    void arrived() {
      if (lane != null) {
        lane.arrived();
      }
    }

    void ended() {
      if (busyKeys != null) {
        busyKeys.count(written, -1);
      }
    }
  }

  private final FlowControl flow;
  private final BusyKeys busyKeys;

  Admission(FlowControl flow, BusyKeys busyKeys) {
    this.flow = flow;
    this.busyKeys = busyKeys;
  }

  /** Returns null if the read is refused. */
  public @Nullable Pass admitRead(Key key) {
    if (leavesNoRoom(key)) {
      return null;
    }
    Lane lane = shortLane(key, Kind.READS, Kind.COLD_READS);
    if (lane == null) {
      return Pass.FREE;
    }
    return lane.expect() ? new Pass(null, List.of(), false, lane) : null;
  }

  /** Returns null if the write is refused. */
  public @Nullable Pass admitWrite(List<Key> keys) {
    BusyKeys.Load load = busyKeys.judge(keys);
    Key key = keys.get(0);
    if (load == BusyKeys.Load.OVERLOADED || flow.isOutageFull(key) || leavesNoRoom(key)) {
      return null;
    }
    boolean busy = load == BusyKeys.Load.BUSY;
    Lane lane =
        busy
            ? flow.shortLane(key, Kind.BUSY_WRITES)
            : shortLane(key, Kind.WRITES, Kind.COLD_WRITES);
    if (lane != null && !lane.expect()) {
      return null;
    }
    busyKeys.count(keys, 1);
    return new Pass(busyKeys, keys, busy, lane);
  }

  /** Calls on cold keys can be many and slow, as when a zone is lost. */
  private boolean leavesNoRoom(Key key) {
    return busyKeys.isFullForColdKeys() && !flow.hasKnownOwner(key);
  }

  private @Nullable Lane shortLane(Key key, Kind warm, Kind cold) {
    Lane ofWarm = flow.shortLane(key, warm);
    Lane ofCold = flow.shortLane(key, cold);
    return (ofWarm == null && ofCold == null) || flow.hasKnownOwner(key) ? ofWarm : ofCold;
  }
}
