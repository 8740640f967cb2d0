package dev.leasehold.lab.cluster;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.history.Audits;
import dev.leasehold.lab.process.JvmOptions;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.TunedPostgres;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster's servers, as processes on this machine. */
public final class Cluster implements AutoCloseable {
  /** How many ports a server may use, from the one that it is listed with. */
  public static final int PORTS_PER_SERVER = 10;

  /** The name of the cluster file, in the folder of the servers' data. */
  private static final String FILE = "cluster.properties";

  private static final String LOOPBACK = "127.0.0.1";
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(120);
  private static final long POLL_MILLIS = 100;

  private final ClusterFile file;
  private final Map<Address, Server> servers = new LinkedHashMap<>();
  private final Access access;
  private final ReplicaClient replicas;
  private final @Nullable LocalPostgres postgres;

  /**
   * Starts the cluster whose data is in the processes' folder, or a new one, and waits for it.
   *
   * @param ports hands out the first port of each server in turn
   * @param members how many will join at once
   * @param audits where the servers keep their records for the checker, or null for nowhere
   */
  public Cluster(
      Processes processes,
      ClusterOptions options,
      IntSupplier ports,
      int members,
      @Nullable Path audits)
      throws IOException, InterruptedException {
    Path data = processes.data();
    if (!Files.exists(data.resolve(FILE))) {
      describe(options, ports, data).write(data.resolve(FILE));
    }
    file = ClusterFile.read(data.resolve(FILE));

    for (Address server : file.servers()) {
      if (!Ports.isFree(server.port())) {
        throw new IOException(server + " is in use; is a cluster up already?");
      }
    }
    Map<String, Address> named = new LinkedHashMap<>();
    name(named, "coordinator-", file.coordinators());
    for (int shard = 0; shard < file.shards().size(); shard++) {
      name(named, "store-" + shard + "-", file.shards().get(shard));
    }
    List<String> jvm = new ArrayList<>(JvmOptions.server(named.size(), options.jvmOptions));
    // A killed server leaves RocksDB's unpacked library behind, so that goes where it is cleaned
    // up.
    Folders.delete(data.resolve("tmp"));
    jvm.add("-Djava.io.tmpdir=" + Files.createDirectories(data.resolve("tmp")));
    for (Map.Entry<String, Address> each : named.entrySet()) {
      String name = each.getKey();
      List<String> arguments = new ArrayList<>(List.of("server", "--listen=" + each.getValue()));
      arguments.addAll(List.of("--config=" + data.resolve(FILE), "--data=" + data.resolve(name)));

      if (audits != null) {
        boolean coordinator = file.coordinators().contains(each.getValue());
        String suffix = coordinator ? Audits.COORDINATOR_SUFFIX : Audits.STORE_SUFFIX;
        arguments.add("--audit=" + audits.resolve(name + suffix));
      }
      List<String> command = Commands.java(jvm, CuttableServer.class, arguments);
      Server server = new Server(processes, name, each.getValue(), data.resolve(name), command);
      servers.put(each.getValue(), server);
      server.start();
    }
    postgres = file.shards().isEmpty() ? TunedPostgres.start(processes, 2, 2 * members) : null;
    access =
        new Access(
            data.resolve(FILE).toString(), LOOPBACK, postgres == null ? null : postgres.url());
    replicas = file.client();
    awaitHealth();
  }

  private static ClusterFile describe(ClusterOptions options, IntSupplier ports, Path data)
      throws IOException {
    if (options.shards < 1 || (options.replicas != 3 && options.replicas != 5)) {
      throw new IllegalArgumentException("--shards must be at least 1, and --replicas 3 or 5");
    }
    int shards = options.store == ClusterOptions.StoreKind.BUNDLED ? options.shards : 0;
    List<List<Address>> groups = new ArrayList<>();
    for (int group = 0; group <= shards; group++) {
      groups.add(new ArrayList<>());
      for (int replica = 0; replica < options.replicas; replica++) {
        groups.get(group).add(new Address(LOOPBACK, ports.getAsInt()));
      }
    }
    return ClusterFile.create(groups.get(0), options.directories, groups.subList(1, groups.size()))
        .withReceiptRetention(Duration.ofSeconds(options.receiptSeconds))
        .withProtection(options.tls ? certify(data) : Protection.LOOPBACK);
  }

