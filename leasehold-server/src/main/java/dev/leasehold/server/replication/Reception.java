package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Question;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.ServerMessages.Halted;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.DelayMessages.AskSlowness;
import dev.leasehold.server.replication.DelayMessages.Slowness;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sorts what arrives at a replica's own port. It answers operators and other servers itself, keeps
 * callers away from a role that has not caught up, and holds them while leadership changes hands.
 */
final class Reception implements Actor {
  private static final Logger LOG = LoggerFactory.getLogger(Reception.class);

  /**
   * A caller that is told "no leader" asks again only after a pause, so calls wait for an election.
   * One that takes longer than this has failed, and the callers had better look elsewhere.
   */
  private static final long ELECTION_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private static final long COMPARE_NANOS = 500 * Timing.MILLISECOND_NANOS;
  private static final int MOST_HELD = 20_000;
  private static final long MOST_HELD_BYTES = 64 << 20;
  private static final long TELL_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** Completes, after {@link #leave}, once this replica does not lead and holds no call. */
  final CompletableFuture<Void> left = new CompletableFuture<>();

  private final RoleHost<?> host;
  private final Env env;
  private final GroupId group;
  private final GroupMemory memory;
  private final Consumer<BeginHistory> beginHistory;
  private final ArrayDeque<Runnable> held = new ArrayDeque<>();
  private long heldBytes;
  private boolean leaving;
  private @Nullable BeginGroup refusedOrder;
  private LogPosition told = LogPosition.NONE;

  private long tellNanos;
  private long compareNanos;

  Reception(RoleHost<?> host, GroupMemory memory, Consumer<BeginHistory> beginHistory) {
    this.host = host;
    this.env = host.env;
    this.group = GroupId.named(host.group());
    this.memory = memory;
    this.beginHistory = beginHistory;
  }

  /** Hands leadership over, if this replica has it. */
  void leave() {
    leaving = true;
    host.succession.leave();
  }

  @Override
  public void receive(Address from, Message message) {
    if (host.hasFailed() || Question.refuseStray(env, from, message, group)) {
      return;
    }
    if (message instanceof Request request && request.body() instanceof ReplicaOrder order) {
      if (request.seen() != null) {
        host.check(request.seen());
      }
      obey(order, () -> env.send(from, new Reply(request.call(), answerTo(order))));
    } else if (message instanceof Request request && request.body() instanceof BeginHistory order) {
      obey(from, request.call(), order);
    } else if (message instanceof Request request && request.body() instanceof BeginGroup order) {
      obey(order);
    } else if (message instanceof Request request && isForFacts(request.body())) {
      ServerFacts.in(request.body()).ifPresent(memory::heard);
      env.send(from, new Reply(request.call(), memory.facts()));
    } else if (message instanceof Request request && request.body() instanceof AskSlowness) {
      Slowness answer = new Slowness(host.succession.delays().sentences());
      env.send(from, new Reply(request.call(), answer));
    } else if (message instanceof Reply reply
        && reply.body() instanceof ReplicaStatus status
        && status.group().equals(host.group())) {
      host.succession.answered(reply.call(), status);
    } else if (message instanceof HaveSeen seen) {
      heard(from, seen);
    } else if (host.hasCaughtUp()) {
      boolean call = message instanceof Request || message instanceof Probe;
      if (call && holdsCalls() && held.size() < MOST_HELD) {
        hold(from, message);
      } else {
        pass(from, message);
      }
    } else if (message instanceof ServersAre news) {
      memory.heardNews(news);
    } else {
      if (message instanceof Request request && request.seen() != null) {
        remember(group, request.seen());
      }
      refuse(from, message, host.leader());
    }
  }

  private static boolean isForFacts(Message body) {
    return body instanceof ServerFacts || body instanceof AskFacts;
  }

  private void hold(Address from, Message call) {
    if (call instanceof Request request) {
      long bytes = host.role().bytesIn(request.body());
      if (bytes > 0 && heldBytes >= MOST_HELD_BYTES) {
        env.send(from, new Busy(request.call()));
        return;
      }
      heldBytes += bytes;
    }
    held.add(() -> pass(from, call));
  }

  private void heard(Address from, HaveSeen seen) {

    for (Sighting each : seen.marks()) {
      remember(each.group(), each.mark());
      if (each.group().equals(group)) {
        host.check(each.mark());
      }
    }
    if (host.serves()) {
      pass(from, seen);
    } else if (host.lossWatch.lossTerm() != 0 && !group.equals(GroupId.LEASES)) {
      env.send(from, new Halted(group, host.lossWatch.lossTerm()));
    }
  }

  private void remember(GroupId of, LogMark mark) {
    memory.heardWitness(of, new LogPosition(mark.term(), mark.index()));
  }

  private void pass(Address from, Message message) {
    if (message instanceof Request request && request.seen() != null) {
      host.check(request.seen());
    }
    if (host.serves()) {
      host.guard(() -> host.role().receive(from, message));
    } else {
      refuse(from, message, null);
    }
  }

  private void refuse(Address from, Message message, @Nullable Address leader) {
    if (message instanceof Question question) {
      env.send(from, new NotLeader(question.call(), leader));
    }
  }

  private void obey(BeginGroup order) {
    if (Set.copyOf(order.replicas()).equals(Set.copyOf(host.replicas()))) {
      memory.heardOrder(order);
    } else if (!order.equals(refusedOrder)) {
      refusedOrder = order;
      LOG.warn(
          "{} is ordered to begin as {}, but this server knows it as {}. Give every server the same cluster file",
          host.group(),
          order.replicas(),
          host.replicas());
    }
  }

  private void obey(Address from, long call, BeginHistory order) {

    memory.acceptLoss();
    beginHistory.accept(order);
    env.send(from, new Reply(call, host.status()));
  }

  private void obey(ReplicaOrder order, Runnable answer) {
    switch (order.kind()) {
      case STATUS, LAST_ENTRY -> answer.run();

      case SET_REPLICAS -> {
        if (!order.replicas().isEmpty()) {
          host.changeReplicas(order.replicas(), answer);
          // JRaft 1.4.1 can miss that a new replica has caught up, until that takes another entry.
          host.append(host.groupLevel.restated(), null);
        }
      }
    }
  }

  private ReplicaStatus answerTo(ReplicaOrder order) {
    if (order.kind() == ReplicaOrder.Kind.LAST_ENTRY) {
      return host.statusAtLastEntry();
    }
    return order.kind() == ReplicaOrder.Kind.STATUS && !order.replicas().isEmpty()
        ? host.statusForOutgoing(order.replicas())
        : host.status();
  }

  private boolean holdsCalls() {
    return host.succession.holdsCalls()
        || (host.leader() == null && env.clock().nanos() < electionEndNanos());
  }

  private long electionEndNanos() {
    return host.leaderChangedNanos() + ELECTION_NANOS;
  }

  @Override
  public void disconnected(Address peer) {
    if (host.hasCaughtUp()) {
      host.guard(() -> host.role().disconnected(peer));
    }
  }

  @Override
  public long endTurn() {
    boolean holding = holdsCalls();
    if (!holding) {
      while (!held.isEmpty()) {
        held.remove().run();
      }
      heldBytes = 0;
      if (leaving && (!env.self().equals(host.leader()) || host.replicas().size() == 1)) {
        left.complete(null);
      }
    }
    compareHistories();

    long nextNanos = Math.min(host.endTurn(), reportCommit());
    boolean waitsForElection = host.leader() == null && (leaving || !held.isEmpty()) && holding;
    return waitsForElection ? Math.min(nextNanos, electionEndNanos()) : nextNanos;
  }

  /**
   * A majority of a shard that was cut off, and that an operator has left out, would go on serving
   * beside the new one. The coordinators' marks tell it of the later history.
   */
  private void compareHistories() {
    long now = env.clock().nanos();
    if (now < compareNanos || !group.isShard()) {
      return;
    }
    compareNanos = now + COMPARE_NANOS;
    LogPosition marked = memory.committedBy(host.group());
    LogPosition own = host.committed();
    if (marked != null && marked.isAheadOf(own) && !marked.isOfSameHistoryAs(own)) {
      host.check(new LogMark(marked.term(), 0, marked.index()));
    }
  }

  /** Returns when there will be more to tell. */
  private long reportCommit() {
    LogPosition committed = host.committed();
    if (!committed.isAheadOf(told)) {
      return Long.MAX_VALUE;
    }
    long now = env.clock().nanos();
    if (now < tellNanos && committed.term() == told.term()) {
      return tellNanos;
    }
    told = committed;
    tellNanos = now + TELL_NANOS;
    memory.sawCommit(host.group(), committed);
    return Long.MAX_VALUE;
  }
}
