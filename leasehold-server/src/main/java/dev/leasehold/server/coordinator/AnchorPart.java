package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.AnchorMessages.AnchorIs;
import dev.leasehold.internal.lease.AnchorMessages.AskAnchor;
import dev.leasehold.internal.lease.AnchorMessages.CallRecorded;
import dev.leasehold.internal.lease.AnchorMessages.MoveAnchor;
import dev.leasehold.internal.lease.AnchorMessages.RecordCall;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper.Coordinator;
import dev.leasehold.internal.protocol.AnchorKeeper.Stamp;
import dev.leasehold.internal.protocol.AnchorKeeper.View;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Anchor} in the lease group. No answer from PostgreSQL is passed on until its
 * call is in this log, and the log puts each call either before a move to another server or after
 * it. One that comes before makes the move fail, and one that comes after is refused.
 */
final class AnchorPart implements LeasePart {
  private static final String FILE = "anchor";
  private static final String FORMAT = "Leasehold anchor";

  /** Far more than a database has connections, each of which waits for one answer at a time. */
  private static final int MAX_WAITING = 40_000;

  private static final Logger LOG = LoggerFactory.getLogger(AnchorPart.class);

  private final Context context;
  private final Env env;
  private final ReplicatedLog<Runnable> log;

  private Anchor anchor = Anchor.NONE;
  private long recordedMillis;

  /** Each replica counts from when it learned of a move, so the wait outlasts an election. */
  private long recordsFromNanos = Long.MIN_VALUE;

  private @Nullable Term term;

  private record Waiting(Caller caller, RecordCall request) {}

  AnchorPart(Context context) {
    this.context = context;
    env = context.env();
    log = context.log();
    context.mandate().confirmedExternallyWhile(() -> !anchor.isNone());
  }

  @Override
  public boolean apply(byte[] bytes) {
    AnchorEntry entry = AnchorEntry.of(bytes);
    if (entry instanceof AnchorEntry.RecordCalls calls) {
      for (Anchor.Report report : calls.reports()) {
        if (anchor.accepts(report)) {
          anchor = anchor.with(report);
          recordedMillis = calls.wallMillis();
        }
      }
    } else if (entry instanceof AnchorEntry.Move move && move.expected().equals(anchor)) {
      moveTo(move.next());
    }
    return entry != null;
  }

  private void moveTo(Anchor next) {
    anchor = next;
    recordsFromNanos = env.clock().nanos() + Anchor.WAIT_AFTER_MOVE_NANOS;
  }

