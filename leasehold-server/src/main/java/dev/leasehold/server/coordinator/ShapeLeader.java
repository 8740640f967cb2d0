package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import dev.leasehold.server.reshape.Reshaper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lease leader's part in changes of shape: it takes them on, and keeps 0.3.0 out of them. */
final class ShapeLeader {
  private static final Logger LOG = LoggerFactory.getLogger(ShapeLeader.class);
  private static final long WARNING_GAP_NANOS = 10 * Timing.SECOND_NANOS;

  final Rpc rpc;
  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final Shape shape;
  private final LeaseTable leases;
  private final List<Reshaper> reshapers = new ArrayList<>();

  /** The level of each member that has renewed in this term. */
  private final Map<Long, Level> levels = new HashMap<>();

  private long nextWarningNanos;

  ShapeLeader(Env env, ReplicatedLog<Runnable> log, Shape shape, LeaseTable leases) {
    this.env = env;
    this.log = log;
    this.shape = shape;
    this.leases = leases;
    this.rpc = new Rpc(env);
    for (Tier tier : Tier.values()) {
      reshapers.add(
          new Reshaper(
              env,
              rpc,
              tier,
              shape.listed,
              () -> shape.plan(tier),
              (plan, then) -> log.append(Shape.entry(tier, plan), then)));
    }
  }

  void renewing(long member, Address from) {
    if (levels.put(member, env.level(from)) == null
        && levels.size() > 2 * leases.holders().size()) {
      levels.keySet().removeIf(id -> leases.find(id) == null);
    }
  }

  /** Whether a process may join. One of release 0.3.0 could follow no redirect. */
  boolean admits(Address from, Address member) {
    if (env.level(from).has(Level.V0_4)
        || !(shape.hasChanged() || reshapers.stream().anyMatch(Reshaper::isLogging))) {
      return true;
    }
    if (env.clock().nanos() >= nextWarningNanos) {
      nextWarningNanos = env.clock().nanos() + WARNING_GAP_NANOS;
      LOG.warn(
          "The member at {} cannot join: the cluster's shape has changed, which needs release 0.4 or later",
          member);
    }
    return false;
  }

  void serve(Caller caller, Reshape request) {
    Reshaper reshaper = reshapers.get(request.tier().ordinal());
    List<Address> old = membersAt(level -> level == Level.V0_3);
    String problem =
        old.isEmpty() ? "" : "the members at " + old + " run release 0.3.0; upgrade them first";
    if (request.changes().isEmpty()) {
      log.confirm(() -> caller.reply(env, reshaper.progress(problem)));
    } else if (!old.isEmpty()) {
      caller.reply(env, reshaper.progress(problem));
    } else if (reshaper.isLogging()
        || !log.level().has(Level.V0_4)
        || (!shape.hasChanged() && !membersAt(Objects::isNull).isEmpty())) {
      caller.busy(env);
    } else {
      reshaper.change(request.changes(), progress -> caller.reply(env, progress));
    }
  }

  private List<Address> membersAt(Predicate<@Nullable Level> level) {
    return leases.holders().stream()
        .filter(holder -> level.test(levels.get(holder.member.id())))
        .map(holder -> holder.member.address())
        .toList();
  }

  void receive(Address from, Message message) {
    if (!rpc.receive(from, message)
        && message instanceof MapIs heard
        && log.level().has(Level.V0_4)) {
      reshapers.get(heard.tier().ordinal()).heard(heard.map());
    }
  }

  /** See {@link Actor#endTurn}. */
  long endTurn() {
    long now = env.clock().nanos();
    long next = Long.MAX_VALUE;
    for (Reshaper reshaper : reshapers) {
      next = Math.min(next, reshaper.run(now));
    }
    return Math.min(next, rpc.endTurn());
  }
}
