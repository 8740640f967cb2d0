package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.config.Protection;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("long")
class InspectCommandsTest {
  private static final Command<Long, Long, String> BUY =
      new Command<>(
          "buy",
          1,
          Codecs.int64(),
          Codecs.string(),
          (cell, price) -> {
            long gold = Objects.requireNonNull(cell.get(), "no purse");
            if (gold < price) {
              throw new RefusedException("too dear");
            }
            cell.set(gold - price);
            return "bought";
          });

  private static TestCluster cluster;
  private Leasehold one;
  private Table<String> here;
  private Table<String> there;

  @BeforeAll
  static void startServers(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 1, Protection.LOOPBACK);
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  @BeforeEach
  void join() {
    one = cluster.member(builder -> builder.register(BUY));
    here = one.table("t", Codecs.string());
    there = cluster.member(builder -> builder).table("t", Codecs.string());
  }

  @AfterEach
  void leave() {
    cluster.closeMembers();
  }

  private static String outcome(String key, RequestId id) {
    return cluster.json("request", key, id.toString()).get("outcome").asText();
  }

  private static long owner(String key) {
    return cluster.json("explain", key).at("/owner/member").asLong();
  }

  @Test
  void statusAndMembersCountTheFleet() {
    here.put("counted", "x");

    assertThat(cluster.run("status").out())
        .contains("is healthy", "Members: 2.", "shard-0", "leader");
    assertThat(cluster.json("members").findValuesAsText("keys")).containsExactly("1", "0");
    assertThat(cluster.run("members").out().lines()).hasSize(3);
  }

  @Test
  void aJsonResultIsShownWithoutItsLegend() {
    RequestId id = RequestId.of("count", Instant.now());
    here.apply(
        "result",
        new Command<>("count", 1, Codecs.none(), Codecs.json(Long.class), (cell, none) -> 5L),
        null,
        id);
    assertThat(cluster.json("request", "t/result", id.toString()).at("/result/text").asText())
        .isEqualTo("5");
  }

  @Test
  void questionsNeitherTakeAKeyNorMoveOne() {
    here.put("still", "x");
    JsonNode before = cluster.json("explain", "t/still");

    for (String key : List.of("t/still", "t/never")) {
      for (int i = 0; i < 15; i++) {
        assertThat(cluster.run("get", key).status()).isZero();
        assertThat(cluster.run("explain", key).status()).isZero();
      }
    }

    assertThat(cluster.json("explain", "t/still")).isEqualTo(before);
    assertThat(before.get("why").asText()).contains("no other member has called");
    assertThat(there.owner("never")).isEmpty();
    assertThat(cluster.run("get", "t/never").out()).contains("has no value");
  }

  @Test
  void getWorksWithNoMemberAndShowsBinaryAsHex() {
    one.table("n", Codecs.bytes()).put("a/b", new byte[] {0, -1});
    cluster.closeMembers();

    assertThat(cluster.run("get", "n/a/b").out()).contains("0x00ff");
    assertThat(cluster.json("get", "n/a/b").at("/value/base64").asText()).isEqualTo("AP8=");
  }

  @Test
  void hostileTextIsEscapedAndThePrintedKeyCanBeTypedBack() {
    String name = "a\033[2J\n" + (char) 0x202e + "\\u0041";
    String value = "\033]0;title\007" + (char) 0x9b;
    one.table("x/y", Codecs.string()).put(name, value);
    String typed = Terminal.safe(Names.of(new Key("x/y", name)));

    assertThat(cluster.run("get", typed).out())
        .contains(typed, "title")
        .matches("[ -~\\r\\n]*")
        .hasLineCount(4);
    assertThat(cluster.run("get", "--json", typed).out()).matches("[ -~\\r\\n]*");
    assertThat(cluster.json("get", typed).at("/value/text").asText()).isEqualTo(value);
    assertThat(cluster.run("get", "\033[2J").err()).matches("[ -~\\r\\n]*");
  }

  @Test
  void requestGivesEachOutcomeFromTheArchive() {
    Table<Long> gold = one.table("gold", Codecs.int64());
    Instant now = Instant.now();
    gold.put("ada", 10L);
    gold.apply("ada", BUY, 7L, RequestId.of("first", now));
    assertThatThrownBy(() -> gold.apply("ada", BUY, 7L, RequestId.of("second", now)))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> gold.apply("bo", BUY, 7L, RequestId.of("third", now)))
        .isInstanceOf(UpdateFailedException.class);

