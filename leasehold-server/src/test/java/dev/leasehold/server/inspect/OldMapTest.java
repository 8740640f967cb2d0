package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.process.Server;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Servers come back with the cluster file, or the disks, from before a shard was added. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class OldMapTest {
  private static final List<String> KEYS = IntStream.range(0, 200).mapToObj(i -> "p" + i).toList();

  @TempDir Path folder;
  private TestCluster cluster;
  private Address coordinator;
  private Address first;
  private List<String> moved;
  private List<String> kept;

  /** Leaves 2 in every key, and 1 in every key of the folders "old-shard" and "old-coordinator". */
  @BeforeEach
  void addShard() throws IOException {
    cluster = new TestCluster(folder, 1, Protection.LOOPBACK);
    coordinator = cluster.file.coordinators().get(0);
    first = cluster.file.shards().get(0).get(0);
    putAll(1);
    copy(first, "old-shard");
    copy(coordinator, "old-coordinator");

    Address added = TestPorts.servers(1).get(0);
    ClusterFile present = cluster.file.withShard(1, List.of(added));
    present.overwrite(folder.resolve("cluster.properties"));
    cluster.servers.put(added, Server.start(present, added, folder.resolve("added")));
    assertThat(cluster.run("add-shard", added.toString()).status()).isZero();
    putAll(2);
    RangeMap map = LiveGroups.map(present, Tier.SHARDS).orElseThrow();
    moved = KEYS.stream().filter(key -> map.groupOf(new Key("gold", key)) == 1).toList();
    kept = KEYS.stream().filter(key -> !moved.contains(key)).toList();
    TestCluster.until(() -> Files.exists(data(coordinator).resolve("shard-map")));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anEmptyShardNeverCallsAnotherShardsKeyAbsent() throws IOException {
    restart(first, folder.resolve("empty"));
    acceptLoss(first);

    // A command starts from the cluster file's map, and so asks the first shard.
    assertThat(cluster.run("get", "gold/" + moved.get(0)).status()).isZero();
    assertOnlyTheFirstShardsKeysWereLost(null);
  }

  @Test
  void anEmptyShardKeepsHistoryAgainAndTellsOfTheGap() throws IOException {
    assertThat(cluster.run("keep-history", "gold", "30d").status()).isZero();
    Instant beforeLoss = Instant.now();
    restart(first, folder.resolve("empty"));
    acceptLoss(first);

    String key = "gold/" + kept.get(0);
    assertThat(cluster.run("put", key, "--int64=7").status()).isZero();
    assertThat(cluster.run("history", key).out()).contains("-> 7");
    assertThat(cluster.run("restore-key", key, "--dry-run", "--to=" + beforeLoss).err())
        .contains("reaches back to");
  }

  @Test
  void aRolledBackShardGivesUpTheKeysThatHaveMovedSince() throws IOException {
    restart(first, folder.resolve("old-shard"));
    acceptLoss(first);
    assertOnlyTheFirstShardsKeysWereLost(1L);
  }

  @Test
  void aShardWhoseRollbackOnlyTheMapShowsServesAndDeletesNothingUntilTold() throws IOException {
    List<Address> all = List.copyOf(cluster.servers.keySet());
    cluster.servers.values().forEach(Server::abort);
    Path added = folder.resolve("added");
    for (Path data : List.of(data(coordinator), added, folder.resolve("old-shard"))) {
      Files.deleteIfExists(data.resolve("commit-marks"));
    }
    restart(coordinator, data(coordinator));
    restart(first, folder.resolve("old-shard"));
    for (Address server : all) {
      if (!cluster.file.servers().contains(server)) {
        ClusterFile present = ClusterFile.read(folder.resolve("cluster.properties"));
        cluster.servers.put(server, Server.start(present, server, added));
      }
    }
    cluster.servers.values().forEach(server -> server.ready().join());

    assertThat(cluster.run("status").out()).contains("is down", "shard-0 has lost the record");
    assertThat(cluster.run("get", "gold/" + moved.get(0)).err()).contains("did not answer");
    assertThat(cluster.run("trust-disk", "--server=" + first, "--accept-loss").status()).isZero();
    assertOnlyTheFirstShardsKeysWereLost(1L);
    assertThat(cluster.run("get", "gold/" + kept.get(1), "--json").out())
        .containsPattern("\"version\" ?: ?\\d{16}");
  }

  @Test
  void aCoordinatorThatIsRebuiltWithTheOldFileHearsOfTheAddedShard() throws IOException {
    cluster.servers.remove(coordinator).abort();
    cluster.servers.put(
        coordinator,
        Server.start(cluster.file.nextGeneration(), coordinator, folder.resolve("rebuilt")));
    restart(first, folder.resolve("empty"));
    cluster.servers.get(coordinator).ready().join();
    acceptLoss(first);
    assertOnlyTheFirstShardsKeysWereLost(null);
  }

  @Test
  void aLostShardIsNotTrustedBeforeARebuiltCoordinatorHasHeardTheAddedOne() throws IOException {
    cluster.servers.values().forEach(Server::abort);
    ClusterFile rebuilt = ClusterFile.read(folder.resolve("cluster.properties")).nextGeneration();
    cluster.servers.put(coordinator, Server.start(rebuilt, coordinator, folder.resolve("rebuilt")));
    restart(first, folder.resolve("empty"));
    cluster.servers.get(coordinator).ready().join();

    assertThat(cluster.run("trust-disk", "--server=" + first, "--accept-loss", "--as-listed").err())
        .contains("has not heard which keys shard-1 has");
    assertThat(cluster.servers.get(first).ready()).isNotDone();
  }

  @Test
  void aRebuildMendsAPartitionThatHasMissedAMove() throws IOException {
    assertThat(cluster.run("set-partitions", "3").status()).isZero();
    cluster.servers.get(coordinator).abort();
    Path partition = data(coordinator).resolve("directory-0");
    Folders.delete(partition);
    Folders.copy(folder.resolve("old-coordinator/directory-0"), partition);
    restart(coordinator, data(coordinator));
    TestCluster.until(() -> cluster.run("status").out().contains("Every replica of directory-0"));

    cluster.servers.remove(coordinator).abort();
    ClusterFile rebuilt = ClusterFile.read(folder.resolve("cluster.properties")).nextGeneration();
    cluster.servers.put(coordinator, Server.start(rebuilt, coordinator, folder.resolve("rebuilt")));
    TestCluster.until(() -> cluster.run("status").status() == 0);
    putAll(3);
    assertThat(member().getAll(KEYS).values()).hasSize(KEYS.size()).containsOnly(3L);
  }

  @Test
  void statusNamesAClusterFileThatLacksAShard() throws IOException {
    cluster.file.write(folder.resolve("old.properties"));
    Files.delete(folder.resolve("cluster.properties"));
    Files.move(folder.resolve("old.properties"), folder.resolve("cluster.properties"));
    assertThat(cluster.run("status").out()).contains("lacks shard-1").doesNotContain("healthy");
  }

  private void assertOnlyTheFirstShardsKeysWereLost(Long left) {
    Table<Long> gold = member();
    gold.put(kept.get(0), 5L);
    assertThat(gold.getAll(moved).values()).hasSize(moved.size()).containsOnly(2L);
    assertThat(gold.get(kept.get(1))).isEqualTo(left);
    assertThat(gold.keys("", null, 1000).items()).containsAll(moved).doesNotHaveDuplicates();
    assertThat(cluster.run("status").status()).isZero();
  }

  private void acceptLoss(Address server) {
    // An order that comes before the server has heard of the loss only lets it vote.
    TestCluster.until(() -> cluster.run("status").out().contains("Every replica of shard-0"));
    assertThat(
            cluster
                .run("trust-disk", "--server=" + server, "--accept-loss", "--as-listed")
                .status())
        .isZero();
    cluster.servers.get(server).ready().join();
  }

  private void putAll(long value) {
    member().putAll(KEYS.stream().collect(Collectors.toMap(Function.identity(), key -> value)));
    cluster.closeMembers();
  }

  private Table<Long> member() {
    return cluster
        .member(builder -> builder.timeout(Duration.ofSeconds(60)))
        .table("gold", Codecs.int64());
  }

  private void copy(Address server, String name) throws IOException {
    cluster.servers.get(server).abort();
    Folders.copy(data(server), folder.resolve(name));
    restart(server, data(server));
    cluster.servers.get(server).ready().join();
  }

  /** Starts a server with the cluster file from before the shard was added. */
  private void restart(Address server, Path data) throws IOException {
    cluster.servers.get(server).abort();
    cluster.servers.put(server, Server.start(cluster.file, server, data));
  }

  private Path data(Address server) {
    return folder.resolve("data-" + server.port());
  }
}
