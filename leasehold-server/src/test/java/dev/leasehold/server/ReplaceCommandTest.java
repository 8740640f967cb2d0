package dev.leasehold.server;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.inspect.ServerSurvey;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.process.Ticket;
import dev.leasehold.server.process.TicketFile;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ServerFacts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real servers are replaced by the command, and the others are not restarted. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class ReplaceCommandTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path root;
  private final Map<Address, Server> servers = new HashMap<>();
  private final List<Address> coordinators = TestPorts.servers(3);
  private final Address shard = TestPorts.servers(1).get(0);
  private ClusterFile cluster = ClusterFile.create(coordinators, 1, List.of(List.of(shard)));

  @AfterEach
  void stopAll() {
    servers.values().forEach(Server::abort);
  }

  @Test
  void aRunningShardTellsCoordinatorsThatHaveAllBeenReplacedHowFarItHasCommitted()
      throws Exception {
    startCluster();
    for (Address dead : coordinators) {
      Address successor = startSuccessorOf(dead);
      assertThat(run("replace", "--old", dead, "--new", successor)).isZero();
    }
    try (Leasehold member = join();
        ReplicaClient client = cluster.client()) {
      // The coordinators also ask, but only after one of their few elections.
      for (long round = 0; round < 5; round++) {
        member.table("gold", Codecs.int64()).put("ada", round);
        long committed = client.status(shard).orElseThrow().appliedIndex();
        for (Address coordinator : cluster.coordinators()) {
          until(
              () ->
                  factsOf(coordinator).marks().stream()
                      .anyMatch(
                          mark -> mark.group().isShard() && mark.position().index() >= committed));
        }
      }
    }
  }

  @Test
  void aShardThatRestartsWithAnOldFileLearnsWhereTheCoordinatorsAre() throws Exception {
    ClusterFile retired = replaceEveryCoordinator();
    servers.remove(shard).abort();

    servers.put(shard, Server.start(retired, shard, root.resolve("data-" + shard.port())));

    assertThat(servers.get(shard).ready()).succeedsWithin(PATIENCE);
  }

  @Test
  void retiredCoordinatorsThatStartWhileNoShardAnswersAdmitNobody() throws Exception {
    ClusterFile retired = replaceEveryCoordinator();
    servers.remove(shard).abort();
    for (Address host : coordinators) {
      Ticket none = new TicketFile(root.resolve("cluster"), retired);
      Path empty = root.resolve("again-" + host.port());
      servers.put(host, Server.start(retired, host, empty, null, null, none));
    }
    assertAdmitsNobody(coordinators.get(0));

    start(shard);
    servers.get(shard).ready().join();
    assertAdmitsNobody(coordinators.get(0));

    // Had they begun, and the shard passed their marks on, the real ones would seem rolled back.
    cluster.coordinators().forEach(real -> servers.remove(real).abort());
    for (Address real : cluster.coordinators()) {
      start(real);
    }
    cluster.coordinators().forEach(real -> servers.get(real).ready().join());
  }

  /** Waits for longer than a new coordinator keeps its first member waiting. */
  private static void assertAdmitsNobody(Address coordinator) {
    LeaseholdBuilder member =
        Leasehold.builder()
            .coordinators(coordinator.toString())
            .startTimeout(Duration.ofSeconds(7));
    assertThatThrownBy(() -> member.start().close()).hasMessageContaining("admit");
  }

  /** Returns the cluster file from before. */
  private ClusterFile replaceEveryCoordinator() throws Exception {
    startCluster();
    ClusterFile retired = cluster;
    for (Address dead : coordinators) {
      assertThat(run("replace", "--old", dead, "--new", startSuccessorOf(dead))).isZero();
    }
    until(() -> Collections.disjoint(factsOf(shard).coordinators(), coordinators));
    return retired;
  }

  @Test
  void retiredCoordinatorsThatComeBackEmptyBeginOnlyAfterARebuild() throws Exception {
    ClusterFile retired = replaceEveryCoordinator();
    cluster.coordinators().forEach(real -> servers.remove(real).abort());

    for (Address host : coordinators) {
      servers.put(host, Server.start(retired, host, root.resolve("again-" + host.port())));
    }
    // Longer than a new group takes to elect its first leader.
    Thread.sleep(4000);
    try (ReplicaClient client = retired.client()) {
      for (Group group : retired.groupsOf(coordinators.get(0))) {
        assertThat(client.statuses(group.replicas())).allMatch(ReplicaStatus::isUnused);
      }
    }
    coordinators.forEach(host -> assertThat(servers.get(host).ready()).isNotDone());

    coordinators.forEach(host -> servers.remove(host).abort());
    for (Address host : coordinators) {
      servers.put(
          host,
          Server.start(retired.nextGeneration(), host, root.resolve("rebuilt-" + host.port())));
    }
    coordinators.forEach(host -> servers.get(host).ready().join());
  }

  @Test
  void anAddedPartitionIsReplacedThoughNoCoordinatorAnswersAtFirst() throws Exception {
    startCluster();
    assertThat(run("set-partitions", 2)).isZero();
    Address dead = coordinators.get(0);
    coordinators.forEach(each -> servers.remove(each).abort());
    Address successor = TestPorts.servers(1).get(0);
    ClusterFile before = cluster;
    CompletableFuture<Integer> status =
        CompletableFuture.supplyAsync(() -> run("replace", "--old", dead, "--new", successor));
    // Longer than the command would wait for a map.
    Thread.sleep(5000);

    for (Address coordinator : coordinators) {
      start(coordinator);
    }
    cluster = before.replacing(dead, successor);
    start(successor);
    assertThat(status.join()).isZero();

    try (ReplicaClient client = cluster.client()) {
      List<Address> added = cluster.layout().listedPartition(1);
      assertThat(client.status(added.get(0)).map(ReplicaStatus::state).orElseThrow())
          .isNotEqualTo(ReplicaStatus.State.CATCHING_UP);
      assertThat(client.status(client.awaitLeader(added, PATIENCE)).orElseThrow().replicas())
          .containsExactlyInAnyOrderElementsOf(added);
    }
  }

  @Test
  void anOldCopyOfTheFileDoesNotUndoAnEarlierReplacement() throws Exception {
    startCluster();
    String copy = Files.readString(root.resolve("cluster"));
    Address first = coordinators.get(0);
    assertThat(run("replace", "--old", first, "--new", startSuccessorOf(first))).isZero();
    Files.writeString(root.resolve("cluster"), copy);

    for (Address old : coordinators) {
      assertThat(run("replace", "--old", old, "--new", TestPorts.servers(1).get(0))).isOne();
    }
    assertThat(root.resolve("cluster")).hasContent(copy);
  }

  @Test
  void noReplacementBeginsWhileTheFileHoldsAnUnfinishedOne() throws Exception {
    startCluster();
    List<Address> successors = TestPorts.servers(2);
    ClusterFile unfinished =
        cluster.edit(
            root.resolve("cluster"),
            file -> file.replacing(coordinators.get(0), successors.get(0)));

    assertThat(run("replace", "--old", coordinators.get(1), "--new", successors.get(1))).isOne();
    assertThat(ClusterFile.read(root.resolve("cluster"))).isEqualTo(unfinished);
  }

  @Test
  void aSuccessorThatDiedHalfWayCanBeReplacedInTurn() throws Exception {
    startCluster();
    Address halfWay = startSuccessorOf(coordinators.get(0));
    try (ReplicaClient client = cluster.client()) {
      client.setReplicas(cluster.groups().get(0).replicas(), PATIENCE);
      client.awaitCaughtUp(halfWay, PATIENCE);
    }
    ClusterFile edited = cluster;
    ClusterFile.read(root.resolve("cluster")).edit(root.resolve("cluster"), file -> edited);

    assertThat(run("replace", "--old", halfWay, "--new", startSuccessorOf(halfWay))).isZero();
  }

  @Test
  void aGroupThatHasLostMostOfItsHostsIsRescuedAsTheManualSays() throws Exception {
    List<Address> hosts = TestPorts.servers(3);
    cluster = ClusterFile.create(coordinators.subList(0, 1), 1, List.of(hosts));
    startCluster();
    try (Leasehold member = join()) {
      member.table("gold", Codecs.int64()).put("ada", 7L);
    }
    try (ReplicaClient client = cluster.client()) {
      Address leader = client.awaitLeader(hosts, PATIENCE);
      long written = client.status(leader).orElseThrow().appliedIndex();
      until(() -> client.status(hosts.get(0)).orElseThrow().appliedIndex() >= written);
      hosts.subList(1, 3).forEach(dead -> servers.remove(dead).abort());
      until(() -> client.status(hosts.get(0)).orElseThrow().state() != ReplicaStatus.State.LEADER);
    }

    List<Thread> commands = new ArrayList<>();
    try {
      for (Address dead : hosts.subList(1, 3)) {
        Address successor = TestPorts.servers(1).get(0);
        Thread command = new Thread(() -> run("replace", "--old", dead, "--new", successor));
        commands.add(command);
        command.start();
        while (!Files.readString(root.resolve("cluster")).contains(successor.toString())) {
          Thread.sleep(20);
        }
        cluster = cluster.replacing(dead, successor);
      }
    } finally {
      for (Thread command : commands) {
        command.interrupt();
        command.join();
      }
    }
    for (Address successor : cluster.shards().get(0).subList(1, 3)) {
      start(successor);
    }
    // It refuses until the closed member's lease has ended.
    String gone = "--gone=" + hosts.get(1) + "," + hosts.get(2);
    until(() -> run("trust-disk", "--server", hosts.get(0), "--accept-loss", gone) == 0);

    try (Leasehold member = join()) {
      assertThat(member.table("gold", Codecs.int64()).get("ada")).isEqualTo(7);
    }
  }

  private Leasehold join() {
    return Leasehold.builder()
        .coordinators(cluster.coordinators().get(0).toString())
        .timeout(PATIENCE)
        .start();
  }

  private void startCluster() throws IOException {
    cluster.write(root.resolve("cluster"));
    for (Address address : cluster.servers()) {
      start(address);
    }
    servers.values().forEach(server -> server.ready().join());
  }

  private Address startSuccessorOf(Address dead) throws IOException {
    servers.remove(dead).abort();
    Address successor = TestPorts.servers(1).get(0);
    cluster = cluster.replacing(dead, successor);
    start(successor);
    return successor;
  }

  private void start(Address address) throws IOException {
    servers.put(address, Server.start(cluster, address, root.resolve("data-" + address.port())));
  }

  private int run(String command, Object... options) {
    List<String> args = new ArrayList<>(List.of(command, "--config=" + root.resolve("cluster")));
    List.of(options).forEach(option -> args.add(option.toString()));
    return Main.commandLine().execute(args.toArray(String[]::new));
  }

  private ServerFacts factsOf(Address server) {
    try (ServerSurvey survey = new ServerSurvey(cluster)) {
      return survey.ask().get(server);
    }
  }
}
