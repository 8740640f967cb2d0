package dev.leasehold.sim.recovery;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.config.Zones;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.coordinator.RegistryMessages;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.process.Ticket;
import dev.leasehold.server.replication.SimulatedReplica;
import dev.leasehold.server.store.ShardRole;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A cluster's hosts and members, and the operator's own cluster file. */
final class Site {
  static final int PORT = 7400;
  static final int SHARDS = 2;

  /** A restart of every server, a rebuild and a takeover fit in this several times over. */
  private static final long RECOVERY_NANOS = 60 * World.SECOND;

  private static final Message.Reader READER =
      Envelopes.reader(
              LeaseRole.READER
                  .or(ShardRole.READER)
                  .or(RegistryMessages.READER)
                  .or(PeerMessage.READER)
                  .or(SimulatedReplica.READER))
          .or(SimulatedReplica.RAFT_READER);

  final World world;
  final Network network;
  final Machine operator;
  final Tally tally;
  final List<Clerk> clerks = new ArrayList<>();
  final Map<String, Long> counts = new TreeMap<>();
  ClusterFile file;

  private final Map<Address, Host> hosts = new HashMap<>();
  private int names;

  Site(World world) {
    this.world = world;
    this.network = new Network(world, READER);
    this.operator = newMachine("operator");
    int size = world.pick(List.of(3, 3, 3, 5, 6));
    this.file =
        new ClusterFile(
            "simulated",
            Generation.FIRST,
            addresses("c", 3),
            1,
            List.of(addresses("a", size), addresses("b", 3)),
            SHARDS,
            Duration.ofDays(1),
            Protection.PLAINTEXT,
            List.of(),
            Zones.NONE);
    this.tally = new Tally(world, file.layout().shardMap());
  }

  private static List<Address> addresses(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> new Address(prefix + i, PORT)).toList();
  }

  /** No rule may rest on the time of day, so clocks are up to an hour wrong. */
  Machine newMachine(String name) {
    Machine machine = new Machine(world, name, 1);
    machine.jumpWallClock(world.random().nextLong(-3_600_000, 3_600_000));
    return machine;
  }

  String newName(String prefix) {
    return prefix + ++names;
  }

  /** Returns the address of a node that only makes calls. */
  Address newCaller(Machine machine) {
    return new Address(newName(machine + "-"), 0);
  }

  static Ticket usedTicket() {
    Ticket ticket = Ticket.inMemory();
    ticket.use();
    return ticket;
  }

  Host at(Address address) {
    return hosts.computeIfAbsent(address, unused -> new Host(this, address, file));
  }

  List<Host> at(List<Address> addresses) {
    return addresses.stream().map(this::at).toList();
  }

  List<Host> all() {
    return at(file.servers());
  }

  List<Host> coordinators() {
    return at(file.coordinators());
  }

  List<Host> shard(int number) {
    return at(file.shards().get(number));
  }

  /** Returns the coordinators, and each shard's hosts. */
  List<List<Host>> groups() {
    return List.of(coordinators(), shard(0), shard(1));
  }

  /** Returns so many of the hosts, in a random order. */
  List<Host> some(List<Host> of, int count) {
    List<Host> left = new ArrayList<>(of);
    return IntStream.range(0, count)
        .mapToObj(i -> left.remove(world.random().nextInt(left.size())))
        .toList();
  }

  static List<Machine> machinesOf(List<Host> some) {
    return some.stream().map(host -> host.machine).toList();
  }

  /** Starts servers in a random order, with up to a second between them. */
  void start(List<Host> some) {
    for (Host host : some(some, some.size())) {
      host.start();
      run(World.MILLISECOND, World.SECOND);
    }
  }

  /** Pauses, cuts off or kills servers for a time. Each keeps its disk. */
  void strike(List<Host> victims, long nanos) {
    switch (world.random().nextInt(3)) {
      case 0 -> victims.forEach(host -> host.machine.pause(nanos));
      case 1 -> network.separate(machinesOf(victims), machinesOf(all()), nanos);
      default -> {
        victims.forEach(Host::kill);
        world.after(nanos, () -> victims.forEach(Host::start));
      }
    }
  }

  /** Puts a ticket beside each coordinator's cluster file: one that they share, or a copy each. */
  void giveTickets() {
    Ticket shared = Ticket.inMemory();
    boolean copies = world.chance(0.5);
    coordinators().forEach(host -> host.ticket = copies ? Ticket.inMemory() : shared);
  }

  void addClerk() {
    clerks.add(new Clerk(this, newMachine(newName("m"))));
  }

  void killClerks() {
    clerks.forEach(Clerk::kill);
    clerks.clear();
  }

  void run(long leastNanos, long mostNanos) {
    world.runFor(world.between(leastNanos, mostNanos));
  }

  /** Starts whatever is stopped, and fails unless every server gets ready and every key written. */
  void requireService() {
    requireServiceWithout(List.of());
  }

  /** The same, except that these servers are neither started nor waited for. */
  void requireServiceWithout(List<Host> excused) {
    List<Host> needed = all().stream().filter(host -> !excused.contains(host)).toList();
    needed.forEach(Host::start);
    while (clerks.size() < 2) {
      addClerk();
    }
    BooleanSupplier written = tally.everyKeyIsWrittenAgain();
    long endNanos = world.now() + RECOVERY_NANOS;
    while (!(written.getAsBoolean()
        && needed.stream().allMatch(Host::isReady)
        && clerks.stream().allMatch(Clerk::holdsLease))) {
      world.require(
          world.now() < endNanos,
          "recovery",
          () ->
              "every key is written: %s; not ready: %s; with no lease: %s"
                  .formatted(
                      written.getAsBoolean(),
                      needed.stream().filter(host -> !host.isReady()).toList(),
                      clerks.stream().filter(clerk -> !clerk.holdsLease()).toList()));
      world.runFor(100 * World.MILLISECOND);
    }
    world.trace(() -> "SERVING");
  }

  void count(String name) {
    counts.merge(name, 1L, Long::sum);
  }
}
