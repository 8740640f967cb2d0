package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.Main;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class AddedPartitionsTest {
  @TempDir Path root;
  private final Map<Address, Server> servers = new HashMap<>();
  private ClusterFile cluster =
      ClusterFile.create(TestPorts.servers(3), 1, List.of(TestPorts.servers(1)));

  @AfterEach
  void stopAll() {
    servers.values().forEach(Server::abort);
  }

  private Path data(Address server) {
    return root.resolve("data-" + server.port());
  }

  private Server start(Address server) throws IOException {
    servers.put(server, Server.start(cluster, server, data(server)));
    return servers.get(server);
  }

  @BeforeEach
  void startAll() throws IOException {
    cluster.write(root.resolve("cluster"));
    for (Address server : cluster.servers()) {
      start(server);
    }
    servers.values().forEach(server -> server.ready().join());
  }

  private int run(String command, String... options) {
    Stream<String> first = Stream.of(command, "--config=" + root.resolve("cluster"));
    return Main.commandLine()
        .execute(Stream.concat(first, Stream.of(options)).toArray(String[]::new));
  }

  private void replace(Address dead) throws IOException {
    servers.remove(dead).abort();
    Address successor = TestPorts.servers(1).get(0);
    cluster = cluster.replacing(dead, successor);
    start(successor);
    assertThat(run("replace", "--old=" + dead, "--new=" + successor)).isZero();
    servers.get(successor).ready().join();
  }

  @Test
  void anEmptyCoordinatorCopiesThemFromPeersThatCameLater() throws IOException {
    assertThat(run("set-partitions", "2")).isZero();
    List<Address> first = cluster.coordinators();
    replace(first.get(1));
    replace(first.get(2));

    servers.get(first.get(0)).abort();
    Folders.delete(data(first.get(0)));
    start(first.get(0)).ready().join();

    assertThat(servers.get(first.get(0)).vitals()).containsKey("directory-1");
  }

  /**
   * The leader's cluster file is from before the replacement, so it logs the dead server and not
   * its successor. A coordinator that starts empty reads that list before it has caught up.
   */
  @Test
  void aLoggedListThatNamesAReplacedServerMisleadsNoEmptyCoordinator() throws IOException {
    ClusterFile before = cluster;
    Address founder = before.coordinators().get(0);
    replace(before.coordinators().get(2));
    Address successor = cluster.coordinators().get(2);
    assertThat(run("set-partitions", "2")).isZero();

    for (Address emptied : List.of(founder, successor)) {
      servers.get(emptied).abort();
      Folders.delete(data(emptied));
      ClusterFile own = emptied.equals(founder) ? before : cluster;
      servers.put(emptied, Server.start(own, emptied, data(emptied)));
      servers.get(emptied).ready().join();

      assertThat(servers.get(emptied).vitals()).containsKey("directory-1");
      assertThat(data(emptied).resolve("directory-1/refilling")).doesNotExist();
    }
    // The two that were emptied are now the only majority that could hand the partition's keys on.
    servers.remove(before.coordinators().get(1)).abort();
    assertThat(run("set-partitions", "1")).isZero();
  }

  @Test
  void oneThatACoordinatorDiedOfBeginsWithItsSuccessor() throws IOException {
    Address dying = cluster.coordinators().get(2);
    Files.createFile(data(dying).resolve("directory-1"));
    CompletableFuture<Integer> adding =
        CompletableFuture.supplyAsync(() -> run("set-partitions", "2"));
    servers.get(dying).failure().join();

    replace(dying);

    assertThat(adding.join()).isZero();
  }

  @Test
  void anEmptyCoordinatorIsReadyOnlyOnceItHasCopiedThem() throws IOException {
    assertThat(run("set-partitions", "3")).isZero();

    for (Address coordinator : cluster.coordinators()) {
      servers.get(coordinator).close();
      Folders.delete(data(coordinator));
      Server empty = start(coordinator);
      empty.ready().join();

      assertThat(empty.vitals()).containsKeys("directory-1", "directory-2");
      assertThat(data(coordinator).resolve("directory-2/refilling")).doesNotExist();
    }
  }
}
