package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.RequestId;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code put} and {@code import} store only what the game can read and write. */
@Timeout(180)
@Tag("long")
class OperatorsValuesTest {
  record Lot(long price, UUID seller, Instant endsAt) {}

  private static final Codec<Lot> LOTS = Codecs.json(Lot.class);
  private static final Lot LOT =
      new Lot(
          500,
          UUID.fromString("6f9619ff-8b86-4011-b42d-00c04fc964ff"),
          Instant.parse("2027-06-01T08:00:00Z"));
  private static final String FOREIGN =
      """
      { "endsAt":"2027-06-01T09:00:00+01:00", "price":"500", \
      "seller":"6F9619FF-8B86-4011-B42D-00C04FC964FF" }""";

  private static TestCluster cluster;
  private static Leasehold game;

  @TempDir Path folder;

  @BeforeAll
  static void startServers(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 1, Protection.LOOPBACK);
    game = member();
  }

  private static Leasehold member() {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
  }

  private String file(String... lines) throws IOException {
    return Files.write(Files.createTempFile(folder, "in", ".jsonl"), List.of(lines)).toString();
  }

  private static String stored(String key) {
    return cluster.json("get", key).at("/value/text").asText();
  }

  @Test
  void anotherSystemsSpellingsAreStoredAsTheClassWritesThem() throws IOException {
    Table<Lot> lots = game.table("lots", LOTS);

    Outcome imported =
        cluster.run("import", "lots", file("{\"key\":\"a\",\"value\":" + FOREIGN + "}"));
    Outcome put = cluster.run("put", "lots/b", FOREIGN);

    assertThat(List.of(imported, put)).allMatch(outcome -> outcome.status() == 0);
    for (String key : List.of("a", "b")) {
      assertThat(stored("lots/" + key))
          .isEqualTo(new String(LOTS.encode(LOT), StandardCharsets.UTF_8));
      assertThat(lots.update(key, lot -> new Lot(1, lot.seller(), lot.endsAt())).price()).isOne();
    }
  }

  @Test
  void eightBytesOfTextAreNoNumberAndANumberIsNoText() throws IOException {
    Table<Long> gold = game.table("gold", Codecs.int64());
    Table<String> names = game.table("names", Codecs.string());
    gold.put("ada", 100L);
    String both = file("{\"key\":\"ada\",\"text\":\"Lovelace\"}", "{\"key\":\"bo\",\"int64\":7}");

    assertThat(cluster.run("import", "gold", both).err()).contains("Line 1", "holds numbers");
    assertThat(cluster.run("import", "names", both).err()).contains("Line 2", "holds texts");
    assertThat(cluster.run("put", "gold/ada", "Lovelace").status()).isOne();
    assertThat(cluster.run("put", "gold/ada", "--file", file("1000000")).status()).isOne();
    assertThat(cluster.run("put", "names/bo", "--int64", "7").status()).isOne();

    assertThat(List.of(gold.get("ada"), gold.get("bo"))).containsExactly(100L, 7L);
    assertThat(names.get("ada")).isEqualTo("Lovelace");
    assertThat(names.get("bo")).isNull();
  }

  @Test
  void anExportOfNumbersThatLookLikeTextIsImportedWhole() throws IOException {
    long id = ByteBuffer.wrap("Lovelace".getBytes(StandardCharsets.US_ASCII)).getLong();
    game.table("ids", Codecs.int64()).put("ada", id);
    Table<Long> copy = game.table("copy", Codecs.int64());
    String out = folder.resolve("ids.jsonl").toString();

    assertThat(cluster.run("export", "ids", out).status()).isZero();
    assertThat(cluster.run("import", "copy", out).status()).isZero();
    String earlierExport = file("{\"key\":\"bo\",\"text\":\"Lovelace\"}");
    assertThat(cluster.run("import", "copy", earlierExport, "--force").status()).isZero();

    assertThat(List.of(copy.get("ada"), copy.get("bo"))).containsOnly(id);
  }

  @Test
  void anImportedKeyHasNoPartnersAndCanBePutBack() throws IOException {
    Table<Long> gold = game.table("kept", Codecs.int64());
    gold.history().keepFor(Duration.ofDays(1));
    gold.put("ada", 500L);

    assertThat(cluster.run("import", "kept", file("{\"key\":\"ada\",\"int64\":1}")).status())
        .isZero();

    History.Listing<Long> listing = gold.history().list("ada", null, 1);
    History.Entry<Long> write = listing.entries().get(0);
    assertThat(write.partners()).isEmpty();
    RequestId ticket = RequestId.of("ticket", Instant.now());
    assertThat(gold.history().restore("ada", write.before(), listing.version(), ticket)).isTrue();
    assertThat(gold.get("ada")).isEqualTo(500);
  }

  @Test
  void aCodecOfTheServicesOwnChecksAValueAndDoesNotRewriteIt() {
    Codec<String> firstWord =
        new Codec<>() {
          @Override
          public byte[] encode(String word) {
            return word.getBytes(StandardCharsets.UTF_8);
          }

          @Override
          public String decode(byte[] bytes) {
            String text = new String(bytes, StandardCharsets.UTF_8);
            return text.substring(0, text.indexOf(' '));
          }

          @Override
          public String kind() {
            return "words";
          }
        };
    game.table("words", firstWord);

    assertThat(cluster.run("put", "words/ada", "sword").status()).isOne();
    assertThat(cluster.run("put", "words/ada", "sword shield").status()).isZero();
    assertThat(stored("words/ada")).isEqualTo("sword shield");
  }

  record Slow(long gold) {
    static final AtomicBoolean IS_SLOW = new AtomicBoolean();

    Slow {
      LockSupport.parkNanos(IS_SLOW.get() && gold > 0 ? 100_000_000 : 0);
    }
  }

  @Test
  void aMemberWhoseClassIsSlowIsNotTakenForGone() throws IOException {
    Table<Slow> slow = game.table("slow", Codecs.json(Slow.class));
    String in =
        file(
            IntStream.rangeClosed(1, 60)
                .mapToObj(i -> "{\"key\":\"" + i + "\",\"value\":{\"gold\":" + i + "}}")
                .toArray(String[]::new));
    Slow.IS_SLOW.set(true);

    assertThat(cluster.run("import", "slow", in).status()).isZero();
    assertThat(slow.get("60").gold()).isEqualTo(60);
  }

  record Named(long gold, String nick, Instant joined) {}

  @Retired("nick")
  record Nameless(long gold, Instant joined) {}

  @Test
  void aBuildThatHasRetiredAFieldDoesNotDropItForTheOthers() {
    try (Leasehold first = member()) {
      first.table("named", Codecs.json(Named.class));
    }
    game.table("named", Codecs.json(Nameless.class));
    String given = "{\"gold\":7,\"nick\":\"Ada\",\"joined\":\"2027-06-01T09:00:00Z\"}";

    assertThat(cluster.run("put", "named/ada", given).status()).isZero();
    assertThat(cluster.run("put", "named/ada", given.replace("Z", "+01:00")).err())
        .contains("$.nick");

    assertThat(stored("named/ada")).isEqualTo(given);
  }

  record Ranked(long gold, long rank) {}

  @Test
  void aBuildWhoseMigrationDiscardsAFieldLeavesItInTheEarlierVersion() {
    try (Leasehold first = member()) {
      first.table("ranked", Codecs.json(Ranked.class)).put("bo", new Ranked(1, 1));
    }
    game.table(
        "ranked",
        Codecs.versioned(
            Codecs.json(Purse.class),
            Migration.json(1, up -> up.remove("rank"), down -> down.put("rank", 0))
                .discarding("$.rank")));
    String given = "{\"gold\":7,\"rank\":3}";

    assertThat(cluster.run("put", "ranked/ada", given).status()).isZero();

    assertThat(stored("ranked/ada")).isEqualTo(given);
  }

  /** Its constructor runs when a member checks an operator's value. */
  record Purse(long gold) {
    static final AtomicReference<Runnable> WHILE_CHECKED = new AtomicReference<>(() -> {});

    Purse {
      WHILE_CHECKED.getAndSet(() -> {}).run();
    }
  }

  @Test
  void ifVersionSeesWritesThatLeaveTheSameBytes() {
    Table<Purse> purses = game.table("purses", Codecs.json(Purse.class));
    purses.expiringAfter(Duration.ofDays(1)).put("ada", new Purse(0));
    long seen = cluster.json("get", "purses/ada").get("version").asLong();
    try (Leasehold other = member()) {
      Table<byte[]> raw = other.table("purses", Codecs.raw());
      Purse.WHILE_CHECKED.set(() -> raw.update("ada", same -> same));

      Outcome late = cluster.run("put", "purses/ada", "{\"gold\":500}", "--if-version=" + seen);

      assertThat(late.err()).contains("has just been written");
    }
    assertThat(purses.get("ada").gold()).isZero();
    seen = cluster.json("get", "purses/ada").get("version").asLong();
    cluster.json("put", "purses/ada", "{\"gold\":500}", "--if-version=" + seen);
    assertThat(purses.get("ada").gold()).isEqualTo(500);
    assertThat(purses.scan("", null, 1).items().get(0).expiresAt()).isPresent();
  }

  @Test
  void aLineThatNoMemberCanBeAskedToConvertIsLeftForARerun() throws IOException {
    Codec<Purse> codec =
        Codecs.versioned(Codecs.json(Purse.class), Migration.json(1, up -> {}, down -> {}));
    try (Leasehold stopping = member()) {
      stopping.table("moved", codec).put("ada", new Purse(1));
      cluster.json("migrate", "moved", "--to", "1");
    }
    String in = file("{\"key\":\"bo\",\"value\":{\"gold\":2}}");

    assertThat(cluster.run("import", "moved", in).status()).isOne();

    Table<Purse> purses = game.table("moved", codec);
    assertThat(cluster.run("import", "moved", in).status()).isZero();
    assertThat(purses.get("bo")).isEqualTo(new Purse(2));
  }

  @Test
  void whatOnlyAMemberCanCheckWaitsForOneUnlessItIsForced() throws IOException {
    try (Leasehold stopping = member()) {
      stopping.table("idle", LOTS).put("a", LOT);
      stopping.table("plain", Codecs.string()).put("a", "");
    }
    String in = file("{\"key\":\"b\",\"value\":" + FOREIGN + "}");

    for (Outcome refused :
        List.of(cluster.run("import", "idle", in), cluster.run("put", "idle/b", FOREIGN))) {
      assertThat(refused.status()).isOne();
      assertThat(refused.err()).contains("no member that has opened it", "--force");
    }
    assertThat(stored("idle/b")).isEmpty();

    assertThat(cluster.run("put", "plain/b", "text").status()).isZero();
    assertThat(cluster.run("import", "unopened", in).status()).isZero();
    assertThat(cluster.run("import", "idle", in, "--force").status()).isZero();
    assertThat(stored("idle/b")).isEqualTo(FOREIGN);
  }
}