    assertThat(cluster.run("request", "gold/ada", RequestId.of("first", now).toString()).out())
        .contains("applied", "bought");
    assertThat(cluster.run("request", "gold/ada", RequestId.of("second", now).toString()).out())
        .contains("refused", "too dear");
    assertThat(outcome("gold/bo", RequestId.of("third", now))).isEqualTo("failed");
    assertThat(outcome("gold/ada", RequestId.of("third", now))).isEqualTo("not-so-far");
  }

  @Test
  void requestFindsALibraryIdInTheRowAndDoesNotDenyItOnceItIsGone() throws IOException {
    here.put("own-id", "first");
    RequestId id = firstIdInRow(new Key("t", "own-id"));
    assertThat(outcome("t/own-id", id)).isEqualTo("applied");

    here.put("own-id", "second");

    assertThat(outcome("t/own-id", id)).isEqualTo("unknown");
  }

  /**
   * A caller learns such an id only from a lost answer, so this takes it from the stored ledger.
   */
  private static RequestId firstIdInRow(Key key) throws IOException {
    try (Calls calls = new Calls(cluster.file)) {
      Buffer ledger = new Buffer(new Inquiry(cluster.file, calls).read(key).ledger()).skipBytes(1);
      for (int header = 0; header < 3; header++) {
        Wire.getNumber(ledger);
      }
      return Encodings.getRequestId(ledger.skipBytes(1));
    }
  }

  @Test
  void requestFindsANameWhateverItsTime() {
    Instant second = Instant.ofEpochSecond(Instant.now().getEpochSecond() - 1);
    RequestId id = RequestId.of("order-17", second.plusMillis(999));
    here.put("rounded", "x", id);

    assertThat(cluster.run("request", "t/rounded", " order-17@" + second + "\r").out())
        .contains("applied", id.toString());
    assertThat(outcome("t/rounded", RequestId.of("order-17", second.minusSeconds(60))))
        .isEqualTo("applied");
    assertThat(outcome("t/rounded", RequestId.of("order-18", second))).isEqualTo("not-so-far");
  }

  @Test
  void requestDoesNotDenyWhatIsPastTheHorizon() {
    RequestId old = RequestId.of("old", Instant.now().minus(Duration.ofDays(2)));
    here.put("aged", "x");

    TestCluster.until(() -> outcome("t/aged", old).equals("unknown"));

    assertThat(cluster.run("request", "t/aged", old.toString()).out()).contains("no longer kept");
  }

  @Test
  void explainSaysWhyAKeyStayedAndThenWhyItMoved() {
    here.put("roams", "x");
    long first = owner("t/roams");
    // The store answers a first read, unless the key has only just been written.
    TestCluster.until(
        () ->
            there.get("roams") != null
                && !cluster.run("explain", "t/roams").out().contains("no other member has called"));
    assertThat(cluster.run("explain", "t/roams").out()).contains("It stays for now");

    TestCluster.until(() -> there.get("roams") != null && owner("t/roams") != first);
    here.prefer("roams");

    JsonNode story = cluster.json("explain", "t/roams");
    assertThat(story.findValuesAsText("reason")).containsSubsequence("traffic", "preferred");
    assertThat(story.at("/owner/member").asLong()).isEqualTo(first);
  }

  @Test
  void hotKeysFindsLocalAndForwardedTrafficAmongIdleKeys() {
    Table<String> pinned =
        cluster
            .member(builder -> builder.movePolicy(MovePolicy.NEVER_MOVE))
            .table("t", Codecs.string());
    pinned.getAll(IntStream.range(0, 2000).mapToObj(i -> "idle" + i).toList());
    for (String key : List.of("local", "shared")) {
      pinned.prefer(key);
      pinned.put(key, "x");
    }
    AtomicBoolean calling = new AtomicBoolean(true);
    CompletableFuture<Void> calls =
        CompletableFuture.runAsync(
            () -> {
              while (calling.get()) {
                pinned.get("local");
                there.get("shared");
              }
            });

    JsonNode keys = cluster.json("hot-keys").get("keys");
    calling.set(false);
    calls.join();

    Map<String, Boolean> forwarded = new HashMap<>();
    keys.forEach(
        key ->
            forwarded.put(key.get("key").asText(), key.get("forwarded_per_second").asLong() > 0));
    assertThat(forwarded).isEqualTo(Map.of("t/local", false, "t/shared", true));
  }

  private static <T> T afterANap(T value) {
    for (long end = System.nanoTime() + 20_000_000; System.nanoTime() < end; ) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
    return value;
  }

  @Test
  void hotKeysRankByTimeAndByBytes() {
    Command<String, Long, Long> nap =
        new Command<>("nap", 1, Codecs.int64(), Codecs.int64(), (cell, any) -> afterANap(any));
    Table<String> table =
        cluster.member(builder -> builder.register(nap)).table("ranked", Codecs.string());
    Stream.of("busy", "large", "slow").forEach(table::prefer);
    AtomicBoolean calling = new AtomicBoolean(true);
    CompletableFuture<Void> calls =
        CompletableFuture.runAsync(
            () -> {
              while (calling.get()) {
                IntStream.range(0, 5).forEach(i -> table.put("busy", "x"));
                table.put("large", "x".repeat(100_000));
                table.apply("slow", nap, 0L);
              }
            });

    List<String> first =
        Stream.of("calls", "bytes", "time")
            .map(by -> cluster.json("hot-keys", "--by", by).at("/keys/0/key").asText())
            .toList();
    calling.set(false);
    calls.join();

    assertThat(first).containsExactly("ranked/busy", "ranked/large", "ranked/slow");
  }

  @Test
  void anAnswersWaitForItsCallbacksThreadIsItsOwnPhase() {
    Executor late = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);
    Table<String> table =
        cluster.member(builder -> builder.callbackExecutor(late)).table("t", Codecs.string());
    var unused = table.async().put("late", "x");

    TestCluster.until(() -> cluster.json("slow-calls").at("/phases/callback").asDouble() >= 49);
  }

  @Test
  void aSlowCallIsListedWithItsKeySizeAndPhases() {
    String key = "slow\u001b[2J";
    here.put(key, "x".repeat(5000));
    here.update(key, InspectCommandsTest::afterANap);

    JsonNode found = cluster.json("slow-calls", "--limit", "200");

    assertThat(found.at("/phases/function").asDouble()).isGreaterThanOrEqualTo(19);
    assertThat(found.get("slowest"))
        .filteredOn(
            call ->
                call.get("key").asText().equals("t/" + key)
                    && call.get("call").asText().equals("update"))
        .singleElement()
        .satisfies(
            call -> {
              assertThat(call.at("/phases/function").asDouble()).isGreaterThanOrEqualTo(19);
              assertThat(call.get("bytes").asInt()).isGreaterThanOrEqualTo(5000);
            });
    assertThat(cluster.run("slow-calls", "--limit", "200").out())
        .contains("function ", "t/slow\\u001b[2J")
        .doesNotContain("\u001b");
  }

  @Test
  void evictingAKeyUnderWritesLosesAndRepeatsNone() {
    Table<Long> gold = one.table("gold", Codecs.int64());
    gold.put("busy", 1_000_000L);
    AtomicBoolean buying = new AtomicBoolean(true);
    CompletableFuture<Long> bought =
        CompletableFuture.supplyAsync(
            () -> {
              long count = 0;
              for (; buying.get(); count++) {
                gold.apply("busy", BUY, 1L);
              }
              return count;
            });

    for (int i = 0; i < 5; i++) {
      assertThat(cluster.run("evict", "gold/busy").status()).isZero();
    }
    buying.set(false);

    assertThat(bought.join() + gold.get("busy")).isEqualTo(1_000_000L);
    assertThat(cluster.run("explain", "gold/busy").out()).contains("an operator evicted it");
  }

  @Test
  void anEvictedMemberJoinsAgainWithNoKeys() {
    here.put("kept", "x");
    long id = owner("t/kept");

    assertThat(cluster.run("evict", "--member", "" + id).out()).contains("has lost its lease");

    TestCluster.until(() -> one.stats().expiries() == 1 && one.isReady());
    assertThat(here.get("kept")).isEqualTo("x");
    // The key is taken behind the read.
    TestCluster.until(() -> owner("t/kept") != 0);
    assertThat(owner("t/kept")).isGreaterThan(id);
  }

  @Test
  void wrongInputIsNamed() {
    assertThat(cluster.run("get", "ada").err()).contains("TABLE/KEY");
    assertThat(cluster.run("get", "t/").err()).contains("must not be empty");
    assertThat(cluster.run("explain", "t/" + "k".repeat(2000)).err()).contains("1024 bytes");
    assertThat(cluster.run("get", "t/" + Names.UNDECODABLE).err()).contains("locale");
    assertThat(cluster.run("request", "t/a", "order-17").err()).contains("not a request id");
    assertThat(cluster.run("hot-keys", "--limit", "0").err()).contains("--limit");
    assertThat(cluster.run("hot-keys", "--by", "size").err()).contains("calls, time or bytes");
    assertThat(cluster.run("slow-calls", "--last", "6m").err()).contains("from 1s to 5m");
    assertThat(cluster.run("slow-calls", "--limit", "0").err()).contains("--limit");
    assertThat(cluster.run("evict").err()).contains("either");
    assertThat(cluster.run("evict", "--member", "999999").err()).contains("No member 999999");
  }
}
