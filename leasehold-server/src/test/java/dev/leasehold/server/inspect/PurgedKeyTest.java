package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Keys whose rows the store has purged, and whose history is still there. */
@Timeout(120)
@Tag("long")
class PurgedKeyTest {
  /** The last record of each key but one, which was written again. */
  private static final String DELETION = "2.0";

  private static TestCluster cluster;
  private static Table<String> bags;
  private static Table<String> chests;
  private static History.State<String> beforeErasure;
  private static History.State<String> beforeDiscard;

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
    beforeErasure = filled(bags);
    bags.erase("gone");
    chests = cluster.member(builder -> builder).table("chest", Codecs.string());
    chests.history().keepFor(Duration.ofDays(1));
    beforeDiscard = filled(chests);
    chests.history().discard();
    chests.delete("gone");
    chests.history().keepFor(Duration.ofDays(1));
    cluster.closeMembers();
    chests = cluster.member(builder -> builder).table("chest", Codecs.string());
    bags = cluster.member(builder -> builder).table("bag", Codecs.string());
    History<String> history = bags.history();
    TestCluster.until(
        () -> keys.stream().allMatch(key -> history.list(key, null, 1).version() > 2));
    TestCluster.until(
        () ->
            Stream.of(bags, chests)
                .allMatch(each -> each.history().list("gone", null, 1).version() > 2));
  }

  private static History.State<String> filled(Table<String> table) {
    table.prefer("gone");
    table.put("gone", "gold");
    return table.history().entry("gone", History.Id.parse("1.0")).orElseThrow().after();
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  private static TestCluster.Outcome undoDeletion(String key) {
    return cluster.run("restore-key", key, "--before", DELETION, "--yes", "--if-version", "2");
  }

  @Test
  void thePurgeOfAnotherKeyIsNoWriteOfThisOne() {
    assertThat(undoDeletion("bag/restored").out()).contains("was restored");
    assertThat(bags.get("restored")).isEqualTo("sword");
  }

  @Test
  void aLookFromBeforeAnErasureOrAWriteThatIsNoLongerRecordedRestoresNothing() {
    assertThat(bags.history().restoreOneSided("gone", beforeErasure, 1, null)).isFalse();
    assertThat(chests.history().restoreOneSided("gone", beforeDiscard, 1, null)).isFalse();
    assertThat(bags.get("gone")).isNull();
    assertThat(chests.get("gone")).isNull();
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
