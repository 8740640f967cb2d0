package dev.leasehold.server.replication;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Asks single replicas for their status, and gives them an operator's orders. Calls block. */
public final class ReplicaClient implements AutoCloseable {
  private static final Duration ANSWER = Duration.ofSeconds(1);
  private static final Duration ORDER = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofMillis(20);

  private final CommandNode node;
  private final Map<Long, Waiting> waiting = new HashMap<>();
  private final AtomicLong lastId = new AtomicLong();

  public ReplicaClient(String clusterId, Security security) {
    this(
        CommandNode.bind(
            new NodeSettings("replica-client", Envelopes.reader(ReplicaStatus.READER))
                .clusterId(clusterId)
                .security(security)));
  }

  public ReplicaClient(CommandNode node) {
    this.node = node;
    node.start(new Answers());
  }

  /** Returns a replica's status, or nothing if it is down or silent for a second. */
  public Optional<ReplicaStatus> status(Address replica) {
    return statuses(List.of(replica)).stream().findFirst();
  }

  /** Returns the status of each replica that answers within a second. */
  public List<ReplicaStatus> statuses(List<Address> replicas) {
    return ask(replicas, ReplicaOrder.STATUS, ANSWER);
  }

  /** The same, with the older list of any group that one of {@code outgoing} is just leaving. */
  public List<ReplicaStatus> statuses(List<Address> replicas, List<Address> outgoing) {
    return ask(replicas, new ReplicaOrder(ReplicaOrder.Kind.STATUS, outgoing), ANSWER);
  }

  /** Returns the status of each of these replicas, with the term of its last entry. */
  public List<ReplicaStatus> lastEntries(List<Address> replicas) throws IOException {
    return order(replicas, new ReplicaOrder(ReplicaOrder.Kind.LAST_ENTRY, List.of()));
  }

  /** Returns the replica that leads in the highest term, if any says that it leads. */
  public Optional<Address> leader(List<Address> group) {
    return statuses(group).stream()
        .filter(status -> status.state() == ReplicaStatus.State.LEADER)
        .max(Comparator.comparingLong(ReplicaStatus::term))
        .map(ReplicaStatus::replica);
  }

  /** Waits until a group has a leader, and returns it. */
  public Address awaitLeader(List<Address> group, Duration limit) throws IOException {
    return await("No replica of " + group + " led", limit, () -> leader(group));
  }

  /** Waits until a replica has caught up with its group, and so may vote. */
  public ReplicaStatus awaitCaughtUp(Address replica, Duration limit) throws IOException {
    return await(
        replica + " did not catch up",
        limit,
        () -> status(replica).filter(status -> status.state() != ReplicaStatus.State.CATCHING_UP));
  }

  /** Has a group's leader fill the replicas that are new in this list, and then switch to it. */
  public void setReplicas(List<Address> replicas, Duration limit) throws IOException {
    ReplicaOrder order = new ReplicaOrder(ReplicaOrder.Kind.SET_REPLICAS, replicas);
    await(
        "The group did not become " + replicas,
        limit,
        () ->
            leaderOfEither(replicas)
                .flatMap(l -> ask(List.of(l), order, ANSWER).stream().findFirst()));
  }

  /** Returns the first term of a history that is later than a term's, and than these replicas'. */
  public long nextHistory(long term, List<ReplicaStatus> present) {
    long highest = present.stream().mapToLong(ReplicaStatus::term).reduce(term, Math::max);
    return Terms.beginHistory(node.env().clock().wallMillis(), highest);
  }

  /**
   * Has a majority of a group begin a new history from the newest of their logs. Acknowledged
   * writes that none of them holds are lost.
   *
   * @param term what {@link #nextHistory} gave
   * @param replicas the group from now on
   * @param present the replicas that are to take part
   */
  public void beginHistory(long term, List<Address> replicas, List<Address> present)
      throws IOException {
    order(present, new BeginHistory(term, replicas, present));
  }

  /** Sends them all the order before it waits for any. */
  private List<ReplicaStatus> order(List<Address> replicas, Message order) throws IOException {
    List<Address> silent = new ArrayList<>(replicas);
    List<ReplicaStatus> answers = ask(replicas, order, ORDER);
    answers.forEach(answer -> silent.remove(answer.replica()));
    if (!silent.isEmpty()) {
      throw new IOException(silent.get(0) + " did not answer the order. Run this command again");
    }
    return answers;
  }

  /** See {@link CommandNode#poll}. */
  public <T> Optional<T> poll(Duration limit, Duration gap, CommandNode.Attempt<T> attempt)
      throws IOException {
    return node.poll(limit, gap, attempt);
  }

  /** Returns the release that a replica runs, if it has just answered. */
  public Optional<String> releaseOf(Address replica) {
    return node.releaseOf(replica);
  }

  /** Returns why the latest connection that failed did so. */
  public Optional<String> lastProblem() {
    return node.lastProblem();
  }

  /** The replica that is being replaced may be alive, and lead. */
  private Optional<Address> leaderOfEither(List<Address> wanted) {
    return leader(wanted)
        .or(
            () ->
                leader(
                    statuses(wanted).stream()
                        .flatMap(status -> status.replicas().stream())
                        .distinct()
                        .toList()));
  }

  private <R> R await(String otherwise, Duration limit, CommandNode.Attempt<R> attempt)
      throws IOException {
    Optional<R> result = node.poll(limit, RETRY, attempt);
    if (result.isEmpty()) {
      String cause = node.lastProblem().map(problem -> ". " + problem).orElse("");
      throw new IOException(otherwise + " within " + limit.toSeconds() + " s" + cause);
    }
    return result.get();
  }

  private List<ReplicaStatus> ask(List<Address> replicas, Message order, Duration patience) {
    var answers = replicas.stream().map(replica -> send(replica, order)).toList();
    node.await(CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)), patience);
    answers.forEach(answer -> answer.complete(Optional.empty()));
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  private CompletableFuture<Optional<ReplicaStatus>> send(Address replica, Message order) {
    CompletableFuture<Optional<ReplicaStatus>> answer = new CompletableFuture<>();
    long id = lastId.incrementAndGet();
    node.env()
        .execute(
            () -> {
              waiting.values().removeIf(call -> call.answer.isDone());
              waiting.put(id, new Waiting(replica, answer));
              node.env().send(replica, new Request(id, order));
            });
    return answer;
  }

  @Override
  public void close() {
    node.close();
  }

  private record Waiting(Address replica, CompletableFuture<Optional<ReplicaStatus>> answer) {}

  private final class Answers implements Actor {
    @Override
    public void receive(Address from, Message message) {
      if (message instanceof Reply reply && reply.body() instanceof ReplicaStatus status) {
        Waiting call = waiting.remove(reply.call());
        if (call != null) {
          call.answer.complete(Optional.of(status));
        }
      }
    }

    @Override
    public void disconnected(Address peer) {
      waiting.values().stream()
          .filter(call -> call.replica.equals(peer))
          .forEach(call -> call.answer.complete(Optional.empty()));
    }

    @Override
    public long endTurn() {
      return Long.MAX_VALUE;
    }
  }
}
