package dev.leasehold.internal.protocol;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * What the coordinator knows of a cluster's PostgreSQL: the one server that may answer, and calls
 * which between them have seen every call whose answer was passed on. So a copy of the database
 * that has these calls lacks nothing that anybody was told.
 *
 * @param id is drawn anew each time that the anchor moves to another server
 * @param lineage names the data, and changes when an operator accepts a restore
 * @param server differs between copies of the data, and after a restart
 * @param databaseMillis the database's own time, about a second before its last recorded call
 * @param calls at most one of each lane, in the order in which they were recorded
 */
public record Anchor(
    long id, String lineage, String server, long databaseMillis, List<Call> calls) {
  /** That of a coordinator which has not been told of a database. */
  public static final Anchor NONE = new Anchor(0, "", "", 0, List.of());

  /**
   * For this long after it sent a call that was then recorded, a process reads old rows unrecorded.
   */
  public static final long UNRECORDED_READS_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /**
   * No call is recorded for this long after a move, so those reads of the former server are over.
   */
  public static final long WAIT_AFTER_MOVE_NANOS = 300 * Timing.MILLISECOND_NANOS;

  /**
   * A call that the database has committed, and has noted in a table.
   *
   * @param lane stands for one connection's calls to one server
   * @param number rises with each call of the lane
   */
  public record Call(long lane, long number) {
    private boolean covers(Call other) {
      return lane == other.lane && number >= other.number;
    }

    private static void put(Buffer out, Call call) {
      Wire.putNumber(out.writeLong(call.lane), call.number);
    }

    private static Call get(Buffer in) {
      return new Call(in.readLong(), Wire.getNumber(in));
    }
  }

  /**
   * A call that is to be recorded.
   *
   * @param anchorId that of the anchor which named the call's server
   * @param found calls that this one found in the database. Whatever has this one has those too.
   * @param databaseMillis the database's time at this call or a recent one
   */
  public record Report(long anchorId, Call call, List<Call> found, long databaseMillis) {
    public static void put(Buffer out, Report report) {
      Call.put(out.writeLong(report.anchorId), report.call);
      Wire.putList(out, report.found, Call::put);
      Wire.putNumber(out, report.databaseMillis);
    }

    public static Report get(Buffer in) {
      return new Report(
          in.readLong(), Call.get(in), Wire.getList(in, Call::get), Wire.getNumber(in));
    }
  }

  public boolean isNone() {
    return server.isEmpty();
  }

  /** Whether a call was made on this anchor's server. If not, its answer must be dropped. */
  public boolean accepts(Report report) {
    return !isNone() && id == report.anchorId;
  }

  /** Returns this anchor with the call in place of those that it found, if it accepts the call. */
  public Anchor with(Report report) {
    if (!accepts(report) || calls.stream().anyMatch(each -> each.covers(report.call))) {
      return this;
    }
    List<Call> kept = new ArrayList<>(calls);
    kept.removeIf(report.call::covers);
    report.found.forEach(found -> kept.removeIf(found::covers));
    kept.add(report.call);
    return new Anchor(id, lineage, server, report.databaseMillis, List.copyOf(kept));
  }

  /** Whether the next anchor is of data that may lack what members saw under this one. */
  public boolean isRestoredBy(Anchor next) {
    return !isNone() && !lineage.equals(next.lineage);
  }

  public static void put(Buffer out, Anchor anchor) {
    Wire.putString(out.writeLong(anchor.id), anchor.lineage);
    Wire.putString(out, anchor.server);
    Wire.putNumber(out, anchor.databaseMillis);
    Wire.putList(out, anchor.calls, Call::put);
  }

  public static Anchor get(Buffer in) {
    return new Anchor(
        in.readLong(),
        Wire.getString(in),
        Wire.getString(in),
        Wire.getNumber(in),
        Wire.getList(in, Call::get));
  }
}
