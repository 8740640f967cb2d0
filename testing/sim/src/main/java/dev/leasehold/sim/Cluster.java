package dev.leasehold.sim;

import dev.leasehold.RequestId;
import dev.leasehold.internal.copy.CopyMessage;
import dev.leasehold.internal.due.DelegateMessage;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.peer.AlarmMessages;
import dev.leasehold.internal.peer.Bundle;
import dev.leasehold.internal.peer.CensusMessage;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.server.coordinator.RosterMessages;
import dev.leasehold.server.replication.ReplicaOrder;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.store.ShardRole;
import dev.leasehold.sim.check.Expiries;
import dev.leasehold.sim.check.History;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.TimerRules;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.log.Stalls;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Servers and members on one network, with the checks that watch them. */
final class Cluster implements AutoCloseable {
  static final Message.Reader READER =
      Envelopes.reader(
          CoordinatorMessages.READER
              .or(RosterMessages.READER)
              .or(ShardRole.READER)
              .or(Messages.declaredIn(ReplicaOrder.class))
              .or(Messages.declaredIn(ReplicaStatus.class))
              .or(PeerMessage.READER)
              .or(CensusMessage.READER)
              .or(DelegateMessage.READER)
              .or(Bundle.READER)
              .or(CopyMessage.READER)
              .or(AlarmMessages.READER));

  final World world;
  final Mix mix;

  /** The limit on calls of the members that start from now on, unless they are small. */
  int maxInFlight = 1000;

  /** The same for their memory. */
  long memoryBytes;

  final Network network;
  final Servers servers;
  final Expiries expiries;
  final History history;
  final Stalls stalls;
  final TimerRules timerRules = new TimerRules();

  /** One for each member's address: the latest process that was started there. */
  final List<Service> services = new ArrayList<>();

  /** How often each thing of note has happened, to show that runs reach it. */
  final Map<String, Long> counts = new TreeMap<>();

  /** A random run is too short for the usual number, so half of them ask for few. */
  final int readsBeforeCopies;

  /** The same for the keys that wait at the directory, of the members that start from now on. */
  int waitsAtDirectory = MemberSettings.WAITS_AT_DIRECTORY;

  private int requests;
  private int requestsBeforeHang;

  Cluster(World world, Mix mix) {
    this(world, mix, 0);
  }

  /** With gateways, members reach the store only through them. */
  Cluster(World world, Mix mix, int gateways) {
    this.world = world;
    this.mix = mix;
    memoryBytes = mix.memoryBytes();

    requests = mix.bulky() ? Trails.FIRST_BULKY_REQUEST : 0;
    readsBeforeCopies =
        !mix.calls().isEmpty() && world.chance(0.5)
            ? world.random().nextInt(1, 4)
            : MemberSettings.READS_BEFORE_COPIES;
    if (!mix.calls().isEmpty() && world.chance(0.7)) {
      waitsAtDirectory = world.random().nextInt(2);
    }
    network = new Network(world, READER);
    servers = new Servers(world, network, mix, gateways);
    stalls = new Stalls(world);
    expiries = new Expiries(world, servers.durable, this::memberMachines);
    history = new History(world, servers.durable, expiries);
    for (int i = 0; i < mix.members(); i++) {
      services.add(
          new Service(this, mix.newMachine(world, "m" + i), world.chance(mix.oldBuilds())));
    }
    boolean ready = world.runUntil(() -> services.stream().allMatch(Service::up), 5 * World.SECOND);
    world.require(ready, "recovery", () -> "the members did not join");
    // A member's start also waits for a gateway.
    if (gateways > 0) {
      world.runFor(World.SECOND);
    }
    // A stalled round can take 2 s, which is a fault, and the limit above is for a start with none.
    // No call waits for the leases' log, so its stalls excuse none.
    servers.groups.get(0).letRoundsStall(new Stalls(world));
    servers.groups.stream().skip(1).forEach(group -> group.letRoundsStall(stalls));
  }

  /** Starts a new process on the address of one that has ended, unless that has been done. */
  Service replace(Service ended, boolean oldBuild) {
    int index = services.indexOf(ended);
    if (index < 0) {
      return ended;
    }
    services.set(index, new Service(this, ended.machine(), oldBuild));
    return services.get(index);
  }

  /** Returns the processes that believe that they own a key, rightly or not, the latest last. */
  List<Service> serversOf(int key) {
    return servers.ownership.serversOf(Request.key(key)).stream()
        .flatMap(member -> services.stream().filter(each -> each.up() && each.member() == member))
        .toList();
  }

  @Nullable Service ownerOf(int key) {
    List<Service> believers = serversOf(key);
    return believers.isEmpty() ? null : believers.get(believers.size() - 1);
  }

  List<Machine> memberMachines() {
    return services.stream().map(Service::machine).toList();
  }

  /** Holds back all of the store's answers to members, for a time. */
  void slowStore(long byNanos, long nanos) {
    world.trace(
        () ->
            "FAULT the store is %d ms slower, for %d ms"
                .formatted(byNanos / World.MILLISECOND, nanos / World.MILLISECOND));
    List<Machine> members = memberMachines();
    network.delay(
        packet -> servers.storeMachines.contains(packet.from()) && members.contains(packet.to()),
        byNanos,
        nanos);
  }

  List<Machine> machines() {
    return Stream.of(memberMachines(), servers.coordinatorMachines, servers.storeMachines)
        .flatMap(List::stream)
        .toList();
  }

  int nextRequestNumber() {
    return ++requests;
  }

  void functionHangs() {
    requestsBeforeHang = requests;
  }

  /** Whether a function has begun to hang since this request was made. */
  boolean mayHaveHung(Request request) {
    return request.number() <= requestsBeforeHang;
  }

  /** Makes a request that does the same to each of its keys. */
  Request request(Request.Kind kind, Rules.Temper temper, Integer... keys) {
    Rules.Effect effect =
        !kind.writes()
            ? Rules.Effect.KEEP
            : kind == Request.Kind.DELETE || kind == Request.Kind.ERASE
                ? Rules.Effect.DELETE
                : Rules.Effect.EXTEND;
    return new Request(
        nextRequestNumber(),
        kind,
        List.of(keys),
        Collections.nCopies(keys.length, effect),
        temper,
        null,
        Collections.nCopies(keys.length, 0L));
  }

  /** Makes a call, and runs the world until it has ended. */
  Answer await(Service service, Request request, @Nullable RequestId id) {
    List<@Nullable Answer> answers = new ArrayList<>();
    service.call(request, id, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 60 * World.SECOND);
    Answer answer = answers.isEmpty() ? null : answers.get(0);
    if (answer == null) {
      throw world.fail("recovery", request + " got no answer from " + service);
    }
    return answer;
  }

  void count(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  @Override
  public void close() {
    count("answers in series", network.answersInSeries());
    servers.close();
  }
}
