package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Page;
import dev.leasehold.PartlyAppliedException;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Listing a table, and putting many keys. */
@Timeout(120)
class BulkTest {
  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<Long> gold = gold(cluster.member());

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private static Table<Long> gold(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }

  private static Map<String, Long> purses(int count) {
    return IntStream.range(0, count).boxed().collect(toMap(i -> "p" + i, i -> (long) i));
  }

  private static Map<String, Long> scanAll(
      Table<Long> table, String prefix, Runnable betweenPages) {
    Map<String, Long> found = new HashMap<>();
    String after = null;
    do {
      Page<Page.Item<Long>> page = table.scan(prefix, after, 100);
      page.items().forEach(item -> assertThat(found.put(item.key(), item.value())).isNull());
      after = page.next();
      betweenPages.run();
    } while (after != null);
    return found;
  }

  @Test
  void aScanShowsEachLastingKeyOnceWhileOthersComeAndGoAndOwnsNone() {
    gold.putAll(purses(1000));
    Leasehold reader = cluster.member();
    int[] round = {0};
    Runnable churn =
        () -> {
          gold.put("p-" + ++round[0], 0L);
          gold.delete("p-" + (round[0] - 1));
        };
    assertThat(scanAll(gold(reader), "p", churn)).containsAllEntriesOf(purses(1000));
    assertThat(gold(reader).async().keys("p99", null, 100).join().items()).hasSize(11);
    assertThat(reader.stats().ownedKeys()).isZero();
  }

  @Test
  void aValueThatDoesNotDecodeSpoilsNoOtherInItsPage() {
    gold.put("good", 5L);
    cluster.member().table("gold", Codecs.raw()).put("bad", "x".getBytes(UTF_8));
    Map<String, Page.Item<Long>> items =
        gold.scan("", null, 10).items().stream().collect(toMap(Page.Item::key, item -> item));
    assertThat(items.get("good").value()).isEqualTo(5);
    assertThatThrownBy(items.get("bad")::value).isInstanceOf(CodecException.class);
  }

  @Test
  void badArgumentsAreRefusedAndChangeNothing() {
    assertThatThrownBy(() -> gold.keys("", null, 0)).hasMessageContaining("1 to 10000");
    assertThatThrownBy(() -> gold.keys("\ud83d", null, 1)).hasMessageContaining("surrogate");
    assertThatThrownBy(() -> gold.putAll(Map.of("ada", 1L, "", 2L))).hasMessageContaining("empty");
    gold.putAll(Map.of());
    assertThat(gold.keys("", null, 1)).isEqualTo(new Page<>(List.of(), null));
  }

  @Test
  void putAllKeepsWithinASmallLimitOnCallsInFlight() {
    Leasehold small =
        cluster.member(builder -> builder.maxInFlight(4).callbackExecutor(Runnable::run));
    gold(small).async().putAll(purses(500)).join();
    assertThat(scanAll(gold, "", () -> {})).isEqualTo(purses(500));
  }

  @Test
  void putAllNamesTheKeyThatItCannotWriteAndWritesTheOthers() {
    Table<byte[]> blobs = cluster.member().table("blobs", Codecs.bytes());
    Map<String, byte[]> values =
        new HashMap<>(Map.of("huge", new byte[Limits.MAX_VALUE_BYTES + 1]));
    IntStream.range(0, 40).forEach(i -> values.put("k" + i, new byte[300_000]));
    assertThatThrownBy(() -> blobs.putAll(values))
        .isInstanceOfSatisfying(
            PartlyAppliedException.class, e -> assertThat(e.failures()).containsOnlyKeys("huge"));
    assertThat(blobs.get("k39")).hasSize(300_000);
  }

  @Test
  void anAsynchronousPutAllStoresItsValuesAsTheyWereAtTheCall() {
    Table<byte[]> blobs = cluster.member().table("blobs", Codecs.bytes());
    Map<String, byte[]> values =
        new HashMap<>(Map.of("huge", new byte[Limits.MAX_VALUE_BYTES + 1]));
    IntStream.range(0, 1000).forEach(i -> values.put("k" + i, new byte[] {1}));

    CompletableFuture<Void> written = blobs.async().putAll(values);
    values.values().forEach(value -> value[0] = 0);
    values.clear();

    assertThatThrownBy(written::join)
        .cause()
        .isInstanceOfSatisfying(
            PartlyAppliedException.class, e -> assertThat(e.failures()).containsOnlyKeys("huge"));
    assertThat(blobs.scan("", null, 10_000).items())
        .hasSize(1000)
        .allMatch(item -> item.value()[0] == 1);
  }

  @Test
  void putAllOutlastsAFaultThatIsLongerThanTheTimeout() throws InterruptedException {
    Leasehold hasty = cluster.member(builder -> builder.timeout(Duration.ofSeconds(2)));
    Fault fault = cluster.loseRepliesTo(hasty);
    CompletableFuture<Void> written = gold(hasty).async().putAll(purses(300));
    Thread.sleep(2500);
    fault.close();
    written.join();
    assertThat(scanAll(gold, "", () -> {})).isEqualTo(purses(300));
  }

  @Test
  void putAllOnAClosedMemberNamesEveryKey() {
    Leasehold closed = cluster.member();
    Table<Long> table = gold(closed);
    closed.close();
    assertThatThrownBy(() -> table.putAll(purses(300)))
        .isInstanceOfSatisfying(
            PartlyAppliedException.class,
            e ->
                assertThat(e.failures().values())
                    .hasSize(300)
                    .hasOnlyElementsOfType(NotAppliedException.class));
  }
}
