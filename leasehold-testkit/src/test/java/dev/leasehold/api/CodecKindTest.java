package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Table;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two services open one table with different codecs. */
class CodecKindTest {
  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold first = cluster.member();
  private final Leasehold second = cluster.member();

  record Player(long gold) {}

  private record Wrapper<V>(Codec<V> inner, String kind) implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      return inner.encode(value);
    }

    @Override
    public V decode(byte[] bytes) {
      return inner.decode(bytes);
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void aCodecThatKeepsTheDefaultKindOpensOnlyATableThatHasThatAlready() {
    Codec<String> unnamed = new Wrapper<>(Codecs.string(), "custom");
    for (Codec<String> codec : List.of(unnamed, Codecs.versioned(unnamed, 1))) {
      assertThatThrownBy(() -> first.table("new", codec)).hasMessageContaining("kind()");
    }

    byte[] released = CodecKinds.admitting(SchemaEntry.NONE, List.of("custom")).toBytes();
    first.table(SchemaEntry.TABLE, Codecs.raw()).put("old", released);
    assertThat(first.table("old", unnamed).get("k")).isNull();
  }

  @Test
  void eachKindRefusesEveryOtherAndNamesBoth() {
    List<Codec<?>> codecs =
        List.of(
            Codecs.json(Player.class),
            Codecs.string(),
            Codecs.int64(),
            Codecs.bool(),
            Codecs.bytes(),
            new Wrapper<>(Codecs.string(), "csv"),
            new Wrapper<>(Codecs.string(), "gzip+json"));
    for (Codec<?> own : codecs) {
      first.table(own.kind(), own);
      for (Codec<?> other : codecs) {
        if (!other.equals(own)) {
          assertThatThrownBy(() -> second.table(own.kind(), other))
              .isInstanceOf(CodecException.class)
              .hasMessageContaining(
                  "of the kind '%s', and the table's is '%s'", other.kind(), own.kind());
        }
      }
      assertThat(second.table(own.kind(), own).get("k")).isNull();
    }
  }

  @Test
  void aTableThatHasValuesAndNoRecordTakesItsNextBuildsKind() {
    cluster.member().table("names", Codecs.raw()).put("k", "12345678".getBytes(UTF_8));

    assertThat(first.table("names", Codecs.string()).get("k")).isEqualTo("12345678");
    assertThatThrownBy(() -> second.table("names", Codecs.int64()))
        .isInstanceOf(CodecException.class);
  }

  @Test
  void aWrapperThatStoresTheSameBytesSharesTheTableInEitherOrder() {
    Codec<Player> json = Codecs.json(Player.class);
    Codec<Player> logging = new Wrapper<>(json, json.kind());
    first.table("early", json).put("ada", new Player(1));
    second.table("late", logging).put("ada", new Player(2));

    assertThat(second.table("early", logging).get("ada")).isEqualTo(new Player(1));
    assertThat(first.table("late", json).get("ada")).isEqualTo(new Player(2));
  }

  @Test
  void ofTwoThatOpenANewTableAtOnceOneIsRefused() {
    for (int i = 0; i < 20; i++) {
      String name = "race-" + i;
      Codec<?> rival = i % 2 == 0 ? Codecs.string() : Codecs.json(Player.class);
      CompletableFuture<Throwable> one =
          CompletableFuture.supplyAsync(() -> catchThrowable(() -> first.table(name, rival)));
      Throwable other = catchThrowable(() -> second.table(name, Codecs.int64()));

      assertThat(Stream.of(one.join(), other).filter(CodecException.class::isInstance)).hasSize(1);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTableThatOpenedWhileItsEntryWasAwayStopsOnceThatAnswers() {
    first.table("names", Codecs.string()).put("k", "12345678");
    Table<Long> numbers;
    try (var unused = cluster.cutOff(second)) {
      numbers = second.withTimeout(Duration.ofMillis(200)).table("names", Codecs.int64());
    }

    while (!(catchThrowable(() -> numbers.get("other")) instanceof CodecException)) {
      LockSupport.parkNanos(1_000_000);
    }
    assertThatThrownBy(() -> numbers.put("k", 5L)).hasMessageContaining("'int64'");
    assertThatThrownBy(() -> numbers.scan("", null, 1)).isInstanceOf(CodecException.class);
    assertThatThrownBy(() -> second.table("names", Codecs.int64()))
        .isInstanceOf(CodecException.class);
  }

  @Test
  void aToolSeesAnyTablesBytesButBytesAreAKindOfTheirOwn() {
    first.table("player", Codecs.json(Player.class)).put("ada", new Player(1));

    assertThat(second.table("player", Codecs.raw()).get("ada"))
        .asString()
        .isEqualTo("{\"gold\":1}");
    assertThatThrownBy(() -> second.table("player", Codecs.bytes()))
        .isInstanceOf(CodecException.class);
  }

  @Test
  void aMemberOpensOnlySoManyTables() {
    IntStream.range(0, Limits.MAX_TABLES)
        .parallel()
        .forEach(i -> first.table("match-" + i, Codecs.int64()));

    assertThatThrownBy(() -> first.table("one-more", Codecs.int64()))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("'one-more' cannot be opened, since a member opens at most 4096");
    first.table("match-7", Codecs.int64()).put("k", 1L);
    assertThat(second.table("one-more", Codecs.string()).get("k")).isNull();
  }

  @Test
  void aKindIsAShortWord() {
    assertThatThrownBy(() -> first.table("t", new Wrapper<>(Codecs.string(), "a, b")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("'a, b'");
  }
}
