package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.DirectoryMessages.Recall;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** A calm cluster in which member A owns key 0. Every check of the simulation watches it. */
abstract class Stage {
  static final int KEYS = 3;

  final World world = new World(1, null);
  final Cluster cluster = new Cluster(world, Mix.plain(3, KEYS, MovePolicy.NEVER_MOVE, isRoomy()));
  final Service a = cluster.services.get(0);
  final Service b = cluster.services.get(1);
  final Service c = cluster.services.get(2);

  /** The request that gave key 0 its first value. */
  final int first = write(a);

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(KEYS);
    cluster.close();
  }

  /** Whether members have room for large values. It is asked before a subclass is constructed. */
  boolean isRoomy() {
    return false;
  }

  Request purchase() {
    return cluster.request(Request.Kind.COMMAND, Rules.Temper.WILLING, 0);
  }

  RequestId order(String name) {
    return RequestId.of(name, Instant.ofEpochMilli(Machine.START_MILLIS));
  }

  /** Extends key 0, with new requests while they are not applied, and returns the one that was. */
  final int write(Service through) {
    long limitNanos = world.now() + 10 * SECOND;
    Request request;
    Answer answer;
    do {
      request = purchase();
      answer = cluster.await(through, request, null);
      if (answer.retryId() != null) {
        answer = retry(through, request, answer.retryId());
      }
    } while (!answer.settled() && world.now() < limitNanos);
    assertThat(answer.outcome()).isEqualTo(Answer.Outcome.APPLIED);
    return request.number();
  }

  /** Repeats a request until it is settled, five times at most. */
  Answer retry(Service through, Request request, RequestId id) {
    Answer answer = cluster.await(through, request, id);
    for (int left = 4; left > 0 && !answer.settled(); left--) {
      answer = cluster.await(through, request, id);
    }
    return answer;
  }

  int[] read(Service through) {
    Answer answer =
        cluster.await(through, cluster.request(Request.Kind.GET, Rules.Temper.WILLING, 0), null);
    assertThat(answer.outcome()).isEqualTo(Answer.Outcome.APPLIED);
    return Rules.seenIn(answer.text()).get(0);
  }

  /** Starts a call, and returns the list that its answer will be added to. */
  List<Answer> start(Service through, Request request, RequestId id) {
    List<Answer> answers = new ArrayList<>();
    through.call(request, id, answers::add);
    return answers;
  }

  int[] stored() {
    return cluster.servers.durable.trail(0);
  }

  void awaitStored(Request request) {
    assertThat(world.runUntil(() -> Trails.head(stored()) == request.number(), SECOND)).isTrue();
  }

  <T> CompletableFuture<T> finished(CompletableFuture<T> future) {
    assertThat(world.runUntil(future::isDone, 4 * SECOND)).isTrue();
    return future;
  }

  long recall(Service owner, int key) {
    return recall(owner, Request.key(key));
  }

  /** Asks an owner for a key back, as the directory does, and returns the epoch that is to end. */
  long recall(Service owner, Key key) {
    long epoch = cluster.servers.ownership.epochOf(key);
    tell(owner, new Recall(key, owner.member(), epoch));
    return epoch;
  }

  /** Sends a member a message from a machine of the test's own. */
  void tell(Service member, Message message) {
    Node sender =
        new Node(
            world, cluster.network, new Machine(world, "recaller", 1), new Address("recaller", 0));
    sender.start(new Rpc(sender));
    sender.execute(() -> sender.send(new Address(member.machine().name(), 7000), message));
  }

  /** Keeps A from hearing how its commits have ended. */
  void holdBackVerdicts(long nanos) {
    cluster.network.delay(
        p -> p.to().equals(a.machine()) && p.body() instanceof Verdict, nanos, nanos);
  }

  void cutOff(Service service, List<Machine> from, long nanos) {
    cluster.network.separate(List.of(service.machine()), from, nanos);
  }

  /** Delays the messages of one kind that a member sends in the next {@code nanos}. */
  void delay(Service from, Class<?> kind, long byNanos, long nanos) {
    cluster.network.delay(
        p -> p.from().equals(from.machine()) && kind.isInstance(p.body()), byNanos, nanos);
  }
}
