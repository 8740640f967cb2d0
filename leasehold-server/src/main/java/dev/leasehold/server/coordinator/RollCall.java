package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Answer;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicaOrder;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One lease leader's questions to the other groups. It finds each one's leader for the {@link
 * Registrar}, and orders those to begin that the {@link Registry} has as unborn.
 */
final class RollCall {
  private static final long GAP_NANOS = Timing.SECOND_NANOS;
  private static final long UNREGISTERED_GAP_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** The questions count down from here, since the calls of an {@link Rpc} are not negative. */
  private static final long FIRST_CALL = -2;

  private final LeasePart.Context context;
  private final Env env;
  private final Registry registry;
  private final Consumer<ReplicaStatus> onLeader;

  /** The groups that were asked since the registry last changed, by their questions' number. */
  private final Map<Long, GroupId> asked = new HashMap<>();

  private final Map<GroupId, Long> calls = new HashMap<>();
  private long nextCall;
  private long askAllNanos = Long.MIN_VALUE;
  private long askNanos = Long.MIN_VALUE;

  RollCall(LeasePart.Context context, Registry registry, Consumer<ReplicaStatus> onLeader) {
    this.context = context;
    this.env = context.env();
    this.registry = registry;
    this.onLeader = onLeader;
    // An answer to a question of an earlier term must match none of this one's.
    this.nextCall = FIRST_CALL - (env.random().nextLong() >>> 2);
  }

  /** An answer that is older than the registry could take a change back, so it no longer counts. */
  void forgetQuestions() {
    asked.clear();
    calls.clear();
    askAllNanos = Long.MIN_VALUE;
    askNanos = Long.MIN_VALUE;
  }

  /** Takes a message, and returns whether it answers one of these questions. */
  boolean receive(Address from, Message message) {
    if (!(message instanceof Answer answer) || answer.call() > FIRST_CALL) {
      return false;
    }
    GroupId group = asked.get(answer.call());
    if (group != null && answer instanceof Reply reply) {
      if (reply.body() instanceof ServerFacts facts) {
        order(group, from, facts.start());
      } else if (reply.body() instanceof ReplicaStatus status
          && status.state() == ReplicaStatus.State.LEADER) {
        onLeader.accept(status);
      }
    }
    return true;
  }

  /**
   * The group must be unborn at some moment after the server started. A leader that was deposed
   * while it was paused would otherwise begin a group that has since served, and lost its disks.
   */
  private void order(GroupId group, Address replica, long start) {
    context
        .log()
        .confirm(
            () -> {
              Registration known = registry.of(group);
              if (known != null && known.isUnborn()) {
                List<Address> replicas =
                    known.replicas().isEmpty() ? listed(group, context.layout()) : known.replicas();
                env.send(replica, new BeginGroup(start, group, replicas).request());
              }
            });
  }

  /** Returns when to call it again. */
  long endTurn() {
    long now = env.clock().nanos();
    if (now < askNanos) {
      return askNanos;
    }
    boolean all = now >= askAllNanos;
    if (all) {
      askAllNanos = now + GAP_NANOS;
    }
    askNanos = askAllNanos;
    Layout layout = context.layout();
    for (GroupId group : groups()) {
      Registration known = registry.of(group);
      boolean unregistered = known == null || known.isUnborn();
      if (unregistered) {
        askNanos = Math.min(askNanos, now + UNREGISTERED_GAP_NANOS);
      }
      if (all || unregistered) {
        ask(group, known, listed(group, layout));
      }
    }
    return askNanos;
  }

  /** An added partition begins on the present coordinators, whichever its map was logged with. */
  private List<Address> listed(GroupId group, Layout layout) {
    List<Address> listed = group.replicasIn(layout);
    return listed.isEmpty() || listed.get(0).name().isEmpty()
        ? listed
        : context.log().replicas().stream().map(each -> each.named(group.toString())).toList();
  }

  /** Returns the groups of the logged maps, and the shards that are about to be added. */
  private Set<GroupId> groups() {
    Set<GroupId> groups = new LinkedHashSet<>();
    registry.all().forEach(each -> groups.add(each.group()));
    for (Tier tier : Tier.values()) {
      RangeMap map = context.plan(tier).map();
      for (int number = 0; number < map.groups().size(); number++) {
        if (map.removed(number)) {
          groups.remove(GroupId.of(tier, number));
        } else {
          groups.add(GroupId.of(tier, number));
        }
      }
    }
    return groups;
  }

  /** The question names the registered history, so a leader of one that must not serve halts. */
  private void ask(GroupId group, @Nullable Registration known, List<Address> listed) {
    long call = calls.computeIfAbsent(group, unused -> nextCall--);
    asked.put(call, group);
    Set<Address> replicas = new LinkedHashSet<>(listed);
    LogMark history = null;
    if (known != null) {
      replicas.addAll(known.possibleReplicas());
      history = known.isUnborn() ? null : known.mark();
    }
    for (Address replica : replicas) {
      env.send(replica, new Request(call, group, ReplicaOrder.STATUS, history));
      if (known != null && known.isUnborn()) {
        env.send(replica, new Request(call, group, new AskFacts()));
      }
    }
  }
}
