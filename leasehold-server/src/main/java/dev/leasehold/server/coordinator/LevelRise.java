package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How one leader decides that no process of the previous release runs, so that members may store
 * this release's formats. From then on the coordinator turns such processes away.
 *
 * <p>An upgraded cluster first serves members for a minute without hearing of one. Old members that
 * have only lost their leases, or are being restarted, are so not locked out. A new cluster decides
 * with its first member.
 */
final class LevelRise {
  static final int QUIET_SECONDS = 60;

  /** The replicas of a new group have greeted each other by then, unless one has failed. */
  private static final long GREETING_NANOS = 5 * Timing.SECOND_NANOS;

  private static final long REPORT_GAP_NANOS = 600 * Timing.SECOND_NANOS;
  private static final Logger LOG = LoggerFactory.getLogger(LevelRise.class);

  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final Supplier<Layout> layout;
  private final LeaseTable table;
  private final Runnable proposing;
  private final long startNanos;
  private long countNanos;
  private long reportNanos;

  /** Counted one by one, so that a pause of this process passes for no more than one. */
  private int quietSeconds;

  /** Whether an old process, or a member of an earlier coordinator, has been heard. */
  private boolean hasPast;

  private boolean isDecided;

  LevelRise(
      Env env,
      ReplicatedLog<Runnable> log,
      Supplier<Layout> layout,
      LeaseTable table,
      Runnable proposing) {
    this.env = env;
    this.log = log;
    this.layout = layout;
    this.table = table;
    this.proposing = proposing;
    startNanos = env.clock().nanos();
    countNanos = startNanos;
    reportNanos = startNanos;
  }

  private boolean isDecided() {
    return isDecided || table.level() == Level.CURRENT;
  }

  /** Notes the sender of any message. */
  void heard(Address from) {
    if (!isDecided() && isOlder(from)) {
      hasPast = true;
      quietSeconds = 0;
      waitFor(from);
    }
  }

  /**
   * Notes a request. A member of an earlier coordinator shows that the cluster is not new. It may
   * be amid an upgrade, unless that member {@linkplain #told tells} otherwise.
   */
  void heard(Message request) {
    hasPast |=
        request instanceof Renew || (request instanceof Join join && !join.clusterId().isEmpty());
  }

  private boolean isOlder(Address process) {
    return env.isConnected(process) && !env.level(process).has(Level.CURRENT);
  }

  private void waitFor(Address process) {
    long now = env.clock().nanos();
    if (now >= reportNanos) {
      reportNanos = now + REPORT_GAP_NANOS;
      LOG.info("The upgrade to {} waits for {}, which does not run it", Level.CURRENT, process);
    }
  }

  /** A member that has outlived a coordinator tells the rebuilt one what that had decided. */
  void told(Level level) {
    if (level == Level.CURRENT) {
      decide();
    }
  }

  void renewed() {
    long now = env.clock().nanos();
    if (!isDecided() && now >= countNanos) {
      countNanos = now + Timing.SECOND_NANOS;
      if (++quietSeconds > QUIET_SECONDS) {
        // The leader tells every server some news each second, so it has greeted all that run.
        Stream.concat(layout.get().directories().stream(), layout.get().shards().stream())
            .flatMap(List::stream)
            .filter(server -> !env.level(server).has(Level.CURRENT))
            .findAny()
            .ifPresentOrElse(this::waitFor, this::decide);
      }
    }
  }

  /** Whether a member may be admitted now. A new cluster's first must start at the level. */
  boolean admit(Address member) {
    if (table.isNew() && !hasPast) {
      decide();
      if (!isDecided() && env.clock().nanos() - startNanos < GREETING_NANOS) {
        return false;
      }
    }
    return !isDecided() || !isOlder(member);
  }

  private void decide() {
    if (!isDecided() && log.level().has(Level.CURRENT)) {
      isDecided = true;
      proposing.run();
    }
  }
}
