package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.internal.protocol.AnchorKeeper.Coordinator;
import dev.leasehold.internal.protocol.AnchorKeeper.Stamp;
import dev.leasehold.internal.protocol.AnchorKeeper.View;
import dev.leasehold.store.ClusterMemory;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose answers a process passes on: only those of the server that the cluster's {@link
 * Anchor} names, and each only once the coordinator has recorded its call and a standby has it.
 *
 * <p>A process is admitted to a server when it starts, and again whenever a call reaches any other,
 * as after a restart or a promotion. If that server has all the anchor's calls, the process moves
 * the anchor there.
 */
final class Admission implements AutoCloseable {
  /** The database takes a call under this whichever coordinator it serves. */
  static final Coordinator ANY_COORDINATOR = new Coordinator(-1, 0);

  /**
   * A server that is in use has a call recorded within this, and the move then fails. So a wrong
   * URL does not draw an idle cluster to a fresh copy. No answer depends on this wait.
   */
  private static final long QUIET_NANOS = Upkeep.PERIOD_NANOS * 3 / 2;

  private static final long POLL_MILLIS = 100;

  final IdsAhead idsAhead;

  private final Database database;
  private final ClusterMemory memory;
  private final AnchorKeeper keeper;
  private final String clusterId;
  private final StandbyCheck standby;
  private final AtomicReference<@Nullable Pass> admitted = new AtomicReference<>();

  private volatile long databaseMillis;
  private volatile long retentionMillis;

  /** Where calls are to be made, under whom, and when that coordinator was last heard. */
  record Pass(Server server, Coordinator coordinator, long anchorId, Stamp stamp) {
    private static Pass of(Server server, View view) {
      return new Pass(server, view.coordinator(), view.anchor().id(), view.stamp());
    }

    private boolean isLike(@Nullable Pass other) {
      return other != null && anchorId == other.anchorId && server.equals(other.server);
    }
  }

  Admission(Database database, ClusterMemory memory, AnchorKeeper keeper, String clusterId) {
    this.database = database;
    this.memory = memory;
    this.keeper = keeper;
    this.clusterId = clusterId;
    standby = new StandbyCheck(database);
    idsAhead = new IdsAhead(memory, keeper);
  }

  /** Returns where the process is admitted, or throws why it is not. */
  Pass require(Session session) throws SQLException {
    Pass pass = admitted.get();
    return pass != null ? pass : admit(session, null);
  }

  /** Whether the process has since been admitted to another server, or another run of it. */
  boolean hasLeft(Server server) {
    Pass pass = admitted.get();
    return pass != null && !pass.server.name().equals(server.name());
  }

