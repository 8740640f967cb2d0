package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Zones;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No edit of a cluster file's shard lines makes a stored key look absent. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class EditedShardsTest {
  private static final List<String> KEYS = IntStream.range(0, 12).mapToObj(i -> "k" + i).toList();

  @TempDir Path root;

  private final Map<Address, Server> servers = new HashMap<>();
  private final Address coordinator = TestPorts.servers(1).get(0);
  private final List<Address> shards = TestPorts.servers(3);
  private final ClusterFile cluster =
      ClusterFile.create(
          List.of(coordinator), 1, shards.subList(0, 2).stream().map(List::of).toList());

  @BeforeEach
  void fillTwoShards() throws IOException {
    for (Address server : cluster.servers()) {
      start(cluster, server, "own");
    }
    try (Leasehold member = member(Duration.ofSeconds(60))) {
      KEYS.forEach(key -> table(member).put(key, 500L));
    }
  }

  @AfterEach
  void stopAll() {
    servers.values().forEach(Server::abort);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aCoordinatorWithAnotherNumberOfShardsStopsOnAnyFolder(int count) throws IOException {
    ClusterFile edited = edited(IntStream.range(0, count).toArray());
    assertThatThrownBy(() -> start(edited, coordinator, "own"))
        .hasMessageContaining("shard lines back")
        .hasMessageNotContaining("empty");

    assertThat(start(edited, coordinator, "empty").failure().join())
        .hasMessageContaining("lists " + count + " shards");

    start(cluster, coordinator, "own");
    try (Leasehold member = member(Duration.ofSeconds(60))) {
      assertThat(KEYS).map(table(member)::get).containsOnly(500L);
    }
  }

  @Test
  void anAddedShardDoesNotBeginWhileThoseThatKnowBetterAreDown() throws Exception {
    stopAll();
    ClusterFile edited = edited(0, 1, 2);
    start(edited.nextGeneration(), coordinator, "empty").ready().join();
    Server added = start(edited, shards.get(2), "own");
    Thread.sleep(2500);
    assertThat(added.ready()).isNotDone();

    start(cluster, shards.get(0), "own");
    assertThat(added.failure().join()).hasMessageContaining("shard lines back");
  }

  @Test
  void reorderedShardsRedirectAndAreNotBackedUp() throws IOException {
    ClusterFile swapped = edited(1, 0);
    start(swapped, coordinator, "own").ready().join();
    try (Leasehold member = member(Duration.ofSeconds(30))) {
      assertThat(table(member).get("k0")).isEqualTo(500L);
    }
    assertThat(backUp(swapped)).isOne();
    assertThat(Main.commandLine().execute("status", "--config=" + root + "/file")).isOne();
    assertThatThrownBy(() -> start(swapped, shards.get(0), "own"))
        .hasMessageContaining("reordered");
  }

  @Test
  void aBackupWithAShardTooFewIsRefused() throws IOException {
    assertThat(backUp(edited(0))).isOne();
    assertThat(root.resolve("backup")).doesNotExist();
  }

  private int backUp(ClusterFile file) throws IOException {
    file.write(root.resolve("file"));
    return Main.commandLine().execute("backup", "--config=" + root + "/file", root + "/backup");
  }

  private ClusterFile edited(int... order) {
    return new ClusterFile(
        cluster.clusterId(),
        cluster.generation(),
        cluster.coordinators(),
        cluster.directories(),
        IntStream.of(order).mapToObj(i -> List.of(shards.get(i))).toList(),
        order.length,
        cluster.receiptRetention(),
        cluster.protection(),
        List.of(),
        Zones.NONE);
  }

  private Server start(ClusterFile file, Address address, String folder) throws IOException {
    Stream.ofNullable(servers.remove(address)).forEach(Server::abort);
    Server server = Server.start(file, address, root.resolve(folder + address.port()));
    servers.put(address, server);
    return server;
  }

  private Leasehold member(Duration timeout) {
    return Leasehold.builder().coordinators(coordinator.toString()).timeout(timeout).start();
  }

  private static Table<Long> table(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }
}
