package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class OldFileTest {
  @Test
  void aReplacedServerThatStillRunsDoesNotStandInForItsSuccessor(@TempDir Path folder)
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 3, Protection.LOOPBACK)) {
      Path file = folder.resolve("cluster.properties");
      String oldText = Files.readString(file);
      Address old = cluster.file.shards().get(0).get(0);
      Address successor = TestPorts.servers(1).get(0);
      ClusterFile replaced = cluster.file.replacing(old, successor);
      cluster.servers.put(successor, Server.start(replaced, successor, folder.resolve("new")));
      assertThat(cluster.run("replace", "--old=" + old, "--new=" + successor).status()).isZero();
      cluster.servers.remove(successor).abort();

      Files.writeString(file, oldText);
      TestCluster.Outcome status;
      do {
        status = cluster.run("status");
      } while (status.status() == 1);
      assertThat(status.out()).contains("is degraded", "shard-0 is at", successor.toString());
    }
  }

  @Test
  void aFileThatListsOtherCoordinatorsRebuildsNothingBesideTheLiveOnes(@TempDir Path folder)
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1, Protection.LOOPBACK)) {
      Path file = folder.resolve("cluster.properties");
      Address live = cluster.file.coordinators().get(0);
      ClusterFile old =
          cluster.file.edit(file, present -> present.replacing(live, TestPorts.servers(1).get(0)));

      assertThat(cluster.run("rebuild-coordinator").err()).contains("still answer: [" + live + "]");
      assertThat(ClusterFile.read(file)).isEqualTo(old);
    }
  }
}
