package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator whose file has another number of partitions would give keys a second owner. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class EditedDirectoriesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path root;
  private final Map<Address, Server> servers = new HashMap<>();

  @AfterEach
  void stopAll() {
    servers.values().forEach(Server::abort);
  }

  @ParameterizedTest
  @CsvSource({"1,true", "3,true", "1,false"})
  void anEmptyCoordinatorWithAnotherNumberNeverServes(int number, boolean hasRun) throws Exception {
    List<Address> coordinators = TestPorts.servers(3);
    Address odd = coordinators.get(0);
    ClusterFile cluster = ClusterFile.create(coordinators, 2, List.of());
    Path file = root.resolve("cluster");
    cluster.write(file);
    Files.writeString(
        file, Files.readString(file).replace("directories=2", "directories=" + number));
    for (Address coordinator : coordinators.subList(hasRun ? 0 : 1, 3)) {
      start(cluster, coordinator, "own");
    }
    if (hasRun) {
      servers.values().forEach(server -> server.ready().join());
    }

    Server edited = start(ClusterFile.read(file), odd, "empty");
    if (hasRun) {
      assertThat(edited.ready()).failsWithin(PATIENCE);
      assertThat(edited.failure().join())
          .hasMessageContaining(
              "directories=" + number + ", but another coordinator's has directories=2");
    } else {
      // No folder says yet which file is right. A new group elects its leader sooner than this.
      Thread.sleep(4000);
      assertThat(servers.values()).noneMatch(server -> server.ready().isDone());
    }

    start(cluster, odd, "empty again");
    assertThat(servers.values())
        .allSatisfy(server -> assertThat(server.ready()).succeedsWithin(PATIENCE));
  }

  private Server start(ClusterFile file, Address address, String folder) throws IOException {
    if (servers.containsKey(address)) {
      servers.remove(address).abort();
    }
    servers.put(address, Server.start(file, address, root.resolve(folder + address.port())));
    return servers.get(address);
  }
}