  private static Protection certify(Path data) throws IOException {
    if (Main.commandLine().execute("certs", "--out", data.toString()) != 0) {
      throw new IOException("Could not make certificates");
    }
    return Protection.tls(data.resolve("tls.crt"), data.resolve("tls.key"), data.resolve("ca.crt"));
  }

  /** Returns the coordinators' addresses, as a member's builder takes them. */
  public static String coordinators(ClusterFile cluster) {
    return cluster.coordinators().stream().map(Address::toString).collect(Collectors.joining(","));
  }

  private static void name(Map<String, Address> named, String prefix, List<Address> group) {
    IntStream.range(0, group.size()).forEach(i -> named.put(prefix + i, group.get(i)));
  }

  /** Finishes what loading the keys has left for later, before that many operations. */
  public void settle(long comingOperations) throws IOException {
    if (postgres != null) {
      TunedPostgres.settle(postgres, comingOperations);
    }
  }

  public ClusterFile file() {
    return file;
  }

  public Access access() {
    return access;
  }

  public List<Group> groups() {
    return file.groups();
  }

  public List<Group> groups(Group.Kind kind) {
    return groups().stream().filter(group -> group.kind() == kind).toList();
  }

  public Group group(String name) {
    List<String> names = groups().stream().map(Group::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("There is no group '" + name + "'; there are " + names);
    }
    return groups().get(names.indexOf(name));
  }

  public List<Server> servers() {
    return List.copyOf(servers.values());
  }

  /** Returns the servers that hold a group's replicas, in the group's order. */
  public List<Server> servers(Group group) {
    return servers().stream().filter(s -> file.groupsOf(s.address()).contains(group)).toList();
  }

  public List<Server> coordinators() {
    return servers(groups().get(0));
  }

  /** Returns every port of these servers. */
  public Set<Integer> ports(List<Server> some) {
    return some.stream()
        .map(server -> server.address().port())
        .flatMap(first -> IntStream.range(first, first + PORTS_PER_SERVER).boxed())
        .collect(Collectors.toSet());
  }

  /** Waits until a group has a leader and all of its replicas serve, and returns the leader. */
  public Server leader(Group group) throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (true) {
      checkRunning();
      List<ReplicaStatus> statuses = replicas.statuses(group.replicas());
      List<ReplicaStatus.State> states = statuses.stream().map(ReplicaStatus::state).toList();
      int leader = states.indexOf(ReplicaStatus.State.LEADER);
      if (leader >= 0
          && Collections.frequency(states, ReplicaStatus.State.FOLLOWER)
              == group.replicas().size() - 1) {
        return servers(group).get(leader);
      }
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new IOException("The group " + group.name() + " did not become whole: " + statuses);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Waits until every group has a leader, and every replica has caught up. */
  public void awaitHealth() throws IOException, InterruptedException {
    for (Group group : groups()) {
      leader(group);
    }
  }

  /** Fails if a server has ended that the lab did not end. */
  public void checkRunning() throws IOException {
    for (Server server : servers.values()) {
      server.checkRunning();
    }
  }

  /** Crashes PostgreSQL, and then either promotes its standby or starts it again. */
  public void crashPostgres(boolean promote) throws IOException, InterruptedException {
    LocalPostgres database = Objects.requireNonNull(postgres);
    if (promote) {
      database.promoteStandby();
    } else {
      database.restart();
    }
  }

  /** Ends the lab's own connections. The servers end with the run's other processes. */
  @Override
  public void close() {
    replicas.close();
  }
}
