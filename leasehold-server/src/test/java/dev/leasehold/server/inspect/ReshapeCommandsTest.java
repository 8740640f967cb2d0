package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that change the shape, on real servers and disks, while a member writes. */
@Tag("long")
class ReshapeCommandsTest {
  /** Enough for a copy of several pages. */
  private static final int KEYS = 5000;

  @TempDir Path folder;
  private TestCluster cluster;
  private Table<Long> gold;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(folder, 1, Protection.LOOPBACK);
    gold = member();
    writeAll(1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aShardIsAddedAndTheFirstOneRemoved() throws IOException {
    Address added = TestPorts.servers(1).get(0);
    CompletableFuture<Outcome> adding = runBeside("add-shard", added.toString());
    TestCluster.until(() -> file().servers().contains(added) || adding.isDone());
    start(added);
    long round = writeUntil(adding, 1);
    assertThat(adding.join().out()).contains("spread over the shards [0, 1]");
    assertThat(cluster.run("add-shard", added.toString()).status()).isZero();

    Address first = cluster.file.shards().get(0).get(0);
    round = writeUntil(runBeside("remove-shard", "shard-0"), round);
    cluster.servers.remove(first).abort();
    assertThat(file().servers()).doesNotContain(first);

    restartAll();
    assertAll(round);
    assertThat(cluster.run("get", "gold/p7").status()).isZero();
    assertThat(cluster.run("status").status()).isZero();
    assertThat(cluster.run("backup", folder + "/backup").status()).isZero();
    assertThat(cluster.run("remove-shard", "1").err()).contains("at least one must stay");
  }

  @Test
  void aRebuiltCoordinatorLearnsTheMapFromTheShards() throws IOException {
    Address added = TestPorts.servers(1).get(0);
    file().withShard(1, List.of(added)).overwrite(folder.resolve("cluster.properties"));
    start(added);
    assertThat(cluster.run("add-shard", added.toString()).status()).isZero();
    assertThat(cluster.run("remove-shard", "0").status()).isZero();

    cluster.closeMembers();
    cluster.servers.remove(cluster.file.shards().get(0).get(0)).abort();
    Address coordinator = cluster.file.coordinators().get(0);
    cluster.servers.remove(coordinator).abort();
    cluster.servers.put(
        coordinator, Server.start(file().nextGeneration(), coordinator, folder.resolve("empty")));
    assertAll(1);
  }

  @Test
  void partitionsGrowPastThePortsAndShrinkAgain() throws IOException {
    long round = writeUntil(runBeside("set-partitions", "6"), 1);
    assertThat(cluster.run("status").out()).contains("directory-5@");
    round = writeUntil(runBeside("set-partitions", "1"), round);
    Path data = folder.resolve("data-" + cluster.file.coordinators().get(0).port());
    TestCluster.until(() -> !Files.exists(data.resolve("directory-1")));
    round = writeUntil(runBeside("set-partitions", "2"), round);
    TestCluster.until(() -> cluster.json("status").at("/fleet/owned_keys").asInt() == KEYS);

    restartAll();
    assertAll(round);
    assertThat(cluster.run("status").out()).contains("directory-6").doesNotContain("directory-1");
  }

  @Test
  void aMistakeIsNamedAndChangesNothing() {
    assertThat(cluster.run("add-shard", "a:1,b:1").err()).contains("3, 5 or 6");
    assertThat(cluster.run("add-shard", cluster.file.coordinators().get(0).toString()).err())
        .contains("would serve both");
    assertThat(cluster.run("remove-shard", "7").err()).contains("[shard-0]");
    assertThat(cluster.run("set-partitions", "0").err()).contains("from 1 to");
    assertThat(file()).isEqualTo(cluster.file);
  }

  @Test
  void aClusterFileThatCannotBeChangedIsNamedBeforeAnyKeyMoves() throws IOException {
    Address added = TestPorts.servers(1).get(0);
    // Permissions do not stop root, but a folder in the place of the new copy stops everybody.
    Path obstacle = Files.createDirectory(folder.resolve("cluster.properties.next"));
    assertThat(cluster.run("add-shard", added.toString()).err())
        .contains("cluster.properties cannot be changed", "on a copy")
        .doesNotContain("Exception");

    Files.delete(obstacle);
    file().withShard(1, List.of(added)).overwrite(folder.resolve("cluster.properties"));
    Files.createDirectory(obstacle);
    start(added);
    assertThat(cluster.run("add-shard", added.toString()).status()).isZero();
    assertThat(cluster.run("remove-shard", "0").err()).contains("cannot be changed");
    assertThat(LiveGroups.map(file(), Tier.SHARDS).orElseThrow().owners()).containsExactly(0, 1);
  }

  private CompletableFuture<Outcome> runBeside(String command, String argument) {
    return CompletableFuture.supplyAsync(
        () -> cluster.run(command, argument), task -> new Thread(task).start());
  }

  /**
   * Writes every key again and again until the command has succeeded, and returns the last value.
   */
  private long writeUntil(CompletableFuture<Outcome> command, long round) {
    long last = round;
    do {
      writeAll(++last);
    } while (!command.isDone());
    assertThat(command.join().err()).isEmpty();
    return last;
  }

  private void writeAll(long value) {
    for (int from = 0; from < KEYS; from += 500) {
      IntStream.range(from, from + 500)
          .mapToObj(i -> gold.async().put("p" + i, value))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void assertAll(long value) {
    assertThat(member().getAll(IntStream.range(0, KEYS).mapToObj(i -> "p" + i).toList()))
        .hasSize(KEYS)
        .allSatisfy((key, stored) -> assertThat(stored).isEqualTo(value));
  }

  private void restartAll() throws IOException {
    cluster.closeMembers();
    cluster.servers.values().forEach(Server::abort);
    for (Address server : file().servers()) {
      start(server);
    }
  }

  private void start(Address server) throws IOException {
    cluster.servers.put(
        server, Server.start(file(), server, folder.resolve("data-" + server.port())));
  }

  private Table<Long> member() {
    return cluster.member(builder -> builder).table("gold", Codecs.int64());
  }

  private ClusterFile file() {
    try {
      return ClusterFile.read(folder.resolve("cluster.properties"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
