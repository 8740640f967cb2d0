package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real groups grow to six by the command. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class GrowCommandTest extends ServersOnFolders {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aShardGrowsUnderWritesAndThenSurvivesAZoneAndARestartWithTheOldFile(int size)
      throws Exception {
    startCluster(size, 0);
    ClusterFile before = cluster;
    try (Leasehold member =
        Leasehold.builder().coordinators(coordinator.toString()).timeout(PATIENCE).start()) {
      Table<Long> gold = member.table("gold", Codecs.int64());
      CompletableFuture<Integer> status = grow("shard-0", TestPorts.servers(6 - size));
      long deposits = 0;
      for (; !status.isDone(); deposits++) {
        gold.update("ada", old -> old == null ? 1 : old + 1);
      }
      assertThat(status.join()).as("%s", output).isZero();

      stop(shard.subList(0, 3));
      cluster = before;
      start(shard.subList(2, 3));

      assertThat(gold.update("ada", old -> old + 1)).isEqualTo(deposits + 1);
    }
  }

  @Test
  void theCoordinatorGrowsWithItsAddedPartitions() throws Exception {
    startCoordinators();
    assertThat(run("set-partitions", "2")).isZero();

    assertThat(grow("coordinator", TestPorts.servers(3)).join()).as("%s", output).isZero();

    assertThat(LiveGroups.ask(cluster).of(Group.Kind.DIRECTORY)).hasSize(2);
    assertThat(run("status")).as("%s", output).isZero();
    stop(cluster.coordinators().subList(1, 3));
    put("served");
  }

  @Test
  void aGroupRestartsWithTheEditedFileOnceOneOfItsNewServersRuns() throws Exception {
    startCluster(3, 0);
    put("kept");
    List<Address> added = editOnly(shard.get(0));

    stop(shard);
    start(shard);
    start(added.subList(0, 1));

    assertThat(get()).isEqualTo("kept");
    start(added.subList(1, 3));
    assertThat(run("status")).isEqualTo(3);
    assertThat(output.toString()).contains("finish the grow");
    assertThat(run("grow", "shard-0", text(added))).as("%s", output).isZero();
    assertThat(run("status")).isZero();
  }

  @Test
  void theFirstServersFindANewLeaderThoughTheirFileIsFromBefore() throws Exception {
    startCluster(3, 0);
    ClusterFile before = cluster;
    List<Address> added = TestPorts.servers(3);
    assertThat(grow("shard-0", added).join()).isZero();
    stop(shard.subList(0, 2));
    put("only a new server can lead with this");

    cluster = before;
    wipe(shard.subList(2, 3));
    start(shard.subList(0, 2));

    shard.forEach(first -> assertThat(servers.get(first).ready()).succeedsWithin(PATIENCE));
    assertThat(get()).isEqualTo("only a new server can lead with this");
  }

  @Test
  void aNewCoordinatorThatDiedHalfWayCanBeReplaced() throws Exception {
    startCoordinators();
    List<Address> added = editOnly(coordinator);
    start(added);
    try (ReplicaClient client = cluster.client()) {
      ReplicaChange.adding(client, cluster.groups().get(0), added).make(PATIENCE);
    }
    stop(added.subList(0, 1));
    Address successor = TestPorts.servers(1).get(0);
    cluster = cluster.replacing(added.get(0), successor);
    start(List.of(successor));

    assertThat(run("replace", "--old=" + added.get(0), "--new=" + successor)).isZero();

    assertThat(run("status")).as("%s", output).isZero();
  }

  @Test
  void aMistakeChangesNothing() throws Exception {
    startCluster(3, 1);
    List<Address> free = TestPorts.servers(5);

    assertRefuses("is not one of [coordinator, shard-0, shard-1]", "shard-2", free.subList(0, 3));
    assertRefuses("from three or five servers to six", "shard-0", free.subList(0, 2));
    assertRefuses("from three or five servers to six", "shard-1", free);
    assertRefuses("would serve both", "shard-0", List.of(free.get(0), free.get(1), coordinator));
    editOnly(shard.get(0));
    assertRefuses("If an earlier grow was stopped", "shard-0", free.subList(0, 3));
  }

  @Test
  void anOldCopyOfTheFileDoesNotUndoAGrowth() throws Exception {
    startCluster(3, 0);
    ClusterFile before = cluster;
    assertThat(grow("shard-0", TestPorts.servers(3)).join()).isZero();
    cluster = before;
    before.overwrite(root.resolve("cluster"));

    assertRefuses("Use the servers' own file", "shard-0", TestPorts.servers(3));
  }

  private void assertRefuses(String reason, String group, List<Address> added) throws IOException {
    output.getBuffer().setLength(0);
    assertThat(run("grow", group, text(added))).isOne();
    assertThat(output.toString()).contains(reason);
    assertThat(ClusterFile.read(root.resolve("cluster"))).isEqualTo(cluster);
  }

  private void startCoordinators() throws Exception {
    cluster = ClusterFile.create(TestPorts.servers(3), 1, List.of(TestPorts.servers(1)));
    coordinator = cluster.coordinators().get(0);
    writeFileAndTicket();
    start(cluster.servers());
    awaitRemembered();
  }

  /** Runs the command, and starts the new servers once it has edited the file. */
  private CompletableFuture<Integer> grow(String group, List<Address> added) throws Exception {
    CompletableFuture<Integer> status =
        CompletableFuture.supplyAsync(
            () -> run("grow", group, text(added)), task -> new Thread(task).start());
    while (!cluster.servers().containsAll(added)) {
      assertThat(status).as("%s", output).isNotDone();
      Thread.sleep(20);
      cluster = ClusterFile.read(root.resolve("cluster"));
    }
    start(added);
    return status;
  }

  /** Leaves what a command does that is stopped after its edit, and returns the new servers. */
  private List<Address> editOnly(Address server) throws IOException {
    List<Address> added = TestPorts.servers(3);
    Group group = cluster.groupsOf(server).get(0);
    cluster =
        cluster.withServers(
            group, Stream.concat(group.replicas().stream(), added.stream()).toList());
    cluster.overwrite(root.resolve("cluster"));
    return added;
  }

  private static String text(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}
