package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.LinkFilter;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("long")
class FailingClusterTest {
  @Test
  void aFollowerWhoseRaftLinkIsCutIsNotHealthy(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 3, Protection.LOOPBACK);
        ReplicaClient client = cluster.file.client()) {
      List<Address> shard = cluster.file.shards().get(0);
      Address leader = client.awaitLeader(shard, Duration.ofSeconds(60));
      Address cut = shard.get(shard.get(0).equals(leader) ? 1 : 0);
      int raftPort = cut.port() + Replica.RAFT_PORT_OFFSET;
      LinkFilter.set((peer, outgoing) -> peer.port() != raftPort);
      try {
        TestCluster.until(
            () -> {
              TestCluster.Outcome status = cluster.run("status");
              return status.status() == 3
                  && (status.out() + status.err()).contains("[" + cut + "] do not hear");
            });
      } finally {
        LinkFilter.set(null);
      }
      TestCluster.until(() -> cluster.run("status").status() == 0);
    }
  }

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

  @Test
  void aMemberThatAloneHasLostTheStoreShowsInStatus(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1, Protection.LOOPBACK)) {
      Leasehold member = cluster.member(builder -> builder);
      member.table("t", Codecs.string()).put("a", "sword");
      String address = cluster.json("members").at("/members/0/address").asText();
      LinkFilter.set(
          (peer, outgoing) ->
              !peer.toString().equals(address)
                  || !Thread.currentThread().getName().contains("shard-0"));
      try {
        var unused = member.table("t", Codecs.string()).async().put("a", "shield");
        TestCluster.until(() -> !member.problems().isEmpty());

        TestCluster.Outcome status = cluster.run("status");

        assertThat(status.out()).contains(address + ": The store has left its calls unanswered");
        assertThat(status.status()).isEqualTo(3);
      } finally {
        LinkFilter.set(null);
      }
      TestCluster.until(() -> cluster.run("status").status() == 0);
    }
  }
}
