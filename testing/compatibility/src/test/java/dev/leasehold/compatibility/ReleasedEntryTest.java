package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.schema.Line;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.processes.Releases;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds with the same generated classes share a table, on an earlier release and on this one. */
class ReleasedEntryTest {
  private static final int FIRST_SEED = Integer.getInteger("released.seed", 0);
  private static final int COUNT = Integer.getInteger("released.count", 400);

  /** It leaves fields out, so that the entry fixes their defaults. */
  private static final ObjectMapper SPARSE =
      new ObjectMapper()
          .registerModules(new Jdk8Module(), new JavaTimeModule())
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_DEFAULT);

  private int compared;

  @ParameterizedTest
  @ValueSource(strings = {"0.8.0", "0.9.0", "0.9.1", "0.10.0", "0.11.0", "0.11.1", "0.12.0"})
  void neitherIsRefusedAndBothStoreTheSame(String release, @TempDir Path folder) throws Exception {
    Map<String, String> sources = new TreeMap<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + COUNT; seed++) {
      Shape shape = new Shape(seed);
      Nest nest = new Nest(seed);
      sources.putAll(Map.of(shape.name, shape.source, nest.name, nest.source));
    }
    List<String> names = List.copyOf(sources.keySet());
    sources.put("Nests", Nest.COMMON);
    List<String> wrong = new ArrayList<>();
    try (URLClassLoader released = ReleasedCodec.load(Releases.classPath(release));
        URLClassLoader loader = Models.compile(folder, sources)) {
      for (String name : names) {
        for (ObjectMapper mapper : Arrays.asList(null, SPARSE)) {
          try {
            compare(released, mapper, loader.loadClass(name).getMethod("sample").invoke(null));
          } catch (RuntimeException | AssertionError fault) {
            wrong.add(fault + "\n" + sources.get(name));
          }
        }
      }
    }
    wrong.sort(Comparator.comparing(String::length));
    assertThat(wrong.stream().limit(5)).as("of %d faults", wrong.size()).isEmpty();
    assertThat(compared).isGreaterThan(COUNT);
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Checked(String name, List<String> tags) {
    Checked {
      Objects.checkIndex(2, name.length());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.8.0", "0.9.0", "0.9.1", "0.10.0", "0.11.0", "0.11.1", "0.12.0"})
  void norIsAClassThatTakesNoSamples(String release) throws Exception {
    try (URLClassLoader released = ReleasedCodec.load(Releases.classPath(release))) {
      compare(released, null, new Checked("sword", List.of()));
    }
    assertThat(compared).isOne();
  }

  private void compare(ClassLoader released, ObjectMapper mapper, Object sample) throws Exception {
    ReleasedCodec older;
    byte[] first;
    byte[] stored;
    try {
      older = ReleasedCodec.of(released, mapper, sample.getClass());
      first = older.open(null);
      stored = older.write(sample);
    } catch (RuntimeException neverStored) {
      return;
    }
    compared++;
    ReleasedCodec newer = ReleasedCodec.of(getClass().getClassLoader(), mapper, sample.getClass());
    byte[] shared = older.open(newer.open(first));
    assertThat(newer.open(shared)).as("the release keeps the newer lines").isEqualTo(shared);
    byte[] fresh = newer.open(null);
    assertThatCode(() -> newer.open(older.open(fresh))).as("a rollback").doesNotThrowAnyException();
    SchemaEntry own = SchemaEntry.of(fresh);
    for (SchemaEntry.Listed sampled : SchemaEntry.of(first).list()) {
      if (sampled.line().step() == Line.Step.FIELD && sampled.line().unset() != null) {
        assertThat(own.field(sampled.path()).unset())
            .as(sampled.path())
            .isEqualTo(sampled.line().unset());
      }
    }
    if (Arrays.equals(stored, older.write(sample))) {
      assertThat(newer.write(sample))
          .asString(StandardCharsets.UTF_8)
          .isEqualTo(new String(stored, StandardCharsets.UTF_8));
      assertThat(Fingerprints.match(older.fingerprint(sample), newer.fingerprint(sample)))
          .as("a retry is the same request")
          .isTrue();
    }
  }
}
