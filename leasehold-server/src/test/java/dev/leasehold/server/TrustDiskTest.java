package dev.leasehold.server;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When trust-disk says "Done" the shard serves, and no folder that it left out is overwritten. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class TrustDiskTest {
  @TempDir Path root;
  private final Map<Address, Server> servers = new HashMap<>();
  private final List<Address> shard = TestPorts.servers(3);
  private final Address a = shard.get(0);
  private final Address b = shard.get(1);
  private final Address c = shard.get(2);
  private ClusterFile cluster;
  private String output = "";

  /** Leaves "old" on every replica. */
  @BeforeEach
  void startCluster() throws IOException {
    cluster = ClusterFile.create(TestPorts.servers(1), 1, List.of(shard));
    cluster.write(root.resolve("cluster"));
    start(cluster.servers().toArray(Address[]::new));
    servers.values().forEach(server -> server.ready().join());
    put("old");
    awaitAllApplied();
  }

  private void awaitAllApplied() throws IOException {
    try (ReplicaClient client = cluster.client()) {
      until(
          () -> {
            List<Long> applied =
                client.statuses(shard).stream().map(ReplicaStatus::appliedIndex).toList();
            return applied.size() == 3 && applied.stream().distinct().count() == 1;
          });
    }
  }

  @AfterEach
  void stopAll() {
    servers.values().forEach(Server::abort);
  }

  /** Leaves "new" on the stopped {@code a} alone, {@code b} empty and "old" on {@code c}. */
  private void loseTheLastWrite() throws IOException {
    stop(c);
    put("new");
    stop(a, b);
    Folders.delete(data(b));
    start(b, c);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneOrderToEitherServerIsEnoughAndTheAbsentFolderIsKept(int named) throws IOException {
    loseTheLastWrite();
    assertThat(trust(shard.get(named))).as(() -> output).isZero();
    assertThat(output).contains("without [" + a + "]", "Done.");
    assertThat(servers.get(b).ready()).succeedsWithin(Duration.ofSeconds(60));
    assertThat(get()).isEqualTo("old");

    start(a);
    assertThat(run("status")).isEqualTo(3);
    assertThat(output).contains("different histories");
    assertThat(servers.get(a).ready()).isNotDone();
    stop(b);
    assertThat(trust(a)).isOne();
    assertThat(output).contains("no override can join");

    // The operator goes back to the folder that was left out.
    stop(c);
    Folders.delete(data(b));
    Folders.delete(data(c));
    start(b, c);
    assertThat(trust(a)).as(() -> output).isZero();
    assertThat(get()).isEqualTo("new");
  }

  public record Lot(long price) {}

  @Test
  void anIndexAndARankingLoseExactlyTheWritesThatTheTableDoes() throws IOException {
    try (Leasehold member = member()) {
      Table<Lot> lots = member.table("lot", Codecs.json(Lot.class));
      lots.changes().keepFor(Duration.ofHours(1));
      lots.index("price").create();
      lots.putAll(Map.of("axe", new Lot(1), "bow", new Lot(2)));
    }
    awaitAllApplied();
    stop(c);
    try (Leasehold member = member()) {
      Table<Lot> lots = member.table("lot", Codecs.json(Lot.class));
      lots.putAll(Map.of("axe", new Lot(9), "cap", new Lot(3)));
      lots.delete("bow");
    }
    stop(a, b);
    Folders.delete(data(b));
    start(b, c);
    assertThat(trust(c)).as(() -> output).isZero();

    try (Leasehold member = member()) {
      Table<Lot> lots = member.table("lot", Codecs.json(Lot.class));
      lots.put("dart", new Lot(5));
      until(lots.index("price")::isReady);
      assertThat(lots.index("price").keys(null, 9).items()).containsExactly("axe", "bow", "dart");
      Ranking board = lots.ranking("price");
      board.catchUp().join();
      assertThat(board.top(9)).extracting(Ranking.Place::key).containsExactly("dart", "bow", "axe");
    }
  }

  @Test
  void anOrderThatReachedOnlyOneReplicaIsGivenAgain() throws IOException {
    stop(a, b);
    try (ReplicaClient client = cluster.client()) {
      long term = client.nextHistory(0, ListedServers.require(client, cluster.groupsOf(c).get(0)));
      assertThatThrownBy(() -> client.beginHistory(term, shard, List.of(b, c)))
          .hasMessageContaining("Run this command again");
      until(() -> client.status(c).filter(status -> status.term() >= term).isPresent());
    }
    start(b);

    assertThat(trust(b)).as(() -> output).isZero();
    assertThat(get()).isEqualTo("old");
  }

  @Test
  void noDiskIsTrustedWhileAMemberRuns() throws IOException {
    try (Leasehold member = member()) {
      member.table("t", Codecs.string()).put("key", "shown");
      stop(a, b);
      start(b);
      assertThat(trust(b)).isOne();
      assertThat(output).contains("1 still run").doesNotContain("Done");
      assertThat(servers.get(b).ready()).isNotDone();
    }
    assertThat(trust(b)).as(() -> output).isZero();
    assertThat(get()).isEqualTo("shown");
  }

  @Test
  void aMinorityIsNotToldThatItIsDone() {
    stop(a, b);
    assertThat(trust(c)).isOne();
    assertThat(output).contains("cannot go on without a majority");
  }

  @Test
  void theOneWholeDiskFillsTwoReplacements() throws IOException {
    stop(b, c);
    List<Address> fresh = TestPorts.servers(2);
    cluster =
        cluster.edit(
            root.resolve("cluster"),
            file -> file.replacing(b, fresh.get(0)).replacing(c, fresh.get(1)));
    start(fresh.get(0));
    assertThat(trust(a)).isOne();
    assertThat(output).contains("lists " + fresh.get(1), "Start that server empty");

    start(fresh.get(1));
    assertThat(run("trust-disk", "--server=" + a, "--accept-loss", "--gone=" + b)).isOne();
    assertThat(output).contains("also has the replicas [" + c + "]");
    String gone = "--gone=" + b + "," + c;
    assertThat(run("trust-disk", "--server=" + a, gone)).isOne();
    assertThat(output).contains("will be dropped", b.toString(), c.toString(), "never run again");
    assertThat(run("trust-disk", "--server=" + a, "--accept-loss", gone)).as(() -> output).isZero();
    assertThat(run("status")).as(() -> output).isZero();
    stop(a);
    try (ReplicaClient client = cluster.client()) {
      until(() -> client.leader(fresh).isPresent());
      assertThat(get()).isEqualTo("old");

      start(a);
      servers.get(a).ready().join();
      List<Address> listed = cluster.shards().get(0);
      assertThat(ListedServers.ask(client, listed).answers().values())
          .hasSize(3)
          .allSatisfy(
              status -> assertThat(status.replicas()).containsExactlyInAnyOrderElementsOf(listed));
    }
  }

  @Test
  void aReplicaThatTheFileLacksIsNotLeftOutWhileItRuns() throws IOException {
    stop(a, b);
    start(b);
    cluster.edit(root.resolve("cluster"), file -> file.replacing(c, TestPorts.servers(1).get(0)));
    assertThat(trust(b)).isOne();
    assertThat(output).contains(c + " is a replica of shard-0 too");
  }

  /** The one disk that answers knows of the replacements, or else only the coordinator does. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldFileDropsNoReplicasThatAreOnlySilent(boolean diskKnows) throws IOException {
    ClusterFile old = cluster;
    List<Address> fresh = TestPorts.servers(2);
    stop(a);
    Folders.copy(data(a), root.resolve("before"));
    start(a);
    servers.get(a).ready().join();
    try (ReplicaClient client = cluster.client();
        RegistryCalls registry = new RegistryCalls(cluster)) {
      List<Address> replicas = new ArrayList<>(shard);
      for (int i = 0; i < 2; i++) {
        Address replaced = replicas.set(i + 1, fresh.get(i));
        cluster = cluster.replacing(replaced, fresh.get(i));
        start(fresh.get(i));
        registry.announce(cluster.groupsOf(a).get(0));
        client.setReplicas(replicas, Duration.ofSeconds(60));
        client.awaitCaughtUp(fresh.get(i), Duration.ofSeconds(60));
        stop(replaced);
      }
      until(() -> client.status(a).filter(s -> s.replicas().containsAll(fresh)).isPresent());
    }
    until(
        () ->
            LiveGroups.map(old, Tier.SHARDS)
                .filter(map -> map.replicas(0).containsAll(fresh))
                .isPresent());
    stop(a, fresh.get(0), fresh.get(1));
    cluster = old;
    if (diskKnows) {
      stop(old.coordinators().get(0));
      start(old.coordinators().get(0));
    } else {
      Folders.delete(data(a));
      Folders.copy(root.resolve("before"), data(a));
    }
    Folders.delete(data(b));
    Folders.delete(data(c));
    start(a, b, c);

    assertThat(trust(a)).as(() -> output).isOne();
    assertThat(output).contains("only be cut off", "" + fresh.get(0), "" + fresh.get(1));
    assertThat(servers.get(a).ready()).isNotDone();
  }

  private int trust(Address server) {
    return run("trust-disk", "--server=" + server, "--accept-loss");
  }

  private int run(String command, String... options) {
    List<String> words = new ArrayList<>(List.of(command, "--config=" + root.resolve("cluster")));
    words.addAll(List.of(options));
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text, true);
    int status = Main.commandLine().setOut(out).setErr(out).execute(words.toArray(String[]::new));
    output = text.toString();
    return status;
  }

  private void start(Address... which) throws IOException {
    for (Address server : which) {
      servers.put(server, Server.start(cluster, server, data(server)));
    }
  }

  private void stop(Address... which) {
    List.of(which).forEach(server -> servers.remove(server).abort());
  }

  private Path data(Address server) {
    return root.resolve("data-" + server.port());
  }

  private Leasehold member() {
    return Leasehold.builder()
        .coordinators(cluster.coordinators().get(0).toString())
        .timeout(Duration.ofSeconds(60))
        .start();
  }

  private void put(String value) {
    try (Leasehold member = member()) {
      member.table("t", Codecs.string()).put("key", value);
    }
  }

  private String get() {
    try (Leasehold member = member()) {
      return member.table("t", Codecs.string()).get("key");
    }
  }
}
