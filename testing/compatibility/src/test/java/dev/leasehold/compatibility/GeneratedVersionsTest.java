package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.schema.VersionEntries;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.version.Versions;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every change to a class that is refused without a version is refused within one. */
class GeneratedVersionsTest {
  private static final String ARRAY = "@JsonFormat(shape = JsonFormat.Shape.ARRAY) ";
  private static final String ORDINAL = "@JsonFormat(shape = JsonFormat.Shape.NUMBER) ";
  private static final String SPARSE = "@JsonInclude(JsonInclude.Include.NON_DEFAULT) ";
  private static final String DATE = "record T(@JsonFormat(pattern = \"%s\") LocalDate a) {}";
  private static final String CONVERTED =
      """
      record T(@JsonSerialize(converter = To.class) @JsonDeserialize(converter = From.class) Long a) {}
      public static class To extends StdConverter<Long, String> {
        final long unit = Long.parseLong("%2$d");
        public String convert(Long a) { return "" + a * %1$d * unit; }
      }
      public static class From extends StdConverter<String, Long> {
        final long unit = Long.parseLong("%2$d");
        public Long convert(String a) { return Long.parseLong(a) / %1$d / unit; }
      }""";
  private static final String SUBTYPES =
      """
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
      @JsonSubTypes({@JsonSubTypes.Type(value = Axe.class, name = "%s"),
          @JsonSubTypes.Type(value = Bow.class, name = "%s")})
      interface T {}
      record Axe(long a) implements T {}
      record Bow(long a) implements T {}""";

  /** Each is one build's declaration of the type T. */
  private static final List<String> TYPES =
      List.of(
          "record T(long a, long b) {}",
          "record T(long a, long c) {}",
          "record T(long a, String b) {}",
          "record T(int a, long b) {}",
          "record T(@JsonProperty(\"b\") long a, @JsonProperty(\"a\") long b) {}",
          "record T(@JsonAlias(\"x\") long a, long b) {}",
          "record T(long a, @JsonAlias(\"x\") long b) {}",
          "@dev.leasehold.Retired(\"b\") record T(long a) {}",
          ARRAY + "record T(long a, long b) {}",
          ARRAY + "record T(long b, long a) {}",
          "record T(String a) {}",
          "record T(byte[] a) {}",
          "record T(List<String> a) {}",
          "record T(Set<String> a) {}",
          "record T(LocalDate a) {}",
          DATE.formatted("dd.MM.yyyy"),
          DATE.formatted("MM.dd.yyyy"),
          "record T(Instant a) {}",
          "record T(" + ORDINAL + "Instant a) {}",
          "enum T { LOW, HIGH }",
          "enum T { @JsonProperty(\"HIGH\") LOW, @JsonProperty(\"LOW\") HIGH }",
          ORDINAL + "enum T { LOW, HIGH }",
          ORDINAL + "enum T { HIGH, LOW }",
          "static class T { public long a = 3; }",
          SPARSE + "static class T { public long a = 3; }",
          SPARSE + "static class T { public long a = 5; }",
          CONVERTED.formatted(100, 1),
          CONVERTED.formatted(1000, 1),
          CONVERTED.formatted(100, 10),
          SUBTYPES.formatted("x", "y"),
          SUBTYPES.formatted("y", "x"));