  @Override
  public Role.Snapshot snapshot() {
    if (anchor.isNone()) {
      return directory -> {};
    }
    Buffer out = new Buffer(256);
    Anchor.put(out, anchor);
    out.writeLong(recordedMillis);
    return directory -> {
      try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
        file.write(out);
        file.sync();
      }
    };
  }

  @Override
  public void restore(Path directory) throws IOException {
    anchor = Anchor.NONE;
    recordedMillis = 0;
    if (Files.exists(directory.resolve(FILE))) {
      try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
        Buffer in = file.require();
        // The snapshot may hold a move that was made a moment ago.
        moveTo(Anchor.get(in));
        recordedMillis = in.readLong();
      }
    }
  }

  @Override
  public void startedLeading(Rpc rpc) {
    term = new Term();
  }

  @Override
  public void stoppedLeading() {
    term = null;
  }

  @Override
  public boolean serve(Caller caller, Message body) {
    if (!(body instanceof RecordCall || body instanceof AskAnchor || body instanceof MoveAnchor)) {
      return false;
    }
    if (term == null || term.unanswered >= MAX_WAITING) {
      caller.busy(env);
    } else {
      term.serve(caller, body);
    }
    return true;
  }

  @Override
  public long endTurn() {
    return term == null ? Long.MAX_VALUE : term.endTurn();
  }

  @Override
  public List<Figure> figures() {
    return List.of(
        new Figure(
            "external_store_answered_seconds",
            "Unix time when the external store last answered, as it is asked to each second",
            Math.max(recordedMillis, context.storeMarkedMillis()) / 1000));
  }

  /** What the replica does while it leads. */
  private final class Term {
    private final long name = env.random().nextLong();
    private List<Waiting> toRecord = new ArrayList<>();
    private List<Caller> toTell = new ArrayList<>();
    private boolean confirming;
    private int unanswered;
    private long firstAnchorNanos = Long.MAX_VALUE;
    private Anchor beforeRestore = Anchor.NONE;
    private List<Long> membersBeforeRestore = List.of();

    void serve(Caller caller, Message body) {
      unanswered++;
      if (body instanceof RecordCall request) {
        toRecord.add(new Waiting(caller, request));
      } else if (body instanceof MoveAnchor move
          && move.coordinator().equals(coordinator())
          && move.expected().equals(anchor)
          && earlierLeasesAreOver()
          && (!anchor.isRestoredBy(move.next()) || endLeases())) {
        log.append(new AnchorEntry.Move(anchor, move.next()).toBytes(), () -> tell(caller));
      } else {
        toTell.add(caller);
      }
    }

    /**
     * Until a database is adopted, it vouches for the folders from before the rebuild, which may
     * have run again. A process asks for the first anchor only once that has ended.
     */
    private boolean earlierLeasesAreOver() {
      if (!anchor.isNone() || coordinator().generation() <= Generation.FIRST) {
        return true;
      }
      long now = env.clock().nanos();
      firstAnchorNanos = Math.min(firstAnchorNanos, now + MandateLeader.EARLIER_LEASES_NANOS);
      return now >= firstAnchorNanos;
    }

    /**
     * Stops renewing the members that may show what a restore has lost, and returns whether all of
     * their leases are over. One that joins later can load nothing while the anchor stays as it is.
     */
    private boolean endLeases() {
      if (!anchor.equals(beforeRestore)) {
        beforeRestore = anchor;
        membersBeforeRestore = context.revokeAll();
        LOG.info("The database has been restored. Ending {} leases", membersBeforeRestore.size());
      }
      return membersBeforeRestore.stream().noneMatch(context::isMember);
    }

    long endTurn() {
      if (!toTell.isEmpty() && !confirming) {
        List<Caller> callers = toTell;
        toTell = new ArrayList<>();
        confirming = true;
        log.confirm(
            () -> {
              confirming = false;
              callers.forEach(this::tell);
            });
      }
      if (toRecord.isEmpty() || log.wouldHold()) {
        return Long.MAX_VALUE;
      } else if (env.clock().nanos() < recordsFromNanos) {
        return recordsFromNanos;
      }
      List<Waiting> batch = toRecord;
      toRecord = new ArrayList<>();
      List<Anchor.Report> reports = batch.stream().map(each -> each.request.report()).toList();
      log.append(
          new AnchorEntry.RecordCalls(env.clock().wallMillis(), reports).toBytes(),
          () -> batch.forEach(this::recorded));
      return Long.MAX_VALUE;
    }

    private void recorded(Waiting call) {
      boolean accepted = anchor.accepts(call.request.report());
      Stamp before = call.request.before();
      if (accepted && before.term() == name) {
        // The database refuses every call that is made under a coordinator which it does not serve.
        context.mandate().confirmed(before.nanos());
      }
      reply(call.caller, new CallRecorded(accepted));
    }

    private void tell(Caller caller) {
      Stamp now = new Stamp(name, env.clock().nanos());
      long retentionMillis = context.layout().receiptRetention().toMillis();
      Coordinator self = coordinator();
      env.send(
          caller.address(),
          new CoordinatorIs(self.generation(), self.history(), log.replicas(), !anchor.isNone()));
      reply(caller, new AnchorIs(new View(anchor, self, now, retentionMillis)));
    }

    private void reply(Caller caller, Message answer) {
      unanswered--;
      caller.reply(env, answer);
    }

    private Coordinator coordinator() {
      return new Coordinator(context.mandate().generation(), log.history());
    }
  }
}
