package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.OutgoingServer;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.log.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class OutgoingServerTest extends ServersOnFolders {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStuckReplaceIsFinishedWithTheEditedFileAlone(boolean betweenItsLists) throws Exception {
    startCluster(3, 0);
    put("kept");
    Address dead = shard.get(0);
    Address successor = TestPorts.servers(1).get(0);
    cluster = cluster.edit(root.resolve("cluster"), file -> file.replacing(dead, successor));
    stop(shard);
    if (betweenItsLists) {
      logBothLists(shard.get(1));
      logBothLists(shard.get(2));
    }
    start(cluster.shards().get(0));

    do {
      output.getBuffer().setLength(0);
      assertThat(run("status")).isOne();
    } while (!output.toString().contains("none serves"));
    assertThat(output.toString()).contains("unfinished replace");
    if (!betweenItsLists) {
      assertThat(output.toString())
          .contains("still list [" + dead + "]")
          .doesNotContain("disks are older");
    }

    ClusterFile own = OutgoingServer.fileFor(dead, cluster);
    assertThat(own.shards()).containsExactly(shard);
    assertThat(OutgoingServer.fileFor(TestPorts.servers(1).get(0), cluster)).isEqualTo(cluster);
    servers.put(dead, Server.start(own, dead, root.resolve("empty")));

    assertThat(run("replace", "--old=" + dead, "--new=" + successor)).isZero();
    stop(List.of(dead));
    assertThat(get()).isEqualTo("kept");
    assertThat(OutgoingServer.fileFor(dead, cluster)).as("once it is replaced").isEqualTo(cluster);
    assertThat(OutgoingServer.fileFor(TestPorts.servers(1).get(0), cluster)).isEqualTo(cluster);
  }

  @Test
  void anOutgoingCoordinatorRunsThePartitionsThatWereAdded() throws Exception {
    List<Address> coordinators = TestPorts.servers(3);
    cluster = ClusterFile.create(coordinators, 1, List.of(TestPorts.servers(1)));
    writeFileAndTicket();
    start(cluster.servers());
    awaitRemembered();
    assertThat(run("set-partitions", "2")).as("%s", output).isZero();
    Address dead = coordinators.get(0);
    Address added = cluster.layout().listedPartition(1).get(0);
    Address successor = TestPorts.servers(1).get(0);
    try (ReplicaClient client = cluster.client()) {
      for (Address replica : cluster.layout().listedPartition(1)) {
        client.awaitCaughtUp(replica, Duration.ofMinutes(1));
      }
      stop(List.of(dead));
      cluster = cluster.edit(root.resolve("cluster"), file -> file.replacing(dead, successor));
      start(List.of(successor));
      client.setReplicas(cluster.coordinators(), Duration.ofMinutes(1));

      Process outgoing =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "server",
                  "--config=" + root.resolve("cluster"),
                  "--listen=" + dead,
                  "--data=" + root.resolve("empty"))
              .redirectErrorStream(true)
              .redirectOutput(root.resolve("outgoing.log").toFile())
              .start();
      try {
        assertThat(client.awaitCaughtUp(added, Duration.ofMinutes(1)).group())
            .isEqualTo("directory-1");
      } finally {
        outgoing.destroyForcibly().waitFor();
      }
    }
  }

  /** Leaves a stopped replica's log as a crash in the middle of the change would. */
  private void logBothLists(Address replica) throws IOException {
    FileLog log =
        new FileLog(data(replica).resolve("shard-0/log"), 1 << 20, Runnable::run, Assertions::fail);
    LogId last = log.getEntry(log.getLastLogIndex()).getId();
    LogEntry both = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    both.setId(new LogId(last.getIndex() + 1, last.getTerm()));
    both.setOldPeers(peers(shard));
    both.setPeers(peers(cluster.shards().get(0)));
    assertThat(log.appendEntry(both)).isTrue();
    log.shutdown();
  }

  private static List<PeerId> peers(List<Address> replicas) {
    return replicas.stream().map(each -> new PeerId(each.host(), each.port())).toList();
  }
}
