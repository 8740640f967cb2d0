package dev.leasehold.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.leasehold.CodecException;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.ValueCheck;
import dev.leasehold.processes.Releases;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the JSON codec with those of earlier releases on generated classes, as a rolling deploy
 * and its rollback would. {@code -Dreleased.seed} and {@code -Dreleased.count} choose others.
 */
class ReleasedCodecTest {
  private static final int FIRST_SEED = Integer.getInteger("released.seed", 0);
  private static final int COUNT = Integer.getInteger("released.count", 1000);

  private static final ObjectMapper TREES =
      new ObjectMapper()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  /** The library's own, and two of an application's. */
  private static final List<ObjectMapper> MAPPERS =
      Arrays.asList(
          null,
          withModules(),
          withModules()
              .setPropertyNamingStrategy(PropertyNamingStrategies.UPPER_CAMEL_CASE)
              .setDefaultPropertyInclusion(JsonInclude.Include.NON_EMPTY)
              .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
              .enable(
                  SerializationFeature.INDENT_OUTPUT,
                  SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS));

  private final List<String> wrong = new ArrayList<>();
  private int compared;

  private static ObjectMapper withModules() {
    return new ObjectMapper().registerModules(new Jdk8Module(), new JavaTimeModule());
  }

  private static IntStream seeds() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.7.2", "0.9.0", "0.9.1", "0.10.0", "0.11.0", "0.11.1", "0.12.0"})
  void bothAgreeOnClassesWithAnyAccessorsAndNames(String release, @TempDir Path folder)
      throws Exception {
    Map<String, String> sources = new TreeMap<>();
    seeds().mapToObj(Shape::new).forEach(shape -> sources.put(shape.name, shape.source));
    compareAll(release, folder, sources, sources);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.7.2", "0.9.0", "0.9.1", "0.10.0", "0.11.0", "0.11.1", "0.12.0"})
  void bothAgreeOnJacksonsStructuralFeatures(String release, @TempDir Path folder)
      throws Exception {
    Map<String, String> sources = new TreeMap<>(Map.of("Nests", Nest.COMMON));
    Map<String, String> labels = new TreeMap<>();
    for (Nest nest : seeds().mapToObj(Nest::new).toList()) {
      sources.put(nest.name, nest.source);
      labels.put(nest.name, nest.drawn);
    }
    compareAll(release, folder, sources, labels);
  }

  private void compareAll(
      String release, Path folder, Map<String, String> sources, Map<String, String> labels)
      throws Exception {
    try (URLClassLoader released = ReleasedCodec.load(Releases.classPath(release));
        URLClassLoader loader = Models.compile(folder, sources)) {
      for (Map.Entry<String, String> each : labels.entrySet()) {
        for (ObjectMapper mapper : MAPPERS) {
          for (String fault : compare(released, loader.loadClass(each.getKey()), mapper)) {
            wrong.add(
                "%s, mapper %d: %s%n%s"
                    .formatted(each.getKey(), MAPPERS.indexOf(mapper), fault, each.getValue()));
          }
        }
      }
    }
    wrong.sort(Comparator.comparing(String::length));
    wrong.forEach(each -> System.out.println("WRONG " + each.replaceAll("\\s+", " ")));
    System.out.printf("%s stores %d of the cases; %d faults%n", release, compared, wrong.size());
    assertThat(wrong.stream().limit(5)).isEmpty();
    assertThat(compared).isGreaterThan(COUNT);
  }

  /** Returns the first fault, if there is one. */
  private List<String> compare(ClassLoader released, Class<?> generated, ObjectMapper mapper)
      throws Exception {
    Object sample = generated.getMethod("sample").invoke(null);
    ReleasedCodec older;
    byte[] stored;
    try {
      older = ReleasedCodec.of(released, mapper, sample.getClass());
      stored = older.write(sample);
    } catch (RuntimeException neverStored) {
      return List.of();
    }
    compared++;
    byte[] json = stored;
    try {
      ReleasedCodec newer =
          ReleasedCodec.of(getClass().getClassLoader(), mapper, sample.getClass());
      String state = stateOf(older.read(stored).value());
      json = newer.write(sample);
      for (ReleasedCodec reader : List.of(older, newer)) {
        assertThat(reader.read(json).whole()).as("what this build wrote is whole").isTrue();
        assertThat(stateOf(reader.read(json).value())).as("what this build wrote").isEqualTo(state);
      }
      if (Fingerprints.match(older.fingerprint(sample), older.fingerprint(sample))) {
        assertThat(Fingerprints.match(older.fingerprint(sample), newer.fingerprint(sample)))
            .as("a retry is the same request")
            .isTrue();
      }
      new ValueCheck(SchemaEntry.of(newer.open(null))).require("imported", stored);
      for (byte[] variant : variantsOf(stored)) {
        json = variant;
        compareReadings(generated, older, newer, variant);
      }
      return List.of();
    } catch (RuntimeException | AssertionError fault) {

      return List.of(
          "%s%nwith %s%nfrom %s"
              .formatted(fault.getMessage(), new String(json, UTF_8), new String(stored, UTF_8)));
    }
  }

  private static void compareReadings(
      Class<?> generated, ReleasedCodec older, ReleasedCodec newer, byte[] json) throws Exception {
    ReleasedCodec.Reading before;
    try {
      reset(generated);
      before = older.read(json);
    } catch (RuntimeException unreadable) {
      assertNothingIsLost(newer, json);
      return;
    }
    reset(generated);
    ReleasedCodec.Reading now = newer.read(json);
    assertThat(stateOf(now.value())).as("what it reads").isEqualTo(stateOf(before.value()));
    if (before.whole()) {
      assertThat(now.whole()).as("it can be written").isTrue();
    } else {
      assertNothingIsLost(newer, json);
    }
  }

  /** A write must keep the field that no class has, or be refused. */
  private static void assertNothingIsLost(ReleasedCodec newer, byte[] json) {
    byte[] again;
    try {
      ReleasedCodec.Reading now = newer.read(json);
      again = now.whole() ? newer.write(now.value()) : json;
    } catch (CodecException refused) {
      return;
    }
    assertThat(new String(again, UTF_8).contains("stranger"))
        .as("an unknown field is kept")
        .isEqualTo(new String(json, UTF_8).contains("stranger"));
  }

  /** Has the counter from which some classes take their defaults start anew. */
  private static void reset(Class<?> generated) throws ReflectiveOperationException {
    if (generated.getName().startsWith("Nest")) {
      generated.getMethod("reset").invoke(null);
    }
  }

  /** Returns the JSON, and what other builds could have made of each of its objects. */
  private static List<byte[]> variantsOf(byte[] json) throws IOException {
    List<byte[]> variants = new ArrayList<>(List.of(json));
    JsonNode root = TREES.readTree(json);
    Deque<JsonNode> left = new ArrayDeque<>(List.of(root));
    while (!left.isEmpty() && variants.size() < 60) {
      JsonNode next = left.pop();
      next.forEach(left::push);
      if (next instanceof ObjectNode object) {
        Map<String, JsonNode> fields = new LinkedHashMap<>();
        object.properties().forEach(field -> fields.put(field.getKey(), field.getValue()));
        List<Runnable> edits = new ArrayList<>(List.of(() -> object.put("stranger", 9)));
        for (String name : fields.keySet()) {
          edits.add(() -> object.remove(name));
          edits.add(() -> object.putNull(name));
          edits.add(() -> object.set(name, object.remove(name)));
        }
        for (Runnable edit : edits) {
          edit.run();
          variants.add(TREES.writeValueAsBytes(root));
          object.removeAll().setAll(fields);
        }
      }
    }
    return variants;
  }

  private static String stateOf(Object value) throws IllegalAccessException {
    return stateOf(value, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  /** Prints every field, with no help from either codec. */
  private static String stateOf(Object value, Set<Object> above) throws IllegalAccessException {
    if (value == null || !above.add(value)) {
      return value == null ? "null" : "cycle";
    }
    List<Object> parts = new ArrayList<>();
    String text = "";
    if (value instanceof Collection<?> elements) {
      parts.addAll(elements);
    } else if (value instanceof Map<?, ?> map) {
      map.forEach((key, content) -> Collections.addAll(parts, key, content));
    } else if (value instanceof Optional<?> optional) {
      optional.ifPresent(parts::add);
    } else if (value instanceof AtomicReference<?> reference) {
      parts.add(reference.get());
    } else if (value.getClass().isArray()) {
      IntStream.range(0, Array.getLength(value)).forEach(i -> parts.add(Array.get(value, i)));
    } else if (value.getClass().getPackageName().isEmpty() && !(value instanceof Enum)) {
      text = value.getClass().getSimpleName();
      for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          field.setAccessible(true);
          parts.add(field.get(value));
        }
      }
    } else if (value.getClass() != Object.class) {
      text = value.getClass().getSimpleName() + " " + value;
    }
    StringJoiner all = new StringJoiner(",", text + "(", ")");
    for (Object part : parts) {
      all.add(stateOf(part, above));
    }
    above.remove(value);
    return all.toString();
  }
}
