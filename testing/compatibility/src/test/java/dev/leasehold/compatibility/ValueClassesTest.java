package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Migration;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.schema.VersionEntries;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.processes.Releases;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two builds of a Kotlin class differ in the type of its field, in a table and in a payload. */
class ValueClassesTest {
  private static final ClassLoader OWN = ValueClassesTest.class.getClassLoader();
  private static final String SOURCE =
      """
      import kotlin.time.Duration
      import kotlin.time.Duration.Companion.hours

      @JvmInline value class Gold(val amount: Long)
      class Game { @JvmInline value class Level(val number: UByte) }
      class Old { @JvmInline value class Rank(private val number: UByte) }
      class New { @JvmInline value class Rank(private val number: Int) }
      @JvmInline value class Tag(val text: String) { init { require(text.isNotEmpty()) } }
      @JvmInline value class Bag(val items: List<String>)
      @JvmInline value class Coins(val count: Long)
      @JvmInline value class Price(val amount: String)
      @JvmInline value class Held<T>(val item: T)
      sealed interface Prize
      @JvmInline value class Gems(val count: Int) : Prize
      typealias Ban = Duration
      data class Player(val name: String, val part: %s)
      fun sample() = Player("ada", %s)
      """;

  private record Build(ReleasedCodec codec, Object sample) {
    Build(ClassLoader library, Object sample) {
      this(ReleasedCodec.of(library, null, sample.getClass()), sample);
    }
  }

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "UByte,200u,Int,200",
    "UShort,40000u,UInt,40000u",
    "Long,3600000,Duration,1.hours",
    "Game.Level,Game.Level(200u),Byte,100",
    "Old.Rank,Old.Rank(200u),New.Rank,New.Rank(200)"
  })
  void otherBitsAreRefused(String type, String value, String nextType, String nextValue)
      throws Exception {
    Build first = new Build(OWN, sample(type, value));
    Build next = new Build(OWN, sample(nextType, nextValue));
    byte[] entry = first.codec.open(null);
    byte[] event = first.codec.seal(first.sample);

    assertThatThrownBy(() -> next.codec.open(entry))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("$.part", "--accept");
    assertThatThrownBy(() -> next.codec.unseal(event))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("$.part in another sense");
  }

  @Test
  void soTheyAreInAMigrationOfTheJsonButNotInOneBetweenTheClasses() throws Exception {
    Codec<?> first = Codecs.json(sample("UByte", "200u").getClass());
    Codec<?> next = Codecs.json(sample("Int", "200").getClass());
    SchemaEntry entry = new TableSchema("t", (JsonCodec<?>) first).addedTo(SchemaEntry.NONE);
    Migration idle = Migration.json(1, json -> {}, json -> {});

    assertThatThrownBy(() -> open(entry, next, idle))
        .hasMessageContainingAll("'part'", "Migration.of");
    open(entry, first, idle);
    open(entry, next, Migration.of(1, first, next, player -> null));
  }

  record Levelled(String name, int level) {}

  @Test
  void knownIssueAFunctionThatAlsoMovesTheFieldGetsItsBits() throws Exception {
    Object sample = sample("UByte", "200u");
    @SuppressWarnings("unchecked")
    JsonCodec<Object> first = (JsonCodec<Object>) Codecs.json(sample.getClass());
    Migration moving =
        Migration.json(
            1,
            json -> json.set("level", json.remove("part")),
            json -> json.set("part", json.remove("level")));
    Codec<Levelled> next = Codecs.json(Levelled.class);
    open(new TableSchema("t", first).addedTo(SchemaEntry.NONE), next, moving);

    assertThat(Codecs.versioned(next, moving).decode(first.encode(sample)).level)
        .as("If it is 200, take it off the known issues")
        .isEqualTo(-56);
  }

  private static void open(SchemaEntry entry, Codec<?> codec, Migration step) {
    VersionedCodec<?> versioned = (VersionedCodec<?>) Codecs.versioned(codec, step);
    new VersionEntries(Subject.table("t"), versioned, () -> true).requireSamePackings(entry);
  }

  @Test
  void soTheyAreAfterAJavaClass() throws Exception {
    try (URLClassLoader java =
        Models.compile(
            folder, Map.of("Player", "public record Player(String name, long part) {}"))) {
      Class<?> player = java.loadClass("Player");
      Build first = new Build(OWN, player.getConstructors()[0].newInstance("ada", 3_600_000L));
      byte[] entry = first.codec.open(null);
      byte[] event = first.codec.seal(first.sample);
      Build next = new Build(OWN, sample("Duration", "1.hours"));
      assertThatThrownBy(() -> next.codec.open(entry))
          .hasMessageContainingAll("$.part", "Duration");
      assertThatThrownBy(() -> next.codec.unseal(event)).hasMessageContaining("another sense");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Int,5,Gold,Gold(5)",
    "UByte,200u,Game.Level,Game.Level(200u)",
    "Duration,1.hours,Ban,1.hours"
  })
  void aWrapperOrAnAliasChangesNothing(String type, String value, String nextType, String nextValue)
      throws Exception {
    assertAgree(new Build(OWN, sample(type, value)), new Build(OWN, sample(nextType, nextValue)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.9.1", "0.10.0"})
  void anUnchangedBuildUpgradesAndGoesBack(String release) throws Exception {
    Object sample = sample("Duration", "1.hours");
    try (URLClassLoader library = ReleasedCodec.load(Releases.classPath(release))) {
      assertAgree(new Build(library, sample), new Build(OWN, sample));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Gold?      | Gold(7)                   | {"amount":7}
          Gold?      | Gold(0)                   | {"amount":0}
          List<Gold> | listOf(Gold(7), Gold(8))  | [{"amount":7},{"amount":8}]
          Set<Tag>   | setOf(Tag("a"), Tag("b")) | [{"text":"a"},{"text":"b"}]
          List<Bag>  | listOf(Bag(listOf("a")))  | [{"items":["a"]}]
          List<Held<Gold>> | listOf(Held(Gold(7))) | [{"item":{"amount":7}}]
          Gold? = Gold(5) | null | null
          Gold? = Gold(5) | Gold(7) | {"amount":7}
          Prize      | Gems(3)                   | {"@type":"Gems","count":3}
          """)
  void aBoxedOneIsStoredAsAnObject(String type, String value, String json) throws Exception {
    Build build = new Build(OWN, sample(type, value));
    byte[] stored = build.codec.write(build.sample);
    assertThat(stored).asString().isEqualTo("{\"name\":\"ada\",\"part\":" + json + "}");
    assertThat(build.codec.read(stored).value()).isEqualTo(build.sample);
    assertFollows(build, build);
  }

  @ParameterizedTest
  @CsvSource({"Coins?,Coins(7)", "List<Price>,listOf()", "Gold,Gold(7)", "Long?,7L"})
  void aBoxThatWouldReadOtherwiseIsRefused(String nextType, String nextValue) throws Exception {
    Object sample =
        nextType.startsWith("List") ? sample("List<Gold>", "listOf()") : sample("Gold?", "Gold(7)");
    byte[] entry = new Build(OWN, sample).codec.open(null);
    Build next = new Build(OWN, sample(nextType, nextValue));
    assertThatThrownBy(() -> next.codec.open(entry))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("$.part");
  }

  @ParameterizedTest
  @CsvSource({"UInt?,7u", "Duration?,1.hours", "Game.Level?,Game.Level(200u)"})
  void butNotIfItHidesWhatItWraps(String type, String value) throws Exception {
    Build build = new Build(OWN, sample(type, value));
    assertThatThrownBy(() -> build.codec.write(build.sample)).isInstanceOf(CodecException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.9.1", "0.10.0", "0.11.0"})
  void aBuildThatCouldStoreNoBoxUpgradesAndGoesBack(String release) throws Exception {
    try (URLClassLoader library = ReleasedCodec.load(Releases.classPath(release))) {
      for (Object sample :
          List.of(
              sample("Gold? = null", "null"),
              sample("Gold? = Gold(5)", "null"),
              sample("List<Tag>", "listOf()"))) {
        assertAgree(new Build(library, sample), new Build(OWN, sample));
      }
    }
  }

  private static void assertAgree(Build one, Build other) throws Exception {
    assertFollows(one, other);
    assertFollows(other, one);
  }

  private static void assertFollows(Build first, Build next) throws Exception {
    byte[] shared = first.codec.open(next.codec.open(first.codec.open(null)));
    assertThat(first.codec.open(next.codec.open(shared))).isEqualTo(shared);
    assertThat(next.codec.unseal(first.codec.seal(first.sample))).isEqualTo(next.sample);
  }

  private Object sample(String type, String value) throws Exception {
    Path classes = Files.createTempDirectory(folder, "build");
    Path source = Files.writeString(classes.resolve("Game.kt"), SOURCE.formatted(type, value));
    return KotlinTest.compile(source, classes).loadClass("GameKt").getMethod("sample").invoke(null);
  }
}
