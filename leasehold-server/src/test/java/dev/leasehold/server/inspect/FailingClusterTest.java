package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FailingClusterTest {
  @Test
  void commandsWorkOverTlsAndTellOfEachStageOfAnOutage(@TempDir Path folder) throws IOException {
    Path tls = folder.resolve("tls");
    assertThat(Main.commandLine().execute("certs", "--out", tls.toString())).isZero();
    Protection protection =
        Protection.tls(tls.resolve("tls.crt"), tls.resolve("tls.key"), tls.resolve("ca.crt"));
    try (TestCluster cluster = new TestCluster(folder, 3, protection)) {
      cluster.member(builder -> builder).table("t", Codecs.string()).put("a", "sword");
      assertThat(cluster.run("explain", "t/a").out()).contains("serving");
      cluster.closeMembers();
      List<Address> shard = cluster.file.shards().get(0);

      cluster.servers.get(shard.get(0)).close();
      TestCluster.until(() -> cluster.run("status").status() == 3);
      assertThat(cluster.run("get", "t/a").out()).contains("sword");

      cluster.servers.get(shard.get(1)).abort();
      TestCluster.until(() -> cluster.run("status").status() == 1);
      assertThat(cluster.run("status").out()).contains("is down", "No leader in [shard-0]");
      TestCluster.Outcome request = cluster.run("request", "t/a", "x@" + Instant.now());
      assertThat(request.out()).isEmpty();
      assertThat(request.err()).contains("shard-0");

      cluster.servers.values().forEach(Server::abort);
      for (String command : List.of("get", "explain", "evict")) {
        assertThat(cluster.run(command, "t/a").err()).contains("cannot be reached");
      }
      assertThat(cluster.run("members").status()).isOne();
      assertThat(cluster.run("hot-keys").status()).isOne();
    }
  }
}
