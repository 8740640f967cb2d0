package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.processes.Commands;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class ServerCommandsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path root;
  private final Map<Address, Server> servers = new HashMap<>();
  private final StringWriter errors = new StringWriter();
  private List<Address> addresses;

  @AfterEach
  void stopServers() {
    servers.values().forEach(Server::abort);
  }

  private Path config() {
    return root.resolve("cluster.properties");
  }

  private int run(String command, Object... options) {
    List<String> args = new ArrayList<>(List.of(command, "--config", config().toString()));
    Arrays.stream(options).map(String::valueOf).forEach(args::add);
    return Main.commandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(args.toArray(String[]::new));
  }

  private void startCoordinators(int count) throws IOException {
    addresses = TestPorts.servers(count);
    assertThat(run("init", "--coordinators", addresses.toString().replaceAll("[\\[\\]]", "")))
        .isZero();
    for (Address address : addresses) {
      start(address, data(address));
    }
    servers.values().forEach(server -> server.ready().join());
  }

  private Server start(Address address, Path data) throws IOException {
    Server server = Server.start(ClusterFile.read(config()), address, data);
    servers.put(address, server);
    return server;
  }

  private Process startProcess(Address address) throws IOException {
    return startProcess(address, Files.createDirectories(root.resolve("temporary")));
  }

  private Process startProcess(Address address, Path temporaryFolder) throws IOException {
    String temporary = "-Djava.io.tmpdir=" + temporaryFolder;
    List<String> arguments =
        List.of("server", "--config=" + config(), "--listen=" + address, "--data=" + data(address));
    return new ProcessBuilder(Commands.java(List.of(temporary), Main.class, arguments))
        .redirectErrorStream(true)
        .start();
  }

  private Path data(Address address) {
    return root.resolve("data-" + address.port());
  }

  @Test
  void initLeavesAnExistingFileAlone() throws IOException {
    assertThat(run("init", "--coordinators", "127.0.0.1:7400")).isZero();
    String written = Files.readString(config());
    assertThat(run("init", "--coordinators", "127.0.0.1:7400")).isEqualTo(1);
    assertThat(errors.toString()).contains("exists already");
    assertThat(config()).hasContent(written);
  }

  @Test
  void aSecondProcessOnTheSameFolderIsRefused() throws Exception {
    startCoordinators(1);
    Address address = addresses.get(0);
    assertThatThrownBy(() -> start(address, data(address))).hasMessageContaining("in use");

    Process second = startProcess(address);
    assertThat(new String(second.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("in use by another server");
    assertThat(second.waitFor()).isEqualTo(1);
  }

  @Test
  void aKilledShardServerLeavesOnlyItsOwnPrivateFolder() throws Exception {
    addresses = TestPorts.servers(2);
    Address shard = addresses.get(1);
    ClusterFile.create(addresses.subList(0, 1), 1, List.of(List.of(shard))).write(config());
    start(addresses.get(0), data(addresses.get(0)));
    Process server = startProcess(shard);
    try {
      assertThat(server.inputReader().lines().anyMatch(line -> line.startsWith("ready"))).isTrue();
    } finally {
      server.destroyForcibly().waitFor();
    }
    assertThat(root.resolve("temporary")).isEmptyDirectory();
    assertThat(Files.getPosixFilePermissions(data(shard)))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void aShardServerStartsWithATemporaryFolderThatCannotBeWritten() throws Exception {
    addresses = TestPorts.servers(2);
    Address shard = addresses.get(1);
    ClusterFile.create(addresses.subList(0, 1), 1, List.of(List.of(shard))).write(config());
    start(addresses.get(0), data(addresses.get(0)));
    Process server = startProcess(shard, Files.createFile(root.resolve("not a folder")));
    try {
      assertThat(server.inputReader().lines().anyMatch(line -> line.startsWith("ready"))).isTrue();
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void aFolderOfAnotherClusterOrGroupOrPurposeIsRefused() throws IOException {
    addresses = TestPorts.servers(2);
    Address coordinator = addresses.get(0);
    Address shard = addresses.get(1);
    ClusterFile.create(List.of(coordinator), 1, List.of(List.of(shard))).write(config());
    start(coordinator, data(coordinator)).close();

    assertThatThrownBy(() -> start(shard, data(coordinator))).hasMessageContaining("group=leases");
    assertThatThrownBy(() -> start(shard, root)).hasMessageContaining("neither empty nor");
    ClusterFile other = ClusterFile.create(List.of(coordinator), 1, List.of(List.of(shard)));
    assertThatThrownBy(() -> Server.start(other, coordinator, data(coordinator)))
        .hasMessageContaining("cluster-id=");
  }

  @Test
  void partitionsAreAddedBeforeAndAfterAReplacementThatTheOthersFilesLack() throws IOException {
    startCoordinators(3);
    assertThat(run("set-partitions", 3)).isZero();
    Address dead = addresses.get(0);
    Address successor = TestPorts.servers(1).get(0);
    servers.remove(dead).abort();
    ClusterFile replaced = ClusterFile.read(config()).replacing(dead, successor);
    servers.put(successor, Server.start(replaced, successor, data(successor)));

    assertThat(run("replace", "--old", dead, "--new", successor)).isZero();
    assertThat(run("set-partitions", 4)).isZero();
    assertThat(servers.get(successor).vitals()).containsKeys("directory-2", "directory-3");
  }

  @Test
  void replaceMovesEveryGroupOfADeadCoordinator() throws IOException {
    startCoordinators(3);
    Address dead = addresses.get(0);
    Address successor = TestPorts.servers(1).get(0);
    servers.remove(dead).abort();
    ClusterFile replaced = ClusterFile.read(config()).replacing(dead, successor);
    servers.put(successor, Server.start(replaced, successor, data(successor)));

    assertThat(run("replace", "--old", dead, "--new", successor)).isZero();
    assertThat(run("replace", "--old", dead, "--new", successor)).isZero();
    assertThat(ClusterFile.read(config())).isEqualTo(replaced);
    servers.remove(addresses.get(1)).abort();
    try (ReplicaClient client = replaced.client()) {
      for (Group group : replaced.groups()) {
        Address leader = client.awaitLeader(group.replicas(), PATIENCE);
        assertThat(client.status(leader).orElseThrow().replicas())
            .containsExactlyInAnyOrderElementsOf(group.replicas());
      }
    }
  }

  @Test
  void trustDiskChangesNothingUntilTheLossIsAccepted() throws IOException {
    addresses = TestPorts.servers(3);
    ClusterFile cluster = ClusterFile.create(TestPorts.servers(1), 1, List.of(addresses));
    cluster.write(config());
    for (Address address : cluster.servers()) {
      start(address, data(address));
    }
    servers.values().forEach(each -> each.ready().join());
    Address restarted = addresses.get(1);
    servers.remove(addresses.get(0)).abort();
    servers.remove(restarted).abort();
    Server server = start(restarted, data(restarted));

    assertThat(run("trust-disk", "--server", restarted)).isEqualTo(1);
    assertThat(server.ready()).isNotDone();
    assertThat(run("trust-disk", "--server", restarted, "--accept-loss")).isZero();
    assertThat(server.ready()).succeedsWithin(PATIENCE);
  }

  @Test
  void membersCarryOnAfterTheCoordinatorIsRebuiltFromNothing() throws Exception {
    addresses = TestPorts.servers(2);
    Address coordinator = addresses.get(0);
    ClusterFile.create(List.of(coordinator), 1, List.of(addresses.subList(1, 2))).write(config());
    for (Address address : addresses) {
      start(address, data(address)).ready().join();
    }
    try (Leasehold member = Leasehold.builder().coordinators(coordinator.toString()).start()) {
      Table<String> table = member.table("t", Codecs.string());
      putPatiently(table, "before");
      long oldMember = table.owner("key").orElseThrow().member();
      assertThat(run("rebuild-coordinator")).isEqualTo(1);
      assertThat(errors.toString()).contains("Stop every coordinator first");

      servers.remove(coordinator).abort();
      assertThat(run("rebuild-coordinator")).isZero();
      assertThatThrownBy(() -> start(coordinator, data(coordinator)))
          .hasMessageContaining("generation=1");
      start(coordinator, root.resolve("empty")).ready().join();

      // Until the member hears that it is unknown, the store still takes writes at its old epoch.
      do {
        putPatiently(table, "after");
      } while (table.owner("key").filter(owner -> owner.member() != oldMember).isEmpty());
      assertThat(table.get("key")).isEqualTo("after");
      assertThat(table.owner("key").orElseThrow().member()).isGreaterThan(oldMember);
    }
  }

  @Test
  void aRebuildKeepsAnEditThatIsMadeWhileItWaits() throws Exception {
    addresses = TestPorts.servers(1);
    ClusterFile cluster = ClusterFile.create(addresses, 1, List.of());
    cluster.write(config());
    CompletableFuture<Integer> rebuild = rebuildUntilItWaits();
    cluster.edit(config(), present -> present.withReceiptRetention(Duration.ofHours(1)));

    assertThat(rebuild.join()).isZero();
    assertThat(ClusterFile.read(config()))
        .extracting(ClusterFile::generation, ClusterFile::receiptRetention)
        .containsExactly(2, Duration.ofHours(1));
  }

  /** Returns once the command has read the file and asked the coordinator. */
  private CompletableFuture<Integer> rebuildUntilItWaits() throws IOException {
    try (ServerSocket coordinator =
        new ServerSocket(addresses.get(0).port(), 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Integer> rebuild =
          CompletableFuture.supplyAsync(
              () -> run("rebuild-coordinator"), task -> new Thread(task).start());
      coordinator.accept().close();
      return rebuild;
    }
  }

  private static void putPatiently(Table<String> table, String value) throws InterruptedException {
    while (true) {
      try {
        table.put("key", value);
        return;
      } catch (NotAppliedException | OutcomeUnknownException retryable) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void aFolderWithTheIdentityOfFormatOneIsOpenedAndALaterOneIsRefused() throws IOException {
    Address address = TestPorts.servers(1).get(0);
    ClusterFile cluster = ClusterFile.create(List.of(address), 1, List.of());
    cluster.write(config());
    String sample =
        """
      format=1
      cluster-id=%s
      group=leases
      address=%s
      replicas=1
      shards=0
      generation=1
      directories=1
      """
            .formatted(cluster.clusterId(), address);
    Path identity = Files.createDirectory(data(address)).resolve("identity");

    Files.writeString(identity, sample.replace("format=1", "format=2"));
    assertThatThrownBy(() -> start(address, data(address))).hasMessageContaining("format=2");
    Files.writeString(identity, sample);
    assertThat(start(address, data(address)).ready()).succeedsWithin(PATIENCE);
  }
}