  private static final String SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import com.fasterxml.jackson.databind.annotation.*;
      import com.fasterxml.jackson.databind.util.StdConverter;
      import java.time.*;
      import java.util.*;
      public class Build%d {
        %s
        record Box<X>(X content) {}
        record Top(%s part) {}
      }""";

  @ParameterizedTest
  @ValueSource(strings = {"T", "List<T>", "Map<String, T>", "Optional<T>", "Box<T>"})
  void forEachPairOfClasses(String holder, @TempDir Path folder) throws Exception {
    Map<String, String> sources = new TreeMap<>();
    for (int i = 0; i < TYPES.size(); i++) {
      sources.put("Build" + i, SOURCE.formatted(i, TYPES.get(i), holder));
    }
    List<JsonCodec<?>> builds = new ArrayList<>();
    int refused = 0;
    try (URLClassLoader loader = Models.compile(folder, sources)) {
      for (int i = 0; i < TYPES.size(); i++) {
        builds.add((JsonCodec<?>) Codecs.json(loader.loadClass("Build" + i + "$Top")));
      }
      for (int i = 0; i < builds.size(); i++) {
        for (int j = 0; j < builds.size(); j++) {
          refused +=
              check(builds.get(i), builds.get(j), TYPES.get(i) + " and then " + TYPES.get(j));
        }
      }
    }
    assertThat(refused).isGreaterThan(builds.size() * builds.size() / 2);
  }

  record Wallet(long gold) {}

  @Test
  void onlyTheLayoutIsRecordedWhileRelease012MayRun() {
    VersionedCodec<?> codec = version1((JsonCodec<?>) Codecs.json(Wallet.class));
    SchemaEntry switched = SchemaEntry.NONE.with(Versions.NONE.switchedTo(1));

    SchemaEntry early = new VersionEntries(Subject.table("t"), codec, () -> false).joined(switched);
    SchemaEntry late = new VersionEntries(Subject.table("t"), codec, () -> true).joined(early);

    assertThat(early.versions().layouts()).containsOnlyKeys(1);
    assertThat(early.versions().entries()).isEmpty();
    assertThat(late.versions().entries()).containsOnlyKeys(1);
  }

  static final class Hero {
    public int lives = 3;
  }

  static final class WeakHero {
    public int lives = 1;
  }

  @Test
  void twoBuildsThatHaveSharedAVersionUntilThenBothGoOnAndRestart() {
    JsonCodec<?> first = (JsonCodec<?>) Codecs.json(Hero.class);
    JsonCodec<?> second = (JsonCodec<?>) Codecs.json(WeakHero.class);
    AtomicBoolean isCurrent = new AtomicBoolean();
    VersionEntries running =
        new VersionEntries(Subject.table("t"), version1(second), isCurrent::get);
    SchemaEntry early = running.joined(SchemaEntry.NONE.with(Versions.NONE.switchedTo(1)));

    isCurrent.set(true);
    SchemaEntry late = stored(running.joined(stored(build(first).joined(early))));

    assertThat(List.of(running, build(first), build(second)))
        .allSatisfy(each -> assertThat(each.joined(late)).isEqualTo(late));
  }

  /** Returns 1 if the second is refused without a version. */
  private static int check(JsonCodec<?> first, JsonCodec<?> second, String pair) {
    SchemaEntry plain = stored(new TableSchema("t", first).addedTo(SchemaEntry.NONE));
    SchemaEntry begun = build(first).offered(SchemaEntry.NONE);
    Versions switched = begun.versions().switchedTo(1);
    SchemaEntry versioned = stored(begun.with(switched));
    if (first.equals(second)) {
      assertThat(build(second).joined(versioned)).as(pair).isEqualTo(versioned);
    }
    if (!refuses(() -> new TableSchema("t", second).addedTo(plain))) {
      return 0;
    }
    assertThat(refuses(() -> build(second).joined(versioned))).as(pair).isTrue();
    assertThat(VersionEntries.modelOf(version1(first)))
        .as("A call between %s", pair)
        .isNotEqualTo(VersionEntries.modelOf(version1(second)));
    return 1;
  }

  private static SchemaEntry stored(SchemaEntry entry) {
    return SchemaEntry.of(entry.toBytes());
  }

  private static VersionedCodec<?> version1(JsonCodec<?> codec) {
    return (VersionedCodec<?>) Codecs.versioned(codec, 1);
  }

  private static VersionEntries build(JsonCodec<?> codec) {
    return new VersionEntries(Subject.table("t"), version1(codec), () -> true);
  }

  private static boolean refuses(Runnable opening) {
    try {
      opening.run();
      return false;
    } catch (CodecException refusal) {
      return true;
    }
  }
}
