package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.OutgoingServer;
import dev.leasehold.server.process.Server;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutgoingServerTest extends ServersOnFolders {
  @Test
  void aStuckReplaceIsFinishedWithTheEditedFileAlone() throws Exception {
    startCluster(3, 0);
    put("kept");
    Address dead = shard.get(0);
    Address successor = TestPorts.servers(1).get(0);
    cluster = cluster.edit(root.resolve("cluster"), file -> file.replacing(dead, successor));
    stop(shard);
    start(cluster.shards().get(0));

    ClusterFile own = OutgoingServer.fileFor(dead, cluster);
    servers.put(dead, Server.start(own, dead, root.resolve("empty")));

    assertThat(run("replace", "--old=" + dead, "--new=" + successor)).isZero();
    stop(List.of(dead));
    assertThat(get()).isEqualTo("kept");
    assertThat(OutgoingServer.fileFor(dead, cluster)).as("once it is replaced").isEqualTo(cluster);
    assertThat(OutgoingServer.fileFor(TestPorts.servers(1).get(0), cluster)).isEqualTo(cluster);
  }
}
