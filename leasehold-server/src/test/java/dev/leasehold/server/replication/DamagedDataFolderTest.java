package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.Damage;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages each file of one real server in turn, while its two peers run. The logs are left to
 * {@link DamagedFolderTest}, where they are small.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedDataFolderTest {
  /** A server learns these again from the others, or from its cluster file. */
  private static final List<String> MAY_BE_ABSENT = List.of("commit-marks", "group");

  @TempDir Path root;
  private final Map<Address, Server> servers = new HashMap<>();
  private ClusterFile cluster;

  @AfterEach
  void stopAll() {
    servers.values().forEach(Server::abort);
  }

  private Path data(Address server) {
    return root.resolve("data-" + server.port());
  }

  private void start(Address server) throws IOException {
    servers.put(server, Server.start(cluster, server, data(server)));
  }

  private void withTable(Consumer<Table<String>> use) {
    try (Leasehold member =
        Leasehold.builder()
            .coordinators(cluster.coordinators().get(0).toString())
            .timeout(Duration.ofSeconds(60))
            .start()) {
      use.accept(member.table("t", Codecs.string()));
    }
  }

  private void takeSnapshots(Address server) throws Exception {
    for (Object replica : replicasOf(server)) {
      TestGroup.snapshot((Replica<?>) replica);
    }
  }

  @ParameterizedTest(name = "of a coordinator: {0}")
  @ValueSource(booleans = {true, false})
  void everyDamagedFileIsNamedAndTheOtherServersLoseNothing(boolean coordinator) throws Exception {
    List<Address> three = TestPorts.servers(3);
    List<Address> one = TestPorts.servers(1);
    cluster = ClusterFile.create(coordinator ? three : one, 1, List.of(coordinator ? one : three));
    for (Address server : cluster.servers()) {
      start(server);
    }
    servers.values().forEach(server -> server.ready().join());
    withTable(table -> table.put("ada", "a sword"));
    Address victim = three.get(2);
    takeSnapshots(victim);
    while (!Files.exists(data(victim).resolve("commit-marks"))) {
      Thread.sleep(10);
    }
    servers.remove(victim).close();

    List<Path> files = filesOf(victim);
    assertThat(files).anyMatch(file -> file.getParent().endsWith("state"));
    for (Path file : files) {
      byte[] sound = Files.readAllBytes(file);
      for (Damage damage : Damage.values()) {
        if (damage != Damage.ABSENCE || !MAY_BE_ABSENT.contains(file.getFileName().toString())) {
          damage.to(file);
          assertRefusedOrFoundBeforeItIsSent(victim, three.get(0), file, damage);
          Files.write(file, sound);
        }
      }
    }

    for (Path file : files) {
      if (MAY_BE_ABSENT.contains(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
    start(victim);
    servers.get(victim).ready().join();
    withTable(table -> assertThat(table.get("ada")).isEqualTo("a sword"));
    assertThat(servers.values()).noneMatch(server -> server.failure().isDone());
  }

  private List<Path> filesOf(Address server) throws IOException {
    try (Stream<Path> paths = Files.walk(data(server))) {
      return paths
          .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
          .filter(
              path -> !data(server).relativize(path).toString().matches(".*(/log/|/work/|next$).*"))
          .sorted()
          .toList();
    }
  }

  private void assertRefusedOrFoundBeforeItIsSent(
      Address victim, Address peer, Path file, Damage damage) throws Exception {
    if (damage == Damage.FLIPPED_BIT && file.toString().endsWith(".sst")) {
      // A start does not read the tables whole.
      Role<?> shard = roleOf(peer);
      assertThat(shard.checksItself(file)).isTrue();
      assertThatThrownBy(() -> shard.checkFile(file)).hasMessageContaining(file + " is damaged");
    } else {
      String name = file.getFileName().toString();
      assertThatThrownBy(() -> start(victim), "%s of %s", damage, file)
          .hasMessageContaining(data(victim).getFileName().toString())
          .hasMessageContaining(List.of("identity", "group").contains(name) ? "" : name);
    }
  }

  private List<?> replicasOf(Address server) throws ReflectiveOperationException {
    return (List<?>) Stage.field(Server.class, "replicas").get(servers.get(server));
  }

  private Role<?> roleOf(Address server) throws ReflectiveOperationException {
    return ((RoleHost<?>) Stage.field(Replica.class, "host").get(replicasOf(server).get(0))).role();
  }
}
