package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.server.inspect.ServerSurvey;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.process.Ticket;
import dev.leasehold.server.process.TicketFile;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.store.ClusterMemory;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an order begins a group, and a start on the wrong folders leaves the true ones usable. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class BeginningTest extends ServersOnFolders {
  @Test
  void serversThatAreAllEmptyBeginNothingOnceTheTicketIsUsed() throws Exception {
    startCluster(1, 0);
    assertThat(root.resolve("cluster.begin")).doesNotExist();
    put("value");

    restartOnOtherFolders(cluster.servers());
    assertRefuses("shard-0");
    assertThat(output.toString()).contains("Every replica of leases is empty");
    assertThat(run("begin")).isOne();
    assertThat(output.toString()).contains("There is no ticket");

    restartOnOtherFolders(shard);
    restartOnOtherFolders(List.of(coordinator));
    assertThat(get()).isEqualTo("value");
  }

  @Test
  void emptyCoordinatorsTakeNoFirstOrderWhileAShardShowsThatTheClusterHasRun() throws Exception {
    startCluster(1, 0);
    put("value");

    ticket().issue();
    restartOnOtherFolders(List.of(coordinator));
    assertRefuses("leases");
    assertThat(ticket().isValid()).isFalse();
    assertThat(run("begin", "--without-ticket")).isOne();
    assertThat(output.toString()).contains("knows that this cluster has begun");

    restartOnOtherFolders(List.of(coordinator));
    assertThat(get()).isEqualTo("value");
  }

  @Test
  void emptyCoordinatorsTakeNoFirstOrderWhileAGatewayShowsThatTheClusterHasRun() throws Exception {
    coordinator = TestPorts.servers(1).get(0);
    List<Address> gateways = TestPorts.servers(1);
    cluster = ClusterFile.create(List.of(coordinator), 1, List.of()).withGateways(gateways);
    writeFileAndTicket();
    CompletableFuture<byte[]> met = new CompletableFuture<>();
    Store.Provider unreachable =
        new Store.Provider() {
          @Override
          public Store open(String id, Duration retention, Executor engine) {
            throw new UncheckedIOException("No database.", new IOException());
          }

          @Override
          public Store open(String id, Duration retention, Executor engine, ClusterMemory memory) {
            met.complete(memory.mark());
            return open(id, retention, engine);
          }
        };
    try (Gateway gateway = new Gateway(cluster, gateways.get(0), null, unreachable)) {
      beginByCommand(List.of(coordinator), false);
      met.join();

      wipe(List.of(coordinator));
      assertThat(run("begin", "--without-ticket")).isOne();
      assertThat(output.toString())
          .contains(gateways.get(0) + " knows that this cluster has begun");
      assertThat(gateway.failure()).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rw-rw-r--", "r--r-----"})
  void whoeverCouldReadTheClusterFileCanReadItAndItsTicketAfterARebuild(String mode)
      throws IOException {
    cluster = ClusterFile.create(TestPorts.servers(1), 1, List.of(TestPorts.servers(1)));
    Path file = root.resolve("cluster");
    cluster.write(file);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
    try {
      Files.setAttribute(file, "unix:uid", 65534);
      Files.setAttribute(file, "unix:gid", 65534);
    } catch (FileSystemException notRoot) {
      // Then only the mode is put to the test.
    }
    String access = "posix:owner,group,permissions";
    Map<String, Object> before = Files.readAttributes(file, access);

    assertThat(run("rebuild-coordinator")).as("%s", output).isZero();

    assertThat(Files.readAttributes(file, access)).isEqualTo(before);
    assertThat(Files.readAttributes(root.resolve("cluster.begin"), access)).isEqualTo(before);
  }

  @ParameterizedTest(name = "with the ticket: {0}")
  @ValueSource(booleans = {true, false})
  void theCommandBeginsAndRebuildsServersThatHaveNoTicket(boolean ticketed) throws Exception {
    List<Address> coordinators = TestPorts.servers(3);
    coordinator = coordinators.get(0);
    cluster = ClusterFile.create(coordinators, 2, List.of(TestPorts.servers(1)));
    writeFileAndTicket();
    beginByCommand(cluster.servers(), ticketed);
    put("value");
    assertThat(run("begin")).isZero();
    assertThat(output.toString()).contains("has begun already");

    stop(coordinators);
    rebuildCoordinator();
    beginByCommand(coordinators, ticketed);
    assertThat(get()).isEqualTo("value");
  }

  private void beginByCommand(List<Address> which, boolean ticketed) throws IOException {
    Ticket none = new TicketFile(root.resolve("elsewhere"), cluster);
    for (Address each : which) {
      servers.put(each, Server.start(cluster, each, data(each), null, null, none));
    }
    if (!ticketed) {
      assertThat(ticket().use()).isTrue();
    }
    assertThat(ticketed ? run("begin") : run("begin", "--without-ticket"))
        .as("%s", output)
        .isZero();
    assertThat(ticket().isValid()).isFalse();
  }

  @Test
  void noGroupOfTheCoordinatorElectsOnOldFoldersThatAnotherGroupSeesThrough() throws Exception {
    startCluster(1, 0);
    try (Leasehold member = Leasehold.builder().coordinators(coordinator.toString()).start()) {
      Table<String> table = member.table("t", Codecs.string());
      table.put("key", "value");
      Folders.copy(data(coordinator).resolve("directory-0"), root.resolve("old-partition"));
      for (int i = 0; i < 10; i++) {
        table.prefer("key" + i);
      }
      stop(List.of(coordinator));
      Folders.copy(data(coordinator), aside(coordinator));
      Folders.delete(data(coordinator).resolve("directory-0"));
      Files.move(root.resolve("old-partition"), data(coordinator).resolve("directory-0"));

      start(List.of(coordinator));
      assertRefusesSaying("Every replica of directory-0 answers, but none serves");
      assertThat(output.toString()).contains("Every replica of leases answers, but none serves");

      restartOnOtherFolders(List.of(coordinator));
      assertThat(get()).isEqualTo("value");
    }
  }

  @Test
  void trustDiskSeesAMemberToWhichARebuiltCoordinatorHasGivenNoLease() throws Exception {
    startCluster(1, 0);
    String[] options = {
      "--accept-loss", "--accept-lost-settings", "--as-listed", "--server=" + shard.get(0)
    };
    try (Leasehold member = Leasehold.builder().coordinators(coordinator.toString()).start()) {
      member.table("t", Codecs.string()).put("key", "value");
      wipe(shard);
      stop(List.of(coordinator));
      rebuildCoordinator();
      start(List.of(coordinator));

      assertThat(run("trust-disk", options)).as("%s", output).isOne();
      assertThat(output.toString()).contains("1 still run");
    }

    assertThat(run("trust-disk", options)).as("%s", output).isZero();
    assertThat(get()).isNull();
  }

  @Test
  void aRebuiltCoordinatorRestartsThoughItsPredecessorsClockWasFarAhead() throws Exception {
    startCluster(1, 0);
    put("value");
    stop(List.of(coordinator));
    haveShardRememberCoordinatorAt(new LogPosition(1L << 62, 7));
    stop(shard);
    rebuildCoordinator();
    start(List.of(coordinator));
    servers.get(coordinator).ready().join();
    start(shard);
    assertThat(get()).isEqualTo("value");

    stop(List.of(coordinator));
    start(List.of(coordinator));

    assertThat(servers.get(coordinator).ready()).succeedsWithin(Duration.ofSeconds(30));
    assertThat(get()).isEqualTo("value");
  }

  private void haveShardRememberCoordinatorAt(LogPosition position) throws Exception {
    List<CommitMark> marks =
        List.of(
            new CommitMark(GroupId.LEASES, position),
            new CommitMark(GroupId.partition(0), position));
    var file = new ServerFacts.FileNumbers(1, 1, 1);
    var facts = new ServerFacts(1, true, file, true, List.of(coordinator), marks, null);
    Path saved = data(shard.get(0)).resolve(MEMORY);
    try (ServerSurvey survey = new ServerSurvey(cluster)) {
      while (!Files.readString(saved).contains("directory-0 " + position.term())) {
        survey.tell(shard.get(0), new Request(0, GroupId.shard(0), facts));
        Thread.sleep(100);
      }
    }
  }

  @ParameterizedTest(name = "after a rebuild: {0}")
  @ValueSource(booleans = {false, true})
  void aShardThatBeganButWasNeverAddedIsAddedOnEmptyFolders(boolean rebuilt) throws Exception {
    startCluster(1, 0);
    put("value");
    List<Address> added = TestPorts.servers(1);
    cluster = cluster.withShard(1, added);
    cluster.overwrite(root.resolve("cluster"));
    start(added);
    try (RegistryCalls registry = new RegistryCalls(cluster)) {
      Group group = cluster.groupsOf(added.get(0)).get(0);
      registry.announce(group);
      registry.awaitBegun(group, Duration.ofMinutes(1));
    }
    while (!Files.readString(data(shard.get(0)).resolve(MEMORY)).contains("shard-1")) {
      Thread.sleep(20);
    }
    wipe(added);
    if (rebuilt) {
      stop(List.of(coordinator));
      rebuildCoordinator();
      start(List.of(coordinator));
      assertThat(get()).isEqualTo("value");
    }

    var adding = CompletableFuture.supplyAsync(() -> run("add-shard", added.get(0).toString()));

    assertThat(adding).as("%s", output).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(0);
    assertThat(get()).isEqualTo("value");
  }

  @Test
  void anEmptyCoordinatorDoesNotVouchForAShardsOldFolder() throws Exception {
    startCluster(1, 0);
    put("old");
    stop(shard);
    Folders.copy(data(shard.get(0)), aside(shard.get(0)));
    start(shard);
    put("new");

    restartOnOtherFolders(cluster.servers());
    assertRefusesSaying("Every replica of shard-0 answers, but none serves");

    restartOnOtherFolders(cluster.servers());
    assertThat(get()).isEqualTo("new");
  }
}
