package dev.leasehold.internal.schema;

import static dev.leasehold.internal.schema.Builds.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Sameness;
import dev.leasehold.internal.value.Value;
import java.time.LocalDate;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Open bugs of the known issues. Each says what should hold, and asserts that it does not yet. */
class KnownValueIssuesTest {
  static final String NOW_HOLDS = "This now holds, so take it off the known issues: ";

  private final OpenSchemas schemas = new OpenSchemas();

  private static <T> Value written(Codec<T> codec, T payload) {
    return PayloadType.withLegend(codec, Value.of(Value.encode(codec, payload).bytes()));
  }

  private <T> T readByTimer(Codec<T> reader, Value argument) {
    return schemas.readForProcedure(reader, argument, Source.ONLY_COPY);
  }

  /** Keeps its gold only masked, and anew at each decoding. */
  static final class Masked {
    final transient long mask = ThreadLocalRandom.current().nextLong();
    transient long maskedGold;
  }

  @Test
  void stateThatIsMixedIntoNoiseBesideACipher() {
    Codec<Masked> sealed =
        new Codec<>() {
          @Override
          public byte[] encode(Masked purse) {
            return (UUID.randomUUID() + ":" + (purse.maskedGold ^ purse.mask)).getBytes(UTF_8);
          }

          @Override
          public Masked decode(byte[] bytes) {
            Masked purse = new Masked();
            purse.maskedGold =
                Long.parseLong(new String(bytes, UTF_8).split(":", -1)[1]) ^ purse.mask;
            return purse;
          }
        };
    assertThat(Sameness.matches(sealed, Value.of(json(":500")), Value.of(json(":100")), true))
        .as(NOW_HOLDS + "a stale swap fails")
        .isTrue();
  }

  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  @JsonIgnoreProperties({"empty", "first", "last"})
  static final class Sack extends AbstractList<String> {
    private transient long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
    }

    @Override
    public String get(int index) {
      throw new IndexOutOfBoundsException(index);
    }

    @Override
    public int size() {
      return 0;
    }
  }

  @Test
  void aStoredTransientFieldOfACollectionThatKeepsItsOwnElements() {
    Value stored = Value.of(json("{'gold':500}"));
    assertThat(
            Sameness.matches(Codecs.json(Sack.class), stored, Value.of(json("{'gold':1}")), true))
        .as(NOW_HOLDS + "a stale swap fails")
        .isTrue();
  }

  enum Arm {
    SWORD,
    DAGGER
  }

  enum MergedArm {
    @JsonAlias("DAGGER")
    SWORD
  }

  @Test
  void constantsThatAnAliasMerges() {
    assertThat(
            readByTimer(Codecs.json(MergedArm.class), written(Codecs.json(Arm.class), Arm.DAGGER)))
        .as(NOW_HOLDS + "a merge needs @Reinterpreted, as in a table")
        .isEqualTo(MergedArm.SWORD);
  }

  record Ranks(LinkedHashMap<String, Integer> all) {}

  record HashedRanks(HashMap<String, Integer> all) {}

  @Test
  void aLinkedMapThatBecomesAHashedOne() {
    Ranks ranks = Codecs.json(Ranks.class).decode(json("{'all':{'b':1,'a':2}}"));
    Value argument = written(Codecs.json(Ranks.class), ranks);
    assertThat(readByTimer(Codecs.json(HashedRanks.class), argument).all.keySet())
        .as(NOW_HOLDS + "it keeps its order, or is refused")
        .containsExactly("a", "b");
  }

  record Due(LocalDate day) {}

  record RenamedDue(@JsonFormat(pattern = "uuuu-dd-MM") LocalDate day) {}

  @Test
  void anEventWhoseClassIsRenamedAlongWithItsForm() {
    Value event = written(Codecs.json(Due.class), new Due(LocalDate.of(2027, 1, 2)));
    assertThat(schemas.read(Codecs.json(RenamedDue.class), event, Source.ONLY_COPY).day)
        .as(NOW_HOLDS + "it reads as written, or not at all")
        .isEqualTo("2027-02-01");
  }

  record Order(String item) {}

  @Test
  void aBoxedZeroThatRelease010Stored() {
    Value stored =
        Value.of(json("{'item':'wand','uses':0}")).followedBy(new Legend(0, List.of()).toBytes());
    assertThat(readByTimer(Codecs.json(Order.class), stored))
        .as(NOW_HOLDS + "a build that lacks a set field refuses it")
        .isEqualTo(new Order("wand"));
  }

  @Test
  void aTextArgumentThatIsJsonWithALegend() {
    String text = new String(written(Codecs.json(Order.class), new Order("a")).bytes(), UTF_8);
    assertThat(Legend.strip(written(Codecs.string(), text)).size())
        .as(NOW_HOLDS + "argument() shows all of a text")
        .isLessThan(text.length());
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum Kind {
    SWORD
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum Inserted {
    DAGGER,
    SWORD
  }

  private record Fetching<V>(Supplier<Codec<V>> inner) implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      return inner.get().encode(value);
    }

    @Override
    public V decode(byte[] bytes) {
      return inner.get().decode(bytes);
    }
  }

  @Test
  void aWrappedPayload() {
    Codec<Inserted> next = new Fetching<>(() -> Codecs.json(Inserted.class));
    assertThat(
            readByTimer(next, written(new Fetching<>(() -> Codecs.json(Kind.class)), Kind.SWORD)))
        .as(NOW_HOLDS + "a moved ordinal is refused")
        .isEqualTo(Inserted.DAGGER);
  }

  record Player(long gold) {}

  static final class Titled {
    public long gold;
    public Optional<String> title;
  }

  record Noted(long gold, JsonNode note) {}

  @Test
  void anAddedOptionalOrTreeWithNoDefault() {
    for (Class<?> next : List.of(Titled.class, Noted.class)) {
      assertThatThrownBy(
              () -> Builds.of(Player.class).rewrite(next, "{'gold':1}"),
              NOW_HOLDS + "an older value can be written again")
          .hasMessageContaining("does not read back as null");
    }
  }

  record Hoard(HashSet<Order> all) {}

  @Test
  void aHashSetWhoseElementsDifferOnlyInANewField() {
    byte[] stored = json("{'all':[{'item':'sword','rune':1},{'item':'sword','rune':2}]}");
    assertThatThrownBy(
            () -> ((JsonCodec<?>) Codecs.json(Hoard.class)).read(stored, false),
            NOW_HOLDS + "an old build reads it in part")
        .hasMessageContaining("cannot be read");
  }

  record Item(@JsonValue int code, String name) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Item of(int code) {
      return new Item(code, "item " + code);
    }
  }

  record Hand(Item item) {}

  @Test
  void aJsonValueClassWithASecondFieldWhileTheEntryIsAway() {
    TableSchema schema = new TableSchema("t", (JsonCodec<?>) Codecs.json(Hand.class));
    assertThat(schema.readsWithoutEntry(json("{'item':1}")))
        .as(NOW_HOLDS + "a new member reads it")
        .isFalse();
  }
}
