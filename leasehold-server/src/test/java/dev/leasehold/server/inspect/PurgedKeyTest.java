package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Keys whose rows the store has purged, and whose history is still there. */
@Timeout(120)
class PurgedKeyTest {
  /** The last record of each key but one, which was written again. */
  private static final String DELETION = "2.0";

  private static TestCluster cluster;
  private static Table<String> bags;

  @BeforeAll
  @Timeout(180)
  static void awaitThePurge(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, file -> file.withReceiptRetention(Duration.ofSeconds(10)));
    bags = cluster.member(builder -> builder).table("bag", Codecs.string());
    bags.history().keepFor(Duration.ofDays(1));
    List<String> keys = List.of("restored", "seen", "erased", "again", "again");
    keys.forEach(bags::prefer);
    for (String key : keys) {
      bags.put(key, "sword");
      bags.delete(key);
    }
    cluster.closeMembers();
    bags = cluster.member(builder -> builder).table("bag", Codecs.string());
    History<String> history = bags.history();
    TestCluster.until(
        () -> keys.stream().allMatch(key -> history.list(key, null, 1).version() > 2));
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  private static TestCluster.Outcome undoDeletion(String key) {
    return cluster.run("restore-key", key, "--before", DELETION, "--yes", "--if-version", "2");
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void thePurgeOfAnotherKeyIsNoWriteOfThisOne() {
    assertThat(undoDeletion("bag/restored").out())
        .as("This now holds, so take it off the known issues: a purge refuses no restore")
        .doesNotContain("was restored");
    assertThat(bags.get("restored")).isNull();
  }

  @Test
  void aKeyThatWasPurgedIsRestoredAfterANewLook() {
    assertThat(cluster.run("restore-key", "bag/seen", "--before", DELETION, "--yes").out())
        .contains("was restored");
    assertThat(bags.get("seen")).isEqualTo("sword");
  }

  @Test
  void aWriteBeforeThePurgeStillStopsARestore() {
    assertThat(undoDeletion("bag/again").err()).contains("Nothing was changed", ", not 2");
    assertThat(bags.get("again")).isNull();
  }

  @Test
  void eraseSaysThatItErasedTheHistory() {
    assertThat(cluster.run("erase", "bag/erased").out()).contains("Its history", "are gone");
  }
}
