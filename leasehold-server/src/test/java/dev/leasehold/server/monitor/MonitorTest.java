package dev.leasehold.server.monitor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("long")
class MonitorTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);

  private final HttpClient client = HttpClient.newHttpClient();
  @TempDir Path folder;

  private String get(Monitor monitor, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + monitor.port() + path)).build();
    HttpResponse<String> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    return response.statusCode() + " " + response.body().strip();
  }

  @Test
  void aStartingServerIsAliveButNotReady() throws IOException {
    try (Monitor monitor = new Monitor(ANY_PORT, folder)) {
      assertThat(get(monitor, "/live")).isEqualTo("200 ok");
      assertThat(get(monitor, "/ready")).isEqualTo("503 starting");
      assertThat(get(monitor, "/health")).startsWith("404");
      assertThatThrownBy(() -> new Monitor(new Address("127.0.0.1", monitor.port()), folder))
          .hasMessageContaining("Cannot serve HTTP");
    }
  }

  @Test
  void silentCallersCannotUseUpTheServersFiles() throws Exception {
    List<Socket> silent = new ArrayList<>();
    try (Monitor monitor = new Monitor(ANY_PORT, folder)) {
      for (int i = 0; i < 300; i++) {
        silent.add(new Socket(InetAddress.getLoopbackAddress(), monitor.port()));
        Thread.sleep(10); // Its backlog holds three.
      }
      Socket last = silent.get(silent.size() - 1);
      // Without a bound it would be kept for half a minute.
      last.setSoTimeout(25_000);
      assertThat(last.getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  /** An open bug. Each check also shows that the callers before it have been accepted. */
  @Test
  void silentCallersWhoKeepComingFailAHealthCheck() throws Exception {
    Deque<Socket> silent = new ArrayDeque<>();
    try (Monitor monitor = new Monitor(ANY_PORT, folder)) {
      assertThat(isLive(monitor)).isTrue();
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(100);
      do {
        assertThat(endNanos - System.nanoTime())
            .as("This now holds, so take it off the known issues: every check is answered")
            .isPositive();
        for (int i = 0; i < 3; i++) {
          silent.add(new Socket(InetAddress.getLoopbackAddress(), monitor.port()));
        }
        while (silent.size() > 300) {
          silent.remove().close();
        }
      } while (isLive(monitor));
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  /** Asks on a new connection, as a probe does. */
  private static boolean isLive(Monitor monitor) throws IOException {
    try (Socket probe = new Socket(InetAddress.getLoopbackAddress(), monitor.port())) {
      probe.getOutputStream().write("GET /live HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
      return new String(probe.getInputStream().readAllBytes(), US_ASCII).contains("200 OK");
    } catch (SocketException reset) {
      return false;
    }
  }

  @Test
  void readinessFollowsTheQuorumAndLivenessDoesNot() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 3, Protection.LOOPBACK);
        Monitor monitor = new Monitor(ANY_PORT, folder)) {
      List<Address> shard = cluster.file.shards().get(0);
      monitor.watch(cluster.servers.get(shard.get(0)));
      TestCluster.until(() -> get(monitor, "/ready").equals("200 ok"));

      shard.subList(1, 3).forEach(peer -> cluster.servers.get(peer).abort());

      TestCluster.until(() -> get(monitor, "/ready").startsWith("503 shard-0 has no leader"));
      assertThat(get(monitor, "/live")).isEqualTo("200 ok");
      assertThat(get(monitor, "/metrics"))
          .contains("leasehold_replica_ready{group=\"shard-0\"} 0.0");
    }
  }

  @Test
  void aLeaderShowsItsTimesAndHowFarEachReplicaIsBehind() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 3, Protection.LOOPBACK);
        Monitor monitor = new Monitor(ANY_PORT, folder)) {
      Table<String> table = cluster.member(builder -> builder).table("t", Codecs.string());
      // The preferred replica, since any other leader soon hands over to it.
      Address leader = cluster.file.shards().get(0).get(0);
      List<Address> followers = cluster.file.shards().get(0).subList(1, 3);
      monitor.watch(cluster.servers.get(leader));
      TestCluster.until(
          () -> get(monitor, "/metrics").contains("replica_leader{group=\"shard-0\"} 1.0"));
      table.put("a", "x");
      cluster.servers.get(followers.get(0)).abort();
      for (int i = 0; i < 20; i++) {
        table.put("a", "x" + i);
      }
      table.keys("", null, 1);

      String metrics = get(monitor, "/metrics");
      String lag = "replica_lag_entries{group=\"shard-0\",replica=\"%s\"}";
      assertThat(value(metrics, lag.replace("%s", followers.get(0).toString())))
          .isGreaterThanOrEqualTo(20);
      assertThat(value(metrics, lag.replace("%s", followers.get(1).toString()))).isZero();
      assertThat(value(metrics, "store_queue_seconds_count{group=\"shard-0\",request=\"commit\"}"))
          .isGreaterThan(20);
      assertThat(value(metrics, "store_scan_seconds_count{group=\"shard-0\"}")).isPositive();
      assertThat(value(metrics, "store_replication_seconds_sum{group=\"shard-0\"}")).isPositive();
      assertThat(value(metrics, "replica_sync_seconds_sum{group=\"shard-0\"}")).isPositive();
    }
  }

  private static double value(String metrics, String series) {
    String start = "leasehold_" + series + " ";
    return Double.parseDouble(
        metrics
            .lines()
            .filter(line -> line.startsWith(start))
            .findFirst()
            .orElseThrow()
            .substring(start.length()));
  }

  @Test
  void metricsCountMembersKeysAndCommits() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1, Protection.LOOPBACK);
        Monitor monitor = new Monitor(ANY_PORT, folder)) {
      cluster.member(builder -> builder).table("t", Codecs.string()).put("a", "x");

      monitor.watch(cluster.servers.get(cluster.file.coordinators().get(0)));
      assertThat(get(monitor, "/metrics"))
          .contains("leasehold_members{group=\"leases\"} 1.0", "jvm_memory_used_bytes")
          .containsPattern("leasehold_directory_keys\\{group=\"directory-.\"} 1.0");
      monitor.watch(cluster.servers.get(cluster.file.shards().get(0).get(0)));
      assertThat(get(monitor, "/metrics"))
          .containsPattern("leasehold_store_commits_total\\{group=\"shard-0\"} [1-9]");
    }
  }
}
