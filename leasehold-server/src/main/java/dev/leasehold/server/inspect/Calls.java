package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.InspectMessages;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.net.ProblemMessages.AskProblems;
import dev.leasehold.internal.net.ProblemMessages.Problems;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Answer;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Leading;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.coordinator.RosterMessages;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.server.replication.DelayMessages;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.reshape.PlanMessages;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One command's calls to servers and members. Each ends soon, with an answer or with the reason.
 */
final class Calls implements AutoCloseable {
  /** Longer than an election takes. */
  static final Duration PATIENCE = Duration.ofSeconds(4);

  private final Node node;
  private final Rpc rpc;
  private final ClusterFile cluster;
  private final Map<Tier, Routes> routes = new EnumMap<>(Tier.class);
  private final Map<Group, ReplicaGroup> groups = new HashMap<>();
  private final Map<Long, Waiting> waiting = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();

  /** A call, and those who may yet answer it. */
  private record Waiting(Set<Address> reachable, CompletableFuture<Message> answer) {}

  /**
   * An answer that is on its way. {@code who} starts the sentence that says why it did not come.
   */
  record Pending(String who, CompletableFuture<Message> answer) {
    boolean isAnswered() {
      return answer.handle((message, failure) -> failure == null).join();
    }

    <T> T await(Class<T> type) throws IOException {
      try {
        return type.cast(answer.join());
      } catch (CompletionException e) {
        Throwable cause = Objects.requireNonNull(e.getCause());
        throw new IOException(
            who
                + (cause instanceof TimeoutException
                    ? " did not answer in time"
                    : " cannot be reached. " + cause.getMessage()),
            e);
      }
    }
  }

  Calls(ClusterFile cluster) {
    Message.Reader reader =
        Envelopes.reader(
            CoordinatorMessages.READER
                .or(RosterMessages.READER)
                .or(ShardMessages.READER)
                .or(InspectMessages.READER)
                .or(PlanMessages.READER)
                .or(FenceMessages.READER)
                .or(DelayMessages.READER)
                .or(ServerFacts.READER));
    node =
        Node.bind(
            new NodeSettings("inspect", reader)
                .clusterId(cluster.clusterId())
                .security(cluster.protection().load()));
    this.cluster = cluster;
    rpc = new Rpc(node.env());
    node.start(new Answers());
  }

  /** Calls a group's leader. */
  Pending leader(Group group, Message body) {
    return start(
        "The leader of group " + group.name() + " " + group.replicas(),
        group.replicas(),
        PATIENCE,
        (id, reply) ->
            groups
                .computeIfAbsent(group, unused -> rpc.group(group.id(), group.replicas()))
                .call(body, reply));
  }

  /** Calls the leader of the shard or partition that has a key, wherever the key has moved. */
  Pending keeper(Tier tier, Key key, Message body) {
    RangeMap listed = cluster.layout().map(tier);
    int group = listed.groupOf(key);
    // The cluster file may name a group that has been removed since, so the coordinator counts too.
    List<Address> callees =
        Stream.concat(
                listed.replicas(group).stream(),
                listed.isAmended() || tier == Tier.PARTITIONS
                    ? cluster.coordinators().stream()
                    : Stream.empty())
            .toList();
    return start(
        "The leader of group "
            + (tier == Tier.SHARDS ? "shard-" : "directory-")
            + group
            + " "
            + listed.replicas(group),
        callees,
        PATIENCE,
        (id, reply) ->
            routes
                .computeIfAbsent(tier, unused -> new Routes(rpc, cluster.layout(), tier))
                .call(key, body, reply));
  }

  /** Sends members one copy each of a question. The first answer counts. */
  Pending members(String who, List<Address> members, Message body, Duration patience) {
    return start(
        who,
        members,
        patience,
        (id, reply) -> members.forEach(member -> node.env().send(member, new Request(id, body))));
  }

  /** Asks one replica who leads its group. */
  Pending probe(Address replica) {
    return start(
        replica.toString(),
        List.of(replica),
        PATIENCE,
        (id, reply) -> node.env().send(replica, new Probe(id)));
  }

  /**
   * Asks a process what is wrong with it. One that is older, or has not just answered, has nothing.
   */
  Pending problemsOf(Address process) {
    return start(
        process.toString(),
        List.of(process),
        PATIENCE,
        (id, reply) -> node.env().send(process, new AskProblems(id)));
  }

  /** Returns the release that a process runs, if it has just answered. */
  Optional<String> releaseOf(Address process) {
    return node.releaseOf(process);
  }

  /** Sends a message that has no answer. */
  void tell(List<Address> servers, Message message) {
    node.env().execute(() -> servers.forEach(server -> node.env().send(server, message)));
  }

  private Pending start(
      String who,
      List<Address> callees,
      Duration patience,
      BiConsumer<Long, Consumer<Message>> send) {
    long id = lastId.incrementAndGet();
    CompletableFuture<Message> answer = new CompletableFuture<>();
    waiting.put(id, new Waiting(new HashSet<>(callees), answer));
    node.env().execute(() -> send.accept(id, answer::complete));
    return new Pending(
        who,
        answer
            .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((message, failure) -> waiting.remove(id)));
  }

  @Override
  public void close() {
    node.abort();
  }

  private final class Answers implements Actor {
    @Override
    public void receive(Address from, Message message) {
      rpc.receive(from, message);
      if (message instanceof Reply reply) {
        complete(reply.call(), reply.body());
      } else if (message instanceof Problems problems) {
        complete(problems.call(), problems);
      } else if (message instanceof NotLeader || message instanceof Leading) {
        complete(((Answer) message).call(), message);
      }
    }

    private void complete(long id, Message answer) {
      Waiting call = waiting.get(id);
      if (call != null) {
        call.answer.complete(answer);
      }
    }

    @Override
    public void disconnected(Address peer) {
      rpc.disconnected(peer);
      for (Waiting call : waiting.values()) {
        if (call.reachable.remove(peer) && call.reachable.isEmpty()) {
          call.answer.completeExceptionally(
              new IOException(node.lastProblem().orElse("The connection closed")));
        }
      }
    }

    @Override
    public long endTurn() {
      return rpc.endTurn();
    }
  }
}