  /** Returns only if an answer may be passed on. */
  void confirm(Pass pass, Session.Answer<?> answer) throws SQLException {
    // The standby comes first. Once promoted, it would be refused for lacking a recorded call.
    standby.await(pass.server, answer.call());
    Future<Boolean> recorded =
        keeper.record(
            new Anchor.Report(pass.anchorId, answer.call(), answer.found(), databaseMillis),
            pass.stamp);
    try {
      if (!recorded.get(Link.PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        admitted.updateAndGet(present -> pass.isLike(present) ? null : present);
        throw new SQLException(
            "The cluster has moved to another server, or has another coordinator.",
            Session.MAY_PASS);
      }
    } catch (ExecutionException | TimeoutException e) {
      throw new SQLException("The coordinator has not recorded the call.", Session.MAY_PASS, e);
    } catch (InterruptedException e) {
      throw stopping(e);
    } finally {
      recorded.cancel(false);
    }
  }

  /** Reads the anchor, and returns its calls if it still names the server that is admitted. */
  List<Anchor.Call> refresh() {
    Pass pass = admitted.get();
    View view = view();
    if (pass != null
        && pass.anchorId == view.anchor().id()
        && pass.coordinator.equals(view.coordinator())) {
      admitted.compareAndSet(pass, Pass.of(pass.server, view));
      return view.anchor().calls();
    }
    admitted.compareAndSet(pass, null);
    return List.of();
  }

  private View view() {
    View view = keeper.view();
    retentionMillis = view.retentionMillis();
    return view;
  }

  /** Returns for how long receipts are kept, as the coordinator last said. */
  Duration retention() {
    return Duration.ofMillis(retentionMillis);
  }

  /** Takes the admitted server's time, for the anchor. */
  void sawTime(long millis) {
    databaseMillis = millis;
    idsAhead.sawTime(millis);
  }

  /**
   * Admits the session's server in place of another, or throws the reason why it must not be used.
   * Sessions do this side by side, so a server that hangs holds up no other. The anchor decides.
   */
  Pass admit(Session session, @Nullable Pass former) throws SQLException {
    Pass meanwhile = admitted.get();
    if (meanwhile != null && !meanwhile.isLike(former)) {
      return meanwhile;
    }
    boolean isStart = database.lineage() == null;
    install(session, isStart);
    Server server = Server.of(session);
    // The setting may have changed since it was checked, and calls carry the present one.
    standby.requireProof(session);
    View view;
    try {
      view = anchorAt(session, server);
    } catch (InterruptedException e) {
      throw stopping(e);
    }
    // A running process goes on looking for the calls that it knows, however old they are by now.
    if (isStart) {
      long[] lanes = view.anchor().calls().stream().mapToLong(Anchor.Call::lane).toArray();
      confirm(
          Pass.of(server, view),
          session.callIn(
              server,
              view.coordinator(),
              Boolean.class,
              "forget_calls_3",
              System.currentTimeMillis(),
              lanes));
    }
    database.serve(UUID.fromString(view.anchor().lineage()));
    Pass pass = Pass.of(server, view);
    admitted.set(pass);
    return pass;
  }

  /** A migration shuts out older processes, so first comes whatever can be checked without it. */
  private void install(Session session, boolean isStart) throws SQLException {
    View view = view();
    boolean hadDatabase =
        !isStart
            || !view.anchor().isNone()
            || view.coordinator().generation() > 1
            || memory.mark().length > 0;
    if (Schema.exists(session)) {
      Schema.requireCluster(session, clusterId);
    } else if (hadDatabase || (memory.hasOwnedKeys() && !Schema.exists(session))) {
      // It was looked at again, since another process may have made it and taken keys meanwhile.
      throw new SQLException(
          "This database is empty, but the cluster has data. Check the URL, and that the server has"
              + " its disk. If the data is lost for good, restore a backup or create a new cluster.");
    }
    standby.requireProof(session);
    Schema.install(session);
  }

  /** Returns an anchor that names the server, which it moves there if need be. */
  private View anchorAt(Session session, Server server) throws SQLException, InterruptedException {
    for (int timesInUse = 0; ; ) {
      View view = view();
      LastMark mark = view.anchor().isNone() ? LastMark.in(memory) : null;
      Anchor last = mark == null ? view.anchor() : mark.toAnchor();
      Candidate candidate = Candidate.open(session, server, clusterId, last);
      candidate.requireSuccessorOf(last, timesInUse);
      finishRestore(session, server, last.isRestoredBy(candidate.anchor()));
      Coordinator coordinator = view.coordinator();
      session.callIn(
          server,
          ANY_COORDINATOR,
          Boolean.class,
          "take_coordinator",
          coordinator.generation(),
          coordinator.history(),
          !last.isNone());
      if (candidate.isNamedBy(view.anchor())) {
        sawTime(candidate.anchor().databaseMillis());
        idsAhead.admit(view.anchor().lineage(), candidate.horizonMillis());
        return view;
      }
      standby.await(server, candidate.call());
      if (!last.isNone() && !candidate.isNamedBy(last)) {
        TimeUnit.NANOSECONDS.sleep(QUIET_NANOS);
      }
      // An earlier mark becomes the first anchor as it is, and the next round goes on from that.
      Anchor next = mark == null || last.isNone() ? candidate.anchor() : last;
      boolean wasQuiet = (mark == null || mark.endWith(next, memory)) && move(view, next);
      timesInUse += wasQuiet ? 0 : 1;
    }
  }

  /** Returns once no key of a restored database can get the version of a lost write. */
  private static void finishRestore(Session session, Server server, boolean isRestored)
      throws SQLException {
    boolean isDone;
    do {
      isDone =
          session
              .callIn(server, ANY_COORDINATOR, Boolean.class, "finish_restore", isRestored)
              .value();
    } while (!isDone);
  }

  /** Returns false if the anchor has stayed where it was, because a call was recorded there. */
  private boolean move(View from, Anchor next) throws InterruptedException {
    Anchor present = keeper.move(from, next);
    while (present.equals(from.anchor()) && view().coordinator().equals(from.coordinator())) {
      Thread.sleep(POLL_MILLIS);
      present = keeper.move(from, next);
    }
    return present.id() != from.anchor().id();
  }

  static SQLException stopping(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new SQLException("The process is stopping.", "57014", cause);
  }

  @Override
  public void close() {
    standby.close();
  }
}
