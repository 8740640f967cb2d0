package dev.leasehold.sim;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.shard.Deliveries;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.DirectoryMemory;
import dev.leasehold.server.coordinator.DirectoryRole;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.fence.FenceMessages.FenceIs;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.fence.FenceMessages.WaitsForCopy;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.store.MemoryStorage;
import dev.leasehold.server.store.ShardRole;
import dev.leasehold.sim.check.Durable;
import dev.leasehold.sim.check.Fences;
import dev.leasehold.sim.check.Ownership;
import dev.leasehold.sim.log.Group;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production roles on simulated logs, with their audits wired to the checks. */
final class Servers implements AutoCloseable {
  /** So little that an index is merged after every few writes. */
  private static final long INDEX_BYTES = 6000;

  private static final int PORT = 7400;

  /** A lease entry of 0.7.2: a member with an id from that release's clock joins, and leaves. */
  private static final byte[] EARLIER_MEMBER =
      Wire.toBytes(
          out -> {
            long member = 32_000_000_000L;
            Wire.putNumber(out.writeBytes(new byte[] {1, 0, 2, 1}), member);
            Address.put(out.writeLong(0), new Address("earlier", 7000));
            Wire.putNumber(out.writeByte(4), member);
            out.writeBoolean(true);
          });

  final List<Machine> coordinatorMachines;

  /** The latest time that a coordinator's clock had shown when its machine was replaced. */
  long highestReplacedMillis;

  /** The shards' machines, and the gateways'. */
  final List<Machine> storeMachines = new ArrayList<>();

  final List<Gateway> gateways = new ArrayList<>();

  /** At first the lease group, then the directory's partitions, then the shards. */
  final List<Group<?>> groups = new ArrayList<>();

  /** What the operator's cluster file lists. */
  final List<List<Address>> listedShards = new ArrayList<>();

  final Map<Integer, Group<?>> shardGroups = new TreeMap<>();

  /** The founding groups, at their present addresses. */
  Layout layout;

  final Durable durable;
  final Ownership ownership;
  private final Fences fences;

  /** The folders that the coordinators run on. */
  Coordinator coordinator = new Coordinator(Generation.FIRST);

