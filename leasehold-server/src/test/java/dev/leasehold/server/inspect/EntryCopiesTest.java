package dev.leasehold.server.inspect;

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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class EntryCopiesTest {
  private static final List<String> COPIES = EntryCopies.namesOf("players");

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

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aLaterEntryThatOnlyRetiredAField(@TempDir Path root) throws Exception {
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
      assertThat(hasRetired(after, "players"))
          .as("This now holds, so take it off the known issues: the retirement comes back")
          .isFalse();
    }
  }

  record RankedCanary(long gold, long fame, long rank) {}

  private static boolean hasRetired(Table<String> entries, String name) {
    return String.valueOf(entries.get(name)).contains("retirements");
  }

  private static boolean hasFame(Table<String> entries, String name) {
    return String.valueOf(entries.get(name)).contains("fame");
  }

  private static Table<String> entries(TestCluster cluster) {
    return member(cluster).table(SchemaEntry.TABLE, Codecs.string());
  }

  private static Leasehold member(TestCluster cluster) {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }
}
