package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group must not serve, or overwrite, anything less than the data that it once had. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class LostGroupTest extends ServersOnFolders {
  /**
   * Leaves "new" on two replicas, and restarts those on empty folders beside one that has "old".
   */
  private List<Address> hideTheMajority() throws Exception {
    startCluster(3, 0);
    put("old");

    try (ReplicaClient client = cluster.client()) {
      while (client.statuses(shard).stream().map(ReplicaStatus::appliedIndex).distinct().count()
          > 1) {
        Thread.sleep(20);
      }
    }
    stop(shard.subList(2, 3));
    put("new");
    restartOnOtherFolders(shard.subList(0, 2));
    start(shard.subList(2, 3));
    assertRefusesSaying("Most replicas of shard-0 are empty");
    return shard.subList(0, 2);
  }

  @Test
  void aLaggingReplicaWaitsForAMajorityWhoseVolumesAreNotMounted() throws Exception {
    restartOnOtherFolders(hideTheMajority().subList(0, 1));
    assertThat(get()).isEqualTo("new");
  }

  @Test
  void aFolderThatReturnsAfterItsLossWasAcceptedIsNotOverwritten() throws Exception {
    List<Address> hidden = hideTheMajority();
    assertThat(run("trust-disk", "--server=" + shard.get(2), "--accept-loss")).isZero();
    assertThat(get()).isEqualTo("old");
    servers.values().forEach(server -> server.ready().join());

    restartOnOtherFolders(hidden);
    assertRefusesSaying("hold different histories");
    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isOne();

    wipe(shard.subList(2, 3));
    assertRefusesSaying("their disks are older");
    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isZero();
    assertThat(get()).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aShardWhoseDisksAreAllRolledBackServesNothing(int replicas) throws Exception {
    startCluster(replicas, 0);
    put("old");
    stop(shard);
    for (Address address : shard) {
      Folders.copy(data(address), aside(address));
    }
    start(shard);
    put("new");
    restartOnOtherFolders(shard);
    assertRefusesSaying("their disks are older");
    restartOnOtherFolders(shard);
    assertThat(get()).isEqualTo("new");
  }

  @Test
  void aRolledBackShardWaitsForTheCoordinatorThatKnowsBetter() throws Exception {
    startCluster(1, 0);
    put("old");
    stop(shard);
    Folders.copy(data(shard.get(0)), aside(shard.get(0)));
    start(shard);
    put("new");
    stop(List.of(coordinator));
    restartOnOtherFolders(shard);

    assertRefusesSaying("wait for the coordinators");
    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isOne();
    assertThat(output.toString()).contains("start or rebuild them first");
    start(List.of(coordinator));
    servers.get(coordinator).ready().join();
    assertRefusesSaying("their disks are older");
    restartOnOtherFolders(shard);
    assertThat(get()).isEqualTo("new");
  }

  @Test
  void aLossIsNotAcceptedWhileAMemberCouldShowWhatWasLost() throws Exception {
    startCluster(1, 0);
    try (Leasehold member = Leasehold.builder().coordinators(coordinator.toString()).start()) {
      member.table("t", Codecs.string()).put("key", "value");
      wipe(shard);
      assertRefuses("shard-0");

      assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isOne();
      assertThat(output.toString()).contains("1 still run");
      assertRefuses("shard-0");
    }
  }

  @Test
  void aLoneReplicaWhoseLastWriteIsDamagedDoesNotTakeItForATornOne() throws Exception {
    startCluster(1, 0);
    put("the last write");
    // The mark is on its way to the coordinator.
    Thread.sleep(3000);
    stop(shard);
    for (Path file : Folders.list(data(shard.get(0)).resolve("shard-0/log"))) {
      String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
      int at = bytes.indexOf("the last write");
      if (at >= 0) {
        Files.writeString(file, bytes.substring(0, at), StandardCharsets.ISO_8859_1);
      }
    }
    start(shard);
    assertRefusesSaying("their disks are older");
  }

  @Test
  void theCoordinatorsWaitForTheirMajorityToo() throws Exception {
    List<Address> coordinators = TestPorts.servers(3);
    coordinator = coordinators.get(2);
    cluster = ClusterFile.create(coordinators, 1, List.of());
    writeFileAndTicket();
    start(coordinators);
    servers.values().forEach(server -> server.ready().join());
    restartOnOtherFolders(coordinators.subList(0, 2));
    assertRefusesSaying("Most replicas of leases are empty");
    assertThat(output.toString()).contains("Most replicas of directory-0 are empty");
    restartOnOtherFolders(coordinators.subList(0, 1));
    servers.values().forEach(server -> server.ready().join());
  }

  @Test
  void anotherGroupsFolderIsRefused() throws Exception {
    startCluster(1, 0);
    stopAll();
    Folders.delete(data(coordinator).resolve("directory-0"));
    Folders.copy(data(coordinator).resolve("leases"), data(coordinator).resolve("directory-0"));
    assertThatThrownBy(() -> start(List.of(coordinator))).hasMessageContaining("belongs to leases");
  }

  @Test
  void marksOfFormatOneAreReadAndALaterOneIsRefused() throws Exception {
    startCluster(1, 0);
    stopAll();
    Path file = data(coordinator).resolve("commit-marks");
    Files.writeString(file, "format=2\n");
    assertThatThrownBy(() -> start(List.of(coordinator))).hasMessageContaining("commit-marks");
    Files.writeString(file, "format=1\ncommitted shard-0 8000000000000000000 7\n");
    start(cluster.servers());
    assertRefusesSaying("their disks are older");
  }

  @Test
  void aShardStartedOnTheWrongFoldersServesNothingAndHarmsNothing() throws Exception {
    startCluster(3, 0);
    withTable(table -> table.update("key", absent -> "value"));
    stop(shard);
    for (Address address : shard) {
      Files.move(data(address), root.resolve("old-" + address.port()));
    }
    start(shard);
    assertRefuses("shard-0");

    // Had the empty replicas elected a leader, it could now overwrite the true folders.
    for (Address address : shard.subList(0, 2)) {
      stop(List.of(address));
      Folders.delete(data(address));
      Files.move(root.resolve("old-" + address.port()), data(address));
    }
    start(shard.subList(0, 2));
    assertThat(this.<String>withTable(table -> table.get("key"))).isEqualTo("value");
  }

  @Test
  void aLostShardStartsEmptyOnlyWhenTheLossIsAccepted() throws Exception {
    startCluster(1, 0);
    withTable(table -> table.update("key", absent -> "value"));
    wipe(shard);
    assertThat(run("trust-disk", "--server=" + shard.get(0))).isOne();
    assertRefuses("shard-0");

    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isZero();
    assertThat(this.<String>withTable(table -> table.get("key"))).isNull();
  }

  @Test
  void aShardThatIsLostWithTheCoordinatorWaitsForTheOperatorsWord() throws Exception {
    startCluster(1, 1);
    stop(List.of(coordinator));
    wipe(shard);
    rebuildCoordinator();
    start(List.of(coordinator));
    servers.get(coordinator).ready().join();
    assertRefuses("shard-0");

    String server = "--server=" + shard.get(0);
    assertThat(run("trust-disk", server, "--accept-loss")).isOne();
    assertThat(output.toString()).contains("add --as-listed");
    assertThat(run("trust-disk", server, "--accept-loss", "--as-listed")).isZero();
    put("value");
    assertThat(get()).isEqualTo("value");
  }

  @Test
  void aCoordinatorThatIsRebuiltWithAFileOfRemovedShardsAdmitsMembers() throws Exception {
    startCluster(1, 0);
    put("value");
    ClusterFile old = cluster;
    Address added = TestPorts.servers(1).get(0);
    CompletableFuture<Integer> adding =
        CompletableFuture.supplyAsync(() -> run("add-shard", added.toString()));
    while (!cluster.servers().contains(added)) {
      Thread.sleep(20);
      cluster = ClusterFile.read(root.resolve("cluster"));
    }
    start(List.of(added));
    assertThat(adding.join()).isZero();
    assertThat(run("remove-shard", "0")).isZero();
    stop(List.of(shard.get(0), coordinator));

    Folders.delete(data(coordinator));
    cluster = old.nextGeneration();
    ticket().issue();
    start(List.of(coordinator));
    servers.get(coordinator).ready().join();
    assertThat(get()).isEqualTo("value");
  }

  @Test
  void aPartitionThatIsLostWhileTheLeasesLiveGrantsNothing() throws Exception {
    startCluster(1, 0);
    stop(List.of(coordinator));
    Folders.delete(data(coordinator).resolve("directory-0"));
    start(List.of(coordinator));
    assertRefuses("directory-0");
  }

  @Test
  void foldersOfTheFirstReleaseAreGuardedFromTheirNextStart() throws Exception {
    startCluster(1, 0);
    stopAll();
    for (Address address : cluster.servers()) {
      Files.delete(data(address).resolve(MEMORY));
    }
    start(cluster.servers());
    awaitRemembered();
    wipe(shard);
    assertRefuses("shard-0");
  }
}