  private final World world;
  private final Network network;
  private final Mix mix;
  private boolean rebuilt;
  private int startedGroups;
  private int successors;
  final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());

  Servers(World world, Network network, Mix mix, int gatewayCount) {
    this.world = world;
    this.network = network;
    this.mix = mix;
    this.durable = new Durable(world);
    this.ownership = new Ownership(world);
    this.fences = new Fences(world);
    network.watch(
        packet -> {
          if (packet.body() instanceof ShardMessages.CommitWrites request) {
            Commit ofRows = Deliveries.removeFrom(request.commit());
            durable.sent(ofRows);
            fences.sent(ofRows);
          } else {
            noteFence(packet.from(), packet.body());
          }
        },
        World.FOREVER);
    this.coordinatorMachines = new ArrayList<>(machines("c"));
    List<List<Machine>> shards =
        IntStream.range(0, mix.shards()).mapToObj(i -> machines("s" + i + ".")).toList();
    shards.forEach(machines -> listedShards.add(addresses(machines, PORT)));
    this.layout =
        new Layout(
            "simulated",
            addresses(coordinatorMachines, PORT),
            IntStream.range(0, mix.partitions())
                .mapToObj(i -> addresses(coordinatorMachines, PORT + 1 + i))
                .toList(),
            gatewayCount > 0 ? List.of() : List.copyOf(listedShards),
            mix.retention());
    startCoordinator();
    for (int i = 0; i < shards.size(); i++) {

      startShard(i, shards.get(i));
    }
    for (int i = 0; i < gatewayCount; i++) {
      Gateway gateway =
          new Gateway(
              world,
              network,
              mix.newMachine(world, "g" + i),
              () -> layout.coordinators(),
              listedShards);
      gateways.add(gateway);
      storeMachines.add(gateway.machine);
      gateway.start(Gateway.AMPLE_BYTES);
    }
  }

  private void startCoordinator() {
    Coordinator own = coordinator;
    own.leases =
        this.<Runnable>add(
            coordinatorMachines,
            layout.coordinators(),
            (env, log, first) ->
                own.started(
                    env,
                    new LeaseRole(
                            env,
                            log,
                            coordinatorsFile(),
                            own.listedGeneration,
                            coordinatorAudit(own, first),
                            changed -> {
                              own.applied(env, changed);
                              world.after(
                                  world.between(World.MILLISECOND, 100 * World.MILLISECOND),
                                  () -> host(own, changed));
                            })
                        .whenSuperseded(reason -> world.after(1, own::supersede))));
    host(own, layout.partitionMap());
  }

  /** Stops the coordinators, and starts them on empty folders. */
  void rebuildCoordinator(int listedGeneration) {
    rebuilt = true;

    switchCoordinator(new Coordinator(listedGeneration));
    startCoordinator();
  }

  /** Stops the coordinators, and starts them on other folders. */
  void switchCoordinator(Coordinator other) {
    world.trace(
        () ->
            "FOLDERS of the coordinators change, to "
                + (other.leases == null ? "empty ones" : "earlier ones"));
    groups.removeAll(coordinator.groups());
    coordinator.groups().forEach(group -> group.mount(false));
    coordinator = other;
    groups.addAll(other.groups());
    other.groups().forEach(group -> group.mount(true));
  }

  /**
   * Starts and stops partitions as the coordinators' processes do when the map changes. They run a
   * new one on the lease group's present servers, since the logged list may name a replaced one.
   */
  private void host(Coordinator own, RangeMap map) {
    if (map.version() <= own.hostedVersion || !own.equals(coordinator)) {
      return;
    }
    own.hostedVersion = map.version();
    for (int i = 0; i < map.groups().size(); i++) {
      int partition = i;
      if (map.removed(partition)) {
        Optional.ofNullable(own.partitions.remove(partition)).ifPresent(this::stop);
      } else if (!own.partitions.containsKey(partition)) {
        own.partitions.put(
            partition,
            this.<Runnable>add(
                coordinatorMachines,
                layout.listedPartition(partition),
                (env, log, first) ->
                    new DirectoryRole(
                            env,
                            log,
                            layout,
                            partition,
                            coordinatorAudit(own, first),
                            new DirectoryMemory(1 << 30, null))
                        .remembering(() -> own.partitionMapAt(env))
                        .ofGeneration(() -> own.generationAt(env))));
      }
    }
  }

  private void noteFence(Machine sender, Message body) {
    if (body instanceof WaitsForCopy waits) {
      noteFence(sender, waits.shard());
    } else if (body instanceof ShardIs shard) {
      noteFence(sender, shard.standing());
    } else if (body instanceof FenceIs answer) {
      shardGroups.forEach(
          (shard, group) -> {
            if (group.replicas().stream().anyMatch(each -> each.machine().equals(sender))) {
              fences.confirmed(shard, answer.fence().generation());
            }
          });
    }
  }

  private void startShard(int shard, List<Machine> machines) {
    storeMachines.addAll(machines);
    shardGroups.put(
        shard,
        this.<ShardRole.Batch>add(
            machines,
            addresses(machines, PORT),
            (env, log, first) -> {
              ShardRole role =
                  new ShardRole(
                      env,
                      log,
                      fileOf(shard),
                      shard,
                      mix.retention(),
                      new MemoryStorage(INDEX_BYTES, headBytesOf(env.self())),
                      new StoreAudit(shard, first));
              // Behind gateways the shards play a database, which the coordinator does not know.
              return layout.shards().isEmpty()
                  ? role
                  : role.awaitingFence().using(new AddressBook(layout.coordinators()));
            }));
  }

  /**
   * Under random faults, replicas remember two heads, a few dozen or all, so that some need the
   * heads in their leader's entries, and some leaders have none to tell.
   */
  private long headBytesOf(Address replica) {
    int size = mix.faults().isEmpty() ? 2 : Math.floorMod(replica.hashCode(), 3);
    return List.of(0, 1300, 1 << 28).get(size);
  }

  /** A founding shard's servers have the first cluster file or, after a restart, the newest. */
  private RangeMap fileOf(int shard) {
    boolean first =
        shard < mix.shards() && (listedShards.size() == mix.shards() || world.chance(0.5));
    return first && !layout.shards().isEmpty()
        ? layout.shardMap()
        : RangeMap.founding(listedShards, mix.shards());
  }

  /** After a replacement or a rebuild, a server is given the newest file before its next start. */
  private Layout coordinatorsFile() {
    return (successors == 0 && !rebuilt) || layout.shards().isEmpty()
        ? layout
        : layout.with(Tier.SHARDS, RangeMap.founding(listedShards, mix.shards()));
  }

  /** Replaces a shard's server by one on this host, and returns the old host. */
  String replaceInShard(int shard, int place, String host) {
    Group<?> group = Objects.requireNonNull(shardGroups.get(shard));
    String old = group.addresses().get(place).machine();
    Machine machine = successor(old, host);
    storeMachines.set(storeMachines.indexOf(group.replicas().get(place).machine()), machine);
    Address address = new Address(host, PORT);
    editFiles(group.addresses().get(place), address);
    group.replace(place, machine, address);
    return old;
  }

  /** The same for a coordinator, with its replica of every partition. */
  String replaceCoordinator(int place, String host) {
    String old = layout.coordinators().get(place).machine();
    Machine machine = successor(old, host);
    Machine replaced = coordinatorMachines.set(place, machine);
    highestReplacedMillis = Math.max(highestReplacedMillis, replaced.highestWallMillis());
    UnaryOperator<Address> move =
        was -> new Address(was.name().isEmpty() ? host : was.name() + "@" + host, was.port());
    Stream.concat(Stream.of(layout.coordinators()), layout.directories().stream())
        .map(replicas -> replicas.get(place))
        .toList()
        .forEach(was -> editFiles(was, move.apply(was)));
    for (Group<?> group : groups) {
      if (!shardGroups.containsValue(group)) {
        group.replace(place, machine, move.apply(group.addresses().get(place)));
      }
    }
    return old;
  }

  private Machine successor(String old, String host) {
    world.trace(() -> "REPLACE " + old + " by " + host);
    return mix.newMachine(world, host + "/" + ++successors);
  }

  private void editFiles(Address old, Address successor) {
    UnaryOperator<List<Address>> edit =
        replicas -> replicas.stream().map(each -> each.equals(old) ? successor : each).toList();
    listedShards.replaceAll(edit);
    layout =
        new Layout(
            layout.clusterId(),
            edit.apply(layout.coordinators()),
            layout.directories().stream().map(edit).toList(),
            layout.shards().stream().map(edit).toList(),
            layout.receiptRetention());
  }

  /** Starts the servers of the next shard, and returns its number. */
  int addShard() {
    int shard = listedShards.size();
    List<Machine> machines = machines("s" + shard + ".");
    listedShards.add(addresses(machines, PORT));
    startShard(shard, machines);
    return shard;
  }

  /** Stops for good the servers of a shard that has been removed. */
  void stopShard(int shard) {
    listedShards.set(shard, List.of());
    stop(Objects.requireNonNull(shardGroups.remove(shard)));
  }

  private void stop(Group<?> group) {
    groups.remove(group);
    group.mount(false); // A restart that a fault has planned must not bring one back.
  }

  private <T> Group<T> add(
      List<Machine> machines, List<Address> addresses, Group.Factory<T> factory) {
    Group<T> group =
        new Group<>(
            world,
            network,
            machines,
            addresses,
            disk.getPath("group" + startedGroups++),
            mix.roundNanos(),
            factory);
    if (startedGroups == 1 && mix.inherited()) {
      group.inherit(EARLIER_MEMBER);
    }
    groups.add(group);
    group.start();
    return group;
  }

  private List<Machine> machines(String prefix) {
    return IntStream.range(0, 3).mapToObj(i -> mix.newMachine(world, prefix + i)).toList();
  }

  private static List<Address> addresses(List<Machine> machines, int port) {
    return machines.stream().map(machine -> new Address(machine.name(), port)).toList();
  }

  private Audit coordinatorAudit(Coordinator own, BooleanSupplier first) {
    return event -> {
      if (first.getAsBoolean() && event instanceof Audit.Granted granted) {
        // A retired directory may grant what it likes, since the store refuses the claim.
        if (!fences.bars(granted.epoch())) {
          ownership.granted(granted.key(), granted.member(), granted.epoch());
        }
      } else if (first.getAsBoolean() && event instanceof Audit.Expired expired) {
        ownership.expired(expired.member(), expired.left());
      } else if (first.getAsBoolean() && event instanceof Audit.Joined joined) {
        fences.admitted(own, joined.member().id());
      }
    };
  }

  @Override
  public void close() {
    try {
      disk.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class StoreAudit implements dev.leasehold.server.store.Audit {
    private final int shard;
    private final BooleanSupplier first;

    StoreAudit(int shard, BooleanSupplier first) {
      this.shard = shard;
      this.first = first;
    }

    @Override
    public void claimed(long index, Key key, long epoch, long version) {
      if (first.getAsBoolean()) {
        durable.claimed(key, epoch);
        fences.claimed(key, epoch);
        // A shard that was added may have its fence from the one whose keys it took.
        if (shard < mix.shards()) {
          fences.requireFenced(shard);
        }
      }
    }

    @Override
    public void acknowledged(Commit part) {
      durable.decided(part);
    }

    @Override
    public void committed(long index, Commit part) {
      if (first.getAsBoolean()) {
        durable.landed(part);
        fences.landed(part);
      }
    }
  }
}
