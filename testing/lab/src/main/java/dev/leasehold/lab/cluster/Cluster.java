package dev.leasehold.lab.cluster;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.history.Audits;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.JvmOptions;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.TunedJvm;
import dev.leasehold.lab.process.TunedPostgres;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.Main;
import dev.leasehold.server.RegistryCalls;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.process.TicketFile;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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

  /** The copy that a command edits. A fault may yet restart a server that it has removed. */
  private static final String OPERATORS_FILE = "operator.properties";

  /** An empty file that is there from before init until the coordinators first have a leader. */
  private static final String NEVER_UP = "never-up";

  private static final String LOOPBACK = "127.0.0.1";
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(120);
  private static final int GATEWAY_CONNECTIONS = 32;
  private static final long POLL_MILLIS = 100;
  private static final int COMMAND_TRIES = 4;

  private final Path path;
  private final Processes processes;
  private final Build build;
  private final IntSupplier ports;
  private final @Nullable Path audits;
  private final List<String> jvm;
  private volatile ClusterFile file;
  private volatile List<Group> groups;
  private final Map<Address, Server> servers = Collections.synchronizedMap(new LinkedHashMap<>());
  private final @Nullable String database;
  private final Access access;
  private final ReplicaClient replicas;
  private final @Nullable LocalPostgres postgres;

  /**
   * Starts the cluster whose data is in the processes' folder, or a new one, and waits for it.
   *
   * @param build the one that the servers start on
   * @param tuned whether their JVMs have the lab's options, not those of the archive
   * @param ports hands out the first port of each server in turn
   * @param members how many will join at once
   * @param audits where the servers keep their records for the checker, or null for nowhere
   */
  public Cluster(
      Processes processes,
      ClusterOptions options,
      Build build,
      boolean tuned,
      IntSupplier ports,
      int members,
      @Nullable Path audits)
      throws IOException, InterruptedException {
    this.processes = processes;
    this.build = build;
    this.ports = ports;
    this.audits = audits;
    Path data = processes.data();
    path = data.resolve(FILE);
    if (!Files.exists(path)) {
      Files.writeString(data.resolve(NEVER_UP), "");
      init(options, build, ports, path);
    } else if (Files.exists(data.resolve(NEVER_UP))) {
      // The last ticket may have been spent before an election. Servers that have begun ignore
      // this.
      new TicketFile(path, ClusterFile.read(path)).issue();
    }
    file = ClusterFile.read(path);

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
    jvm =
        new ArrayList<>(
            tuned
                ? TunedJvm.server(named.size(), options.jvmOptions)
                : JvmOptions.server(named.size(), options.jvmOptions));
    // A killed server leaves RocksDB's unpacked library behind, so that goes where it is cleaned
    // up.
    Folders.delete(data.resolve("tmp"));
    jvm.add("-Djava.io.tmpdir=" + Files.createDirectories(data.resolve("tmp")));
    if (file.shards().isEmpty() != (options.store == ClusterOptions.StoreKind.POSTGRES)) {
      throw new IllegalArgumentException(
          "The cluster in " + data + " has another kind of store. Use the same, or another folder");
    }
    int connecting =
        file.gateways().isEmpty()
            ? Math.max(members, Backend.MAX_LOADERS)
            : GATEWAY_CONNECTIONS / 2;
    postgres =
        file.shards().isEmpty() && options.database == null
            ? TunedPostgres.start(processes, 2, 2 * connecting)
            : null;
    database = postgres == null ? options.database : postgres.url();
    name(named, "gateway-", file.gateways());
    start(named, build);
    access = Access.of(file, LOOPBACK, 0, file.gateways().isEmpty() ? database : null);
    replicas = file.client();
    groups = file.groups();
    if (build.isEarlierRelease()) {
      awaitStatus();
      Files.deleteIfExists(data.resolve(NEVER_UP));
    } else {
      findGroups();
    }
  }

  /** Waits until every group that the cluster has is whole. */
  public void findGroups() throws IOException, InterruptedException {
    groups = file.groups().subList(0, 1);
    leader(groups.get(0));
    Files.deleteIfExists(processes.data().resolve(NEVER_UP));
    awaitHealth();
    groups = LiveGroups.ask(file).all();
    awaitHealth();
  }

  /** Only an earlier release's own command can ask its servers. */
  private void awaitStatus() throws IOException, InterruptedException {
    for (long start = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      checkRunning();
      try {
        operate(build, List.of("status", "--config=" + path));
        awaitGateways();
        return;
      } catch (RuntimeException notYet) {
        if (System.nanoTime() - start > PATIENCE_NANOS) {
          throw notYet;
        }
      }
    }
  }

  private void start(Map<String, Address> named, Build build) throws IOException {
    Path data = processes.data();
    for (Map.Entry<String, Address> each : named.entrySet()) {
      String name = each.getKey();
      List<String> arguments = new ArrayList<>(List.of("server", "--listen=" + each.getValue()));
      arguments.addAll(List.of("--config=" + path, "--data=" + data.resolve(name)));

      boolean gateway = file.gateways().contains(each.getValue());
      if (gateway) {
        arguments.add("--http=" + (each.getValue().port() + 1));
      } else if (audits != null) {
        boolean coordinator = file.coordinators().contains(each.getValue());
        String suffix = coordinator ? Audits.COORDINATOR_SUFFIX : Audits.STORE_SUFFIX;
        arguments.add("--audit=" + audits.resolve(name + suffix));
      }

      Server server =
          new Server(processes, name, each.getValue(), data.resolve(name), build, jvm, arguments);
      if (gateway) {
        server.useDatabase(Objects.requireNonNull(database));
      }
      servers.put(each.getValue(), server);
      server.start();
    }
  }

  /** Lists more shards in the cluster file and starts them, and returns what add-shard takes. */
  public List<String> startShards(int count) throws IOException, InterruptedException {
    ClusterFile grown = file;
    Map<String, Address> named = new LinkedHashMap<>();
    List<String> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int shard = grown.shards().size();
      added.add(group(file.coordinators().size(), ports));
      grown = grown.withShard(shard, Address.parseList(added.get(i)));
      name(named, "store-" + shard + "-", grown.shards().get(shard));
    }
    grown.overwrite(path);
    start(named, Build.OWN);
    // This is add-shard's first step. Faults must find the new shards running during the rest.
    try (RegistryCalls registry = new RegistryCalls(grown)) {
      for (Group shard : grown.groups().subList(file.groups().size(), grown.groups().size())) {
        registry.announce(shard);
      }
    }
    file = grown;
    lookAgain();
    awaitHealth();
    return added;
  }

  /** Ends the servers of shards that remove-shard has removed, and deletes their folders. */
  public void stopShards(List<Group> shards) throws IOException {
    List<Server> gone = shards.stream().flatMap(shard -> servers(shard).stream()).toList();
    Files.move(path.resolveSibling(OPERATORS_FILE), path, StandardCopyOption.ATOMIC_MOVE);
    file = ClusterFile.read(path);
    lookAgain();
    Server.kill(gone);
    for (Server server : gone) {
      servers.remove(server.address());
      Folders.delete(server.data());
    }
  }

  /** Runs a command that changes the shape, and runs it again if an outage has ended it. */
  public void reshape(String command, List<String> arguments) throws IOException {
    Path copy =
        Files.copy(path, path.resolveSibling(OPERATORS_FILE), StandardCopyOption.REPLACE_EXISTING);
    List<String> words = new ArrayList<>(List.of(command, "--config=" + copy));
    words.addAll(arguments);
    for (int left = COMMAND_TRIES; ; left--) {
      try {
        operate(Build.OWN, words);
        return;
      } catch (RuntimeException failed) {
        if (left == 1) {
          throw failed;
        }
      }
    }
  }

  /** Finds out which groups there are now. */
  public void lookAgain() {
    groups = LiveGroups.ask(file).all();
  }

  /** Leaves all but the first partitions alone from now on, since they are about to be removed. */
  public void keepPartitions(int count) {
    List<Group> leaving = groups(Group.Kind.DIRECTORY).stream().skip(count).toList();
    groups = groups.stream().filter(group -> !leaving.contains(group)).toList();
  }

  /** Returns what its servers and members start on. */
  public Build build() {
    return build;
  }

  /** Writes the cluster file with the build's own command, so that this build can read it. */
  private static void init(ClusterOptions options, Build build, IntSupplier ports, Path path)
      throws IOException {
    if (options.shards < 1 || !Set.of(3, 5, 6).contains(options.replicas)) {
      throw new IllegalArgumentException("--shards must be at least 1, and --replicas 3, 5 or 6");
    }
    List<String> init =
        new ArrayList<>(
            List.of("init", "--config=" + path, "--directories=" + options.directories));
    init.add("--coordinators=" + group(options.replicas, ports));
    for (int shard = 0;
        options.store == ClusterOptions.StoreKind.BUNDLED && shard < options.shards;
        shard++) {
      init.add("--shard=" + group(options.replicas, ports));
    }
    if (options.store == ClusterOptions.StoreKind.POSTGRES && options.gateways > 0) {
      init.add("--gateways=" + group(options.gateways, ports));
    }
    if (options.tls) {
      operate(build, List.of("certs", "--out=" + path.getParent()));
      init.add("--tls-cert=" + path.resolveSibling("tls.crt"));
      init.add("--tls-key=" + path.resolveSibling("tls.key"));
      init.add("--tls-ca=" + path.resolveSibling("ca.crt"));
    }
    operate(build, init);
    if (options.receiptSeconds != null) {
      ClusterFile.read(path)
          .withReceiptRetention(Duration.ofSeconds(options.receiptSeconds))
          .overwrite(path);
    }
  }

  private static String group(int replicas, IntSupplier ports) {
    return IntStream.generate(ports)
        .limit(replicas)
        .mapToObj(port -> LOOPBACK + ":" + port)
        .collect(Collectors.joining(","));
  }

  /** Runs one of the operator's commands to its end, and returns what it printed. */
  public static String operate(Build build, List<String> arguments) {
    return Commands.run(build.java(List.of("-XX:TieredStopAtLevel=1"), Main.class, arguments));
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

  /** Returns where the cluster file is. */
  public Path path() {
    return path;
  }

  public ClusterFile file() {
    return file;
  }

  public Access access() {
    return access;
  }

  public List<Group> groups() {
    return groups;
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
    synchronized (servers) {
      return List.copyOf(servers.values());
    }
  }

  /** Returns the servers that hold a group's replicas, in the group's order. */
  public List<Server> servers(Group group) {
    List<Address> listed =
        group.kind() == Group.Kind.SHARD ? group.replicas() : file.coordinators();
    return servers().stream().filter(server -> listed.contains(server.address())).toList();
  }

  public List<Server> gateways() {
    return servers().stream().filter(s -> file.gateways().contains(s.address())).toList();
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
    return leader(group, 0);
  }

  /** The same, except that so many of the replicas may be missing. */
  public Server leader(Group group, int missing) throws IOException, InterruptedException {
    if (build.isEarlierRelease()) {
      throw new IOException(
          "The servers of an earlier release do not answer this lab; use that release's own");
    }
    long start = System.nanoTime();
    while (true) {
      checkRunning();
      List<ReplicaStatus> statuses = replicas.statuses(group.replicas());
      List<ReplicaStatus.State> states = statuses.stream().map(ReplicaStatus::state).toList();
      int leader = states.indexOf(ReplicaStatus.State.LEADER);
      if (leader >= 0
          && Collections.frequency(states, ReplicaStatus.State.FOLLOWER)
              >= group.replicas().size() - 1 - missing) {
        return servers(group).get(group.replicas().indexOf(statuses.get(leader).replica()));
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
    awaitGateways();
  }

  private void awaitGateways() throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (!gateways().stream().allMatch(Server::isReady)) {
      checkRunning();
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new IOException("A gateway has no answer from its database; its log says why");
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Fails if a server has ended that the lab did not end. */
  public void checkRunning() throws IOException {
    for (Server server : servers()) {
      server.checkRunning();
    }
  }

  /** Whether any replica of a group says that it leads or follows. */
  public boolean serves(Group group) {
    return replicas.statuses(group.replicas()).stream()
        .map(ReplicaStatus::state)
        .anyMatch(Set.of(ReplicaStatus.State.LEADER, ReplicaStatus.State.FOLLOWER)::contains);
  }

  /** Crashes PostgreSQL's standby, which holds up all commits, and later starts it again. */
  public void crashStandby(long downMillis) throws IOException, InterruptedException {
    Objects.requireNonNull(postgres).stopStandby();
    Thread.sleep(downMillis);
    postgres.startStandby();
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
