package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.Server;
import dev.leasehold.store.Key;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("long")
class EntryCopiesTest {
  private static final List<String> COPIES = EntryCopies.namesOf("players");
  private static final Duration IMPATIENCE = Duration.ofSeconds(1);

  record Player(long gold) {}

  record Canary(long gold, long fame) {}

  @Test
  void theyAreThereWhenAShardIsAddedAndMendAnEntryThatHasGoneBack(@TempDir Path root)
      throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      member(cluster).table("players", Codecs.json(Player.class));
      Table<String> before = entries(cluster);
      String older = before.get("players");
      member(cluster).table("players", Codecs.json(Canary.class));

      Address added = TestPorts.servers(1).get(0);
      ClusterFile grown = cluster.file.withShard(1, List.of(added));
      grown.overwrite(root.resolve("cluster.properties"));
      cluster.servers.put(added, Server.start(grown, added, root.resolve("added")));
      assertThat(cluster.run("add-shard", added.toString()).status()).isZero();
      TestCluster.until(() -> COPIES.stream().allMatch(copy -> hasFame(before, copy)));

      cluster.closeMembers();
      Table<String> after = entries(cluster);
      after.put("players", older);
      member(cluster).table("players", Codecs.json(Player.class));
      TestCluster.until(() -> hasFame(after, "players"));
      assertThat(COPIES).allMatch(copy -> hasFame(after, copy));
    }
  }

  @Test
  void aTableThatIsNotJsonHasThemToo(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      member(cluster).table("players", Codecs.string());
      Table<String> entries = entries(cluster);
      TestCluster.until(() -> COPIES.stream().allMatch(copy -> entries.get(copy) != null));

      COPIES.forEach(entries::delete);
      member(cluster).table("players", Codecs.string());

      String entry = entries.get("players");
      TestCluster.until(() -> COPIES.stream().allMatch(copy -> entry.equals(entries.get(copy))));
    }
  }

  record Ranked(long gold, long rank) {}

  @Test
  void aFirstBuildThatAddsLinesIsJudgedByTheLaterEntry(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      member(cluster).table("players", Codecs.json(Player.class));
      Table<String> before = entries(cluster);
      String older = before.get("players");
      member(cluster).table("players", Codecs.json(Canary.class));
      TestCluster.until(() -> COPIES.stream().allMatch(copy -> hasFame(before, copy)));
      cluster.closeMembers();
      Table<String> after = entries(cluster);
      after.put("players", older);

      assertThatThrownBy(() -> member(cluster).table("players", Codecs.json(Ranked.class)))
          .hasMessageContaining("adds $.rank and lacks $.fame");

      assertThat(after.get("players")).contains("fame").doesNotContain("rank");
    }
  }

  @Test
  void afterTrustDiskSuchABuildWaitsForTheCopies(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      TwoShards shards = new TwoShards(cluster, root);
      member(cluster).table("players", Codecs.json(Player.class));
      Table<String> before = entries(cluster);
      String older = before.get("players");
      member(cluster).table("players", Codecs.json(Canary.class));
      TestCluster.until(() -> COPIES.stream().allMatch(copy -> hasFame(before, copy)));
      cluster.closeMembers();
      shards.loseTheEntrys();
      Table<String> after = entries(cluster);
      after.put("players", older);
      cluster.servers.get(shards.other).abort();

      Table<Ranked> ranked = impatient(cluster).table("players", Codecs.json(Ranked.class));
      Thread.sleep(5 * IMPATIENCE.toMillis());
      assertThat(after.get("players")).isEqualTo(older);
      shards.start(shards.other, "data-");

      TestCluster.until(() -> hasFame(after, "players"));
      assertThatThrownBy(
              () -> ranked.withTimeout(Duration.ofSeconds(30)).put("ada", new Ranked(1, 0)))
          .hasMessageContaining("adds $.rank and lacks $.fame");
      assertThat(after.get("players")).doesNotContain("rank");
    }
  }

  @Test
  void withNoRepairACopysOutageStopsNoDeploy(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      TwoShards shards = new TwoShards(cluster, root);
      member(cluster).table("players", Codecs.json(Player.class));
      cluster.closeMembers();
      Table<String> entries = entries(cluster);
      cluster.servers.get(shards.other).abort();

      impatient(cluster).table("players", Codecs.json(Ranked.class));

      TestCluster.until(() -> entries.get("players").contains("rank"));
    }
  }

  /** Adds a second shard. The entry is on one, and a copy on the other. */
  private static final class TwoShards {
    final Address other;
    private final Address entrys;
    private final TestCluster cluster;
    private final Path root;
    private final ClusterFile grown;

    TwoShards(TestCluster cluster, Path root) throws Exception {
      this.cluster = cluster;
      this.root = root;
      Address added = TestPorts.servers(1).get(0);
      grown = cluster.file.withShard(1, List.of(added));
      grown.overwrite(root.resolve("cluster.properties"));
      start(added, "data-");
      assertThat(cluster.run("add-shard", added.toString()).status()).isZero();
      int shard = new Key(SchemaEntry.TABLE, "players").slot(2);
      entrys = grown.shards().get(shard).get(0);
      other = grown.shards().get(1 - shard).get(0);
    }

    void start(Address server, String folder) throws Exception {
      cluster.servers.put(
          server, Server.start(grown, server, root.resolve(folder + server.port())));
    }

    void loseTheEntrys() throws Exception {
      cluster.servers.get(entrys).abort();
      start(entrys, "empty-");
      TestCluster.until(
          () ->
              cluster.run("trust-disk", "--server", entrys.toString(), "--accept-loss").status()
                  == 0);
    }
  }

  @Test
  void aLaterEntryThatOnlyRetiredAFieldComesBack(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      member(cluster).table("players", Codecs.json(Player.class));
      cluster.closeMembers();
      member(cluster).table("players", Codecs.json(Canary.class)).put("ada", new Canary(1, 7));
      Table<String> before = entries(cluster);
      String older = before.get("players");
      String saved = root.resolve("fame.jsonl").toString();
      assertThat(cluster.run("schema", "players", "--retire", "$.fame", "--save", saved).status())
          .isZero();
      TestCluster.until(() -> COPIES.stream().allMatch(copy -> hasRetired(before, copy)));
      cluster.closeMembers();
      Table<String> after = entries(cluster);
      after.put("players", older);

      member(cluster).table("players", Codecs.json(RankedCanary.class));

      assertThat(after.get("players")).contains("rank");
      assertThat(hasRetired(after, "players")).isTrue();
    }
  }

  @Test
  void soDoesOneThatOnlyAcceptedAChange(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      member(cluster).table("players", Codecs.json(Player.class));
      Table<String> before = entries(cluster);
      String older = before.get("players");
      String code = "0123456789abcdef";
      assertThat(cluster.run("schema", "players", "--accept", code).status()).isZero();
      TestCluster.until(() -> COPIES.stream().allMatch(copy -> has(before, copy, code)));
      cluster.closeMembers();
      Table<String> after = entries(cluster);
      after.put("players", older);

      member(cluster).table("players", Codecs.json(Canary.class));

      assertThat(after.get("players")).contains("fame", code);
    }
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aLaterEntryThatOnlyEndedAHold(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      member(cluster).table("players", Codecs.json(Player.class));
      cluster.closeMembers();
      Table<Canary> canary = member(cluster).table("players", Codecs.json(Canary.class));
      Table<String> before = entries(cluster);
      String older = before.get("players");
      canary.put("ada", new Canary(1, 7));
      TestCluster.until(
          () ->
              COPIES.stream()
                  .allMatch(copy -> hasFame(before, copy) && !has(before, copy, "held")));
      cluster.closeMembers();
      Table<String> after = entries(cluster);
      after.put("players", older);

      member(cluster).table("players", Codecs.json(RankedCanary.class));

      assertThat(SchemaEntry.of(after.get("players").getBytes(UTF_8)).rollout().held())
          .as("This now holds, so take it off the known issues: the hold stays ended")
          .contains("$.fame");
    }
  }

  record RankedCanary(long gold, long fame, long rank) {}

  private static boolean has(Table<String> entries, String name, String text) {
    return String.valueOf(entries.get(name)).contains(text);
  }

  private static Leasehold impatient(TestCluster cluster) {
    return cluster.member(builder -> builder.timeout(IMPATIENCE));
  }

  private static boolean hasRetired(Table<String> entries, String name) {
    return has(entries, name, "retirements");
  }

  private static boolean hasFame(Table<String> entries, String name) {
    return has(entries, name, "fame");
  }

  private static Table<String> entries(TestCluster cluster) {
    return member(cluster).table(SchemaEntry.TABLE, Codecs.string());
  }

  private static Leasehold member(TestCluster cluster) {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }
}
