package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Migration;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of versions and moved fields. Each says what should hold, and is expected to fail. */
@Timeout(180)
class KnownVersionIssuesTest {
  record Old(long gold) {}

  record Player(long gold, long gems) {}

  private static final Codec<Old> OLD = Codecs.json(Old.class);
  private static final Codec<Player> NEW =
      Codecs.versioned(
          Codecs.json(Player.class), Migration.json(1, json -> {}, json -> json.remove("gems")));

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<byte[]> raw = cluster.member().table("player", Codecs.raw());

  private static void expectedToFail(String promise, boolean holds) {
    assertThat(holds).as("This now holds, so take it off the known issues: " + promise).isFalse();
  }

  private static boolean works(Runnable call) {
    try {
      call.run();
      return true;
    } catch (LeaseholdException refused) {
      return false;
    }
  }

  @Test
  void aMemberThatIsKilledAsItReturnsFromAMigration() {
    Leasehold away = cluster.member();
    away.table("player", OLD).put("ada", new Old(1));
    cluster.member().table("player", NEW);
    try (Fault unused = cluster.cutOff(away)) {
      cluster.migrate("player", 1);
      cluster.kill(away);
    }
    // This stands for its last write, which lands before it has read the entry.
    raw.put("bo", OLD.encode(new Old(2)));

    Codec<Player> dropped = Codecs.versioned(Codecs.json(Player.class), 1);
    Table<Player> players = cluster.member().table("player", dropped);
    expectedToFail("A build that is admitted reads every value", works(() -> players.get("bo")));
  }

  @Test
  void aTopicThatACanaryBeginsInAClustersFirstDeploy() {
    Leasehold old = cluster.member();
    old.table("desk", Codecs.int64()).put("a", 1L);
    Command<Long, Void, Void> emit =
        new Command<>(
            "emit",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.emit(new Topic<>("news", NEW), new Player(1, 0));
              return null;
            });
    cluster.member().table("desk", Codecs.int64()).apply("a", emit, null);

    List<Feed.Event<Old>> news = new ArrayList<>();
    old.events(new Topic<>("news", OLD)).forEach(news::add);
    expectedToFail("The old build reads it until a migration", works(news.get(0)::value));
  }

  static class WithLives {
    public long gold = 1;
    public int lives = 3;
  }

  @Test
  void aMigrationAfterAFieldWithADefaultWasRolledBack() {
    Table<Old> old = cluster.member().table("player", OLD);
    try (Leasehold canary = cluster.member()) {
      canary.table("player", Codecs.json(WithLives.class)).put("ada", new WithLives());
    }
    assertThat(old.get("ada")).isEqualTo(new Old(1));

    Table<Player> players = cluster.member().table("player", NEW);
    expectedToFail("The new build reads what the old one does", works(() -> players.get("ada")));
  }

  /** It moves the retired gold into its coins. */
  @Retired("gold")
  @JsonSerialize(using = PurseWriter.class)
  @JsonDeserialize(using = PurseReader.class)
  record Purse(long coins) {}

  static final class PurseWriter extends JsonSerializer<Purse> {
    @Override
    public void serialize(Purse purse, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeStartObject(purse);
      out.writeNumberField("coins", purse.coins);
      out.writeEndObject();
    }
  }

  static final class PurseReader extends JsonDeserializer<Purse> {
    @Override
    public Purse deserialize(JsonParser in, DeserializationContext context) throws IOException {
      JsonNode json = context.readTree(in);
      return new Purse(json.path("coins").asLong() + json.path("gold").asLong());
    }
  }

  @Retired("gold")
  record PlainPurse(long coins) {}

  @Test
  void aMoveThatTheEntryHasNotRecorded() {
    raw.put("ada", "{\"gold\":100}".getBytes(UTF_8));
    assertThat(Codecs.json(Purse.class).decode(raw.get("ada")).coins).isEqualTo(100);

    var unused =
        works(
            () ->
                cluster
                    .member()
                    .table("player", Codecs.json(PlainPurse.class))
                    .update("ada", ada -> new PlainPurse(ada.coins + 1)));

    expectedToFail("The gold is kept", new String(raw.get("ada"), UTF_8).contains("10"));
  }

  record Owner(Purse purse) {}

  record RichPurse(long coins, long gems) {}

  record RichOwner(RichPurse purse) {}

  @Test
  void aFieldThatAFunctionDownLeavesInAClassWithItsOwnSerializer() {
    cluster.member().table("player", Codecs.versioned(Codecs.json(Owner.class), 1));
    Migration idle = Migration.json(2, json -> {}, json -> {});
    Table<RichOwner> fresh =
        cluster.member().table("player", Codecs.versioned(Codecs.json(RichOwner.class), idle));

    expectedToFail(
        "The write is refused", !works(() -> fresh.put("ada", new RichOwner(new RichPurse(1, 7)))));
  }

  @Retired("gold")
  static final class CachingBag {
    public long coins;
    transient int[] cache = {1, 2, 3};

    @JsonSetter("gold")
    void move(long gold) {
      coins = gold;
    }
  }

  static final class OpenHolder {
    public CachingBag bag;

    @JsonAnySetter
    void ignore(String field, long value) {}
  }

  @Test
  void anInnerObjectWithACacheUnderAHolderThatJacksonReads() {
    Codec<OpenHolder> codec = Codecs.json(OpenHolder.class);
    assertThat(codec.decode("{\"bag\":{\"coins\":100}}".getBytes(UTF_8)).bag.coins).isEqualTo(100);

    expectedToFail(
        "An old value can be read",
        works(() -> codec.decode("{\"bag\":{\"gold\":100}}".getBytes(UTF_8))));
  }

  private record Unnamed(int radix) implements Codec<Long> {
    @Override
    public byte[] encode(Long value) {
      return Long.toString(value, radix).getBytes(UTF_8);
    }

    @Override
    public Long decode(byte[] bytes) {
      return Long.parseLong(new String(bytes, UTF_8), radix);
    }
  }

  @Test
  void aTableThatHasTheDefaultKindFromRelease012() {
    byte[] released = CodecKinds.admitting(SchemaEntry.NONE, List.of("custom")).toBytes();
    cluster.member().table(SchemaEntry.TABLE, Codecs.raw()).put("gold", released);
    cluster.member().table("gold", new Unnamed(10)).put("ada", 100L);

    expectedToFail(
        "Another codec is refused", !works(() -> cluster.member().table("gold", new Unnamed(16))));
  }
}
