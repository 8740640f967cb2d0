package dev.leasehold.sim.coordinator;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.DirectoryMemory;
import dev.leasehold.server.coordinator.DirectoryRole;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.coordinator.RosterMessages;
import dev.leasehold.sim.log.Group;
import dev.leasehold.sim.log.Replica;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A simulated coordinator with one partition, and members that have no engine, so that a test says
 * each thing that they ask. Any expiry of a lease that still holds fails the test.
 */
final class Fleet {
  /**
   * One quorum round in a hundred takes up to a hundred times this, which must not pass for a
   * fault.
   */
  private static final long ROUND_NANOS = MILLISECOND / 10;

  final World world = new World(1, null);
  final Network network =
      new Network(world, Envelopes.reader(CoordinatorMessages.READER.or(RosterMessages.READER)));
  final List<Machine> leaseMachines = machines("lease");
  final List<Machine> directoryMachines = machines("directory");
  final Layout layout =
      new Layout(
          "one",
          addresses(leaseMachines),
          List.of(addresses(directoryMachines)),
          List.of(),
          Duration.ofDays(1));
  final Set<Audit.Event> events = new LinkedHashSet<>();
  final List<Service> services = new ArrayList<>();
  final Map<Long, Long> expiredNanos = new HashMap<>();
  Group<Runnable> leases;
  Group<Runnable> directory;
  private final Path folder;
  private final long heapBytes;

  Fleet(Path folder) {
    this(folder, 2L << 30);
  }

  Fleet(Path folder, long heapBytes) {
    this.heapBytes = heapBytes;
    this.folder = folder;
    build(layout, 1);
  }

  /** Starts a coordinator with empty disks, in place of any earlier one. */
  void build(Layout cluster, int generation) {
    if (leases != null) {
      leases.replicas().forEach(Replica::crash);
      directory.replicas().forEach(Replica::crash);
    }
    leases =
        group(
            leaseMachines,
            (env, log, first) -> new LeaseRole(env, log, cluster, generation, this::audit));
    directory =
        group(
            directoryMachines,
            (env, log, first) ->
                new DirectoryRole(
                    env, log, cluster, 0, this::audit, new DirectoryMemory(heapBytes, null)));
  }

  private Group<Runnable> group(List<Machine> machines, Group.Factory<Runnable> roles) {
    Group<Runnable> group =
        new Group<>(
            world,
            network,
            machines,
            addresses(machines),
            folder.resolve(machines.get(0).name()),
            ROUND_NANOS,
            roles);
    group.start();
    return group;
  }

  private void audit(Audit.Event event) {
    if (events.add(event) && event instanceof Audit.Expired expired) {
      expiredNanos.put(expired.member(), world.now());
      for (Service service : services) {
        world.require(!service.holds(expired.member()), "P5", () -> event + " while it holds");
      }
    }
  }

  private List<Machine> machines(String name) {
    return IntStream.range(0, 3).mapToObj(i -> new Machine(world, name + i, 1)).toList();
  }

  private static List<Address> addresses(List<Machine> machines) {
    return machines.stream().map(machine -> new Address(machine.name(), 7400)).toList();
  }

  Service start(String host, List<Address> coordinators) {
    Service service = new Service(this, host, coordinators);
    services.add(service);
    return service;
  }

  Service join() {
    return join(1).get(0);
  }

  List<Service> join(int count) {
    List<Service> joined = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      joined.add(start("member" + services.size(), layout.coordinators()));
    }
    within(5000, () -> joined.stream().allMatch(Service::holds));
    return joined;
  }

  void run(long millis) {
    world.runFor(millis * MILLISECOND);
  }

  /** Runs until the condition holds, which must take no more than this much simulated time. */
  void within(long millis, BooleanSupplier condition) {
    assertThat(world.runUntil(condition, millis * MILLISECOND)).as("within %d ms", millis).isTrue();
  }

  /** Runs for this long, during which the condition must never fail. */
  void throughout(long millis, BooleanSupplier condition) {
    assertThat(world.runUntil(() -> !condition.getAsBoolean(), millis * MILLISECOND))
        .as("broken")
        .isFalse();
  }

  boolean expired(long member) {
    return expiredNanos.containsKey(member);
  }

  <E> List<E> events(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Kills a group's leader, and starts it again a second later. */
  void restartLeader(Group<Runnable> group) {
    within(3000, () -> group.leader() != null);
    Replica<Runnable> leader = group.leader();
    leader.crash();
    world.after(SECOND, leader::start);
  }

  /** Snapshots every replica, kills them all, and starts them again after an outage. */
  void restartAll(long outageMillis) {
    List<Replica<Runnable>> all = new ArrayList<>(leases.replicas());
    all.addAll(directory.replicas());
    run(500);
    all.forEach(Replica::snapshot);
    run(1500);
    all.forEach(Replica::crash);
    run(outageMillis);
    all.forEach(Replica::start);
  }
}
