package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.ClusterLevelIs;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides that no process of the previous release runs, so that members may store this release's
 * formats. From then on the coordinator turns such processes away.
 *
 * <p>An upgraded cluster first serves members for a minute without hearing of one. Old members that
 * have only lost their leases, or are being restarted, are so not locked out. A new cluster decides
 * with its first member.
 */
final class LevelPart implements LeasePart {
  static final int QUIET_SECONDS = 60;

  /** The replicas of a new group have greeted each other by then, unless one has failed. */
  private static final long GREETING_NANOS = 5 * Timing.SECOND_NANOS;

  private static final long REPORT_GAP_NANOS = 600 * Timing.SECOND_NANOS;
  private static final Logger LOG = LoggerFactory.getLogger(LevelPart.class);

  private final Context context;
  private final Env env;
  private final BooleanSupplier isNew;
  private final LoggedFlag reached = new LoggedFlag('L', "level-0.13", "Leasehold level 0.13");
  private @Nullable Term term;

  /** What one leader has seen. */
  private final class Term {
    final long startNanos = env.clock().nanos();
    long countNanos = startNanos;
    long reportNanos = startNanos;

    /** Counted one by one, so that a pause of this process passes for no more than one. */
    int quietSeconds;

    boolean hasMetOlder;
    boolean isVouchedFor;
    boolean hasProposed;
  }

  /** {@code isNew} says whether this coordinator has never admitted a member. */
  LevelPart(Context context, BooleanSupplier isNew) {
    this.context = context;
    this.env = context.env();
    this.isNew = isNew;
  }

  @Override
  public void startedLeading(Rpc rpc) {
    term = new Term();
  }

  @Override
  public void stoppedLeading() {
    term = null;
  }

  /** Notes the sender of any message. */
  void heard(Address from) {
    if (term != null && !reached.isSet() && isOlder(from)) {
      term.hasMetOlder = true;
      term.quietSeconds = 0;
      waitFor(term, from);
    }
  }

  private boolean isOlder(Address process) {
    return env.isConnected(process) && !env.level(process).has(Level.CURRENT);
  }

  private void waitFor(Term term, Address process) {
    long now = env.clock().nanos();
    if (now >= term.reportNanos) {
      term.reportNanos = now + REPORT_GAP_NANOS;
      LOG.info("The upgrade to {} waits for {}, which does not run it", Level.CURRENT, process);
    }
  }

  /** A member that outlives a coordinator tells the rebuilt one what that had decided. */
  @Override
  public boolean receive(Address from, Message message) {
    if (!(message instanceof ClusterLevelIs told)) {
      return false;
    }
    if (term != null && told.level().has(Level.CURRENT)) {
      term.isVouchedFor = true;
      propose(term);
    }
    return true;
  }

  @Override
  public boolean serve(Caller caller, Message body) {
    long now = env.clock().nanos();
    if (term != null && !reached.isSet() && body instanceof Renew && now >= term.countNanos) {
      term.countNanos = now + Timing.SECOND_NANOS;
      if (++term.quietSeconds > QUIET_SECONDS) {
        Optional<Address> behind = serverBehind();
        if (behind.isPresent()) {
          waitFor(term, behind.get());
        } else {
          propose(term);
        }
      }
    }
    return false;
  }

  /** The leader tells every server some news each second, and so is connected to those that run. */
  private Optional<Address> serverBehind() {
    Layout layout = context.layout();
    return Stream.concat(layout.directories().stream(), layout.shards().stream())
        .flatMap(List::stream)
        .filter(server -> !env.level(server).has(Level.CURRENT))
        .findAny();
  }

  @Override
  public boolean admits(Address member) {
    if (term == null) {
      return true;
    }
    if (reached.isSet() || term.hasProposed) {
      return !isOlder(member);
    }
    return !isDue(term)
        || context.log().level().has(Level.CURRENT)
        || env.clock().nanos() - term.startNanos >= GREETING_NANOS;
  }

  /** Runs before an admission is proposed, so that a first member starts at the level. */
  void beforeAdmission() {
    if (term != null && isDue(term)) {
      propose(term);
    }
  }

  private boolean isDue(Term term) {
    return term.isVouchedFor || (isNew.getAsBoolean() && !term.hasMetOlder);
  }

  private void propose(Term term) {
    if (!reached.isSet() && !term.hasProposed && context.log().level().has(Level.CURRENT)) {
      term.hasProposed = true;
      context.log().append(reached.entry(), this::report);
    }
  }

  private void report() {
    LOG.info("The cluster is at level {}, and now refuses earlier releases", Level.CURRENT);
  }

  @Override
  public void welcome(Address member) {
    remind(member);
  }

  @Override
  public void remind(Address member) {
    if (reached.isSet()) {
      env.send(member, new ClusterLevelIs(Level.CURRENT));
    }
  }

  @Override
  public boolean apply(byte[] entry) {
    boolean isOwn = reached.apply(entry);
    if (isOwn) {
      env.requireLevel(Level.CURRENT);
    }
    return isOwn;
  }

  @Override
  public Role.Snapshot snapshot() {
    return reached.snapshot();
  }

  @Override
  public void restore(Path directory) throws IOException {
    reached.restore(directory);
    if (reached.isSet()) {
      env.requireLevel(Level.CURRENT);
    }
  }

  @Override
  public List<Figure> figures() {
    return List.of(
        new Figure(
            "upgrade_pending",
            "1 while the cluster still admits the previous release, and keeps to its formats",
            reached.isSet() || isNew.getAsBoolean() ? 0 : 1));
  }
}
