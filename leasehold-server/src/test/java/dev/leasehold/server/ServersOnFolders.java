package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.process.TicketFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Real servers in this process, whose folders a test can empty, copy and swap. */
abstract class ServersOnFolders {
  static final String MEMORY = "commit-marks";

  @TempDir Path root;
  final Map<Address, Server> servers = new HashMap<>();
  final StringWriter output = new StringWriter();
  ClusterFile cluster;
  Address coordinator;
  List<Address> shard;

  @AfterEach
  void stopAll() {
    stop(List.copyOf(servers.keySet()));
  }

  void startCluster(int shardReplicas, int moreShards) throws Exception {
    coordinator = TestPorts.servers(1).get(0);
    shard = TestPorts.servers(shardReplicas);
    List<List<Address>> shards = new ArrayList<>(List.of(shard));
    TestPorts.servers(moreShards).forEach(other -> shards.add(List.of(other)));
    cluster = ClusterFile.create(List.of(coordinator), 1, shards);
    writeFileAndTicket();
    start(cluster.servers());
    awaitRemembered();
  }

  void writeFileAndTicket() throws IOException {
    cluster.write(root.resolve("cluster"));
    ticket().issue();
  }

  TicketFile ticket() {
    return new TicketFile(root.resolve("cluster"), cluster);
  }

  /** Empties the stopped coordinators' folders, and runs the command. */
  void rebuildCoordinator() throws IOException {
    for (Address each : cluster.coordinators()) {
      Folders.delete(data(each));
    }
    assertThat(run("rebuild-coordinator")).as("%s", output).isZero();
    cluster = ClusterFile.read(root.resolve("cluster"));
  }

  void awaitRemembered() throws Exception {
    servers.values().forEach(server -> server.ready().join());
    try (RegistryCalls registry = new RegistryCalls(cluster)) {
      for (Group group : cluster.groups().subList(1, cluster.groups().size())) {
        registry.awaitBegun(group, Duration.ofMinutes(1));
      }
    }
    for (Address server : cluster.servers()) {
      Path file = data(server).resolve(MEMORY);
      while (!Files.exists(file) || !Files.readString(file).contains("shard-0")) {
        Thread.sleep(20);
      }
    }
  }

  void start(List<Address> which) throws IOException {
    for (Address address : which) {
      servers.put(address, Server.start(cluster, address, data(address), null, null, ticket()));
    }
  }

  void stop(List<Address> which) {
    which.forEach(address -> servers.remove(address).abort());
  }

  void wipe(List<Address> which) throws IOException {
    stop(which);
    for (Address address : which) {
      Folders.delete(data(address));
    }
    start(which);
  }

  Path data(Address address) {
    return root.resolve("data-" + address.port());
  }

  int run(String command, String... options) {
    List<String> args = new ArrayList<>(List.of(command, "--config=" + root.resolve("cluster")));
    args.addAll(List.of(options));
    PrintWriter out = new PrintWriter(output, true);
    return Main.commandLine().setOut(out).setErr(out).execute(args.toArray(String[]::new));
  }

  /** Waits for longer than a new group takes to elect its first leader. */
  void assertRefuses(String group) throws InterruptedException {
    assertRefusesSaying("Every replica of " + group + " is empty");
  }

  void assertRefusesSaying(String reason) throws InterruptedException {
    Thread.sleep(3000);
    output.getBuffer().setLength(0);
    assertThat(run("status")).isOne();
    assertThat(output.toString()).contains(reason);
  }

  Path aside(Address address) {
    return root.resolve("aside-" + address.port());
  }

  /** Swaps each stopped server's folder with the one that was set aside, or with an empty one. */
  void swapFolders(List<Address> which) throws IOException {
    for (Address address : which) {
      Path spare = root.resolve("spare");
      Files.move(data(address), spare);
      Files.move(Files.createDirectories(aside(address)), data(address));
      Files.move(spare, aside(address));
    }
  }

  void restartOnOtherFolders(List<Address> which) throws IOException {
    stop(which);
    swapFolders(which);
    start(which);
  }

  void put(String value) {
    withTable(table -> table.update("key", old -> value));
  }

  String get() {
    return withTable(table -> table.get("key"));
  }

  <R> R withTable(Function<Table<String>, R> use) {
    try (Leasehold member =
        Leasehold.builder()
            .coordinators(coordinator.toString())
            .timeout(Duration.ofSeconds(60))
            .start()) {
      return use.apply(member.table("t", Codecs.string()));
    }
  }
}
