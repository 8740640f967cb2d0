package dev.leasehold.compatibility;

import static dev.leasehold.compatibility.Models.pick;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.HeapGauge;
import dev.leasehold.internal.value.Value;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Properties of generated models. {@code -Dmodels.seed} and {@code -Dmodels.count} choose others.
 *
 * <p>The new build is the judge of the old: whatever the old build's edit stores must be what the
 * same edit gives on the new build's objects.
 */
class GeneratedModelsTest {
  private static final int FIRST_SEED = Integer.getInteger("models.seed", 0);
  private static final int MODELS = Integer.getInteger("models.count", 40);
  private static final int VALUES = 40;

  private static URLClassLoader loader;

  /** A change to two keys' values, which are the elements of a list. */
  private record Edit(String name, UnaryOperator<Object> apply) {}

  @BeforeAll
  static void compile(@TempDir Path folder) throws IOException {
    loader = Models.compile(folder, FIRST_SEED, MODELS);
  }

  @AfterAll
  static void close() throws IOException {
    loader.close();
  }

  @SuppressWarnings("unchecked")
  private static Class<Object> root(String build, int model) throws ClassNotFoundException {
    return (Class<Object>) loader.loadClass(build + model + "$C0");
  }

  @Test
  void everyValueReadsBack() throws Exception {
    for (int model = FIRST_SEED; model < FIRST_SEED + MODELS; model++) {
      Codec<Object> codec = Codecs.json(root("New", model));
      Codec<Object> throughMapper =
          JsonCodec.of(null, Samples.TYPES.constructType(root("New", model)));
      for (int seed = 0; seed < VALUES; seed++) {
        Object value = Samples.make(root("New", model), seed * 7919L, true);
        Value encoded = Value.encode(codec, value);
        assertThat(encoded.bytes()).isEqualTo(throughMapper.encode(value));
        assertThat(List.of(encoded.decode(codec), codec.decode(encoded.bytes())))
            .as("model %d, value %d", model, seed)
            .usingRecursiveComparison()
            .withEqualsForType(Double::equals, Double.class)
            .isEqualTo(List.of(value, value));
      }
    }
  }

  @Test
  void anOldBuildStoresWhatTheNewOneWouldOrNothing() throws Exception {
    Map<String, int[]> doneAndFailed = new TreeMap<>();
    for (int model = FIRST_SEED; model < FIRST_SEED + MODELS; model++) {
      for (int seed = 0; seed < VALUES; seed++) {
        Random random = new Random(new SplittableRandom(model * 1000L + seed).nextLong());
        check(model, random, "model " + model + ", value " + seed, doneAndFailed);
      }
    }
    doneAndFailed.forEach(
        (name, n) -> System.out.println(name + ": " + n[0] + " done, " + n[1] + " failed"));
    assertThat(doneAndFailed.get("root")[1]).as("changes of the root that failed").isZero();
    for (String edit : List.of("swap", "remove", "add")) {
      assertThat(doneAndFailed.get(edit)[0]).as(edit).isGreaterThan(doneAndFailed.get(edit)[1]);
    }
  }

  private static void check(int model, Random random, String label, Map<String, int[]> counts)
      throws Exception {
    Codec<Object> older = Codecs.json(root("Old", model));
    Codec<Object> newer = Codecs.json(root("New", model));
    List<Value> stored = new ArrayList<>();
    for (int key = 0; key < 2; key++) {
      stored.add(Value.of(newer.encode(Samples.make(root("New", model), random.nextLong(), true))));
    }
    Object expected = stored.stream().map(value -> newer.decode(value.bytes())).toList();
    List<Edit> edits = new ArrayList<>();
    for (int n = 1 + random.nextInt(4) / 2 * random.nextInt(3); n > 0; n--) {
      edits.add(draw(random, expected));
      expected = edits.get(edits.size() - 1).apply.apply(expected);
    }
    Effect effect =
        Effect.of(
            cells -> {
              Object both = List.of(cells.at(0).get(), cells.at(1).get());
              for (Edit edit : edits) {
                both = edit.apply.apply(both);
              }
              cells.at(0).set(((List<?>) both).get(0));
              cells.at(1).set(((List<?>) both).get(1));
              return Value.ABSENT;
            },
            List.of(older, older),
            stored,
            Clock.SYSTEM);
    String name = edits.size() == 1 ? edits.get(0).name : "several";
    counts.computeIfAbsent(name, unused -> new int[2])[effect.cause() == null ? 0 : 1]++;
    if (effect.cause() != null) {
      assertThat(effect.cause())
          .as(label)
          .isInstanceOf(CodecException.class)
          .hasMessageContaining("no sure place");
      return;
    }
    for (int key = 0; key < 2; key++) {
      Object found = newer.decode(effect.values().get(key).bytes());
      assertThat(new String(newer.encode(found), UTF_8))
          .as(
              "%s, %s, on %s",
              label,
              edits.stream().map(Edit::name).toList(),
              stored.stream().map(v -> new String(v.bytes(), UTF_8)).toList())
          .isEqualTo(new String(newer.encode(((List<?>) expected).get(key)), UTF_8));
    }
  }

  private static Edit draw(Random random, Object both) {
    List<List<Object>> paths = new ArrayList<>();
    addPaths(both, List.of(), paths);
    List<Object> path = pick(random, paths);
    List<Object> holder = path.subList(0, path.size() - 1);
    Class<?> type = Samples.at(both, path).getClass();
    boolean inList = !holder.isEmpty() && Samples.at(both, holder) instanceof List;
    long seed = random.nextLong();
    int choice = random.nextInt(5);
    if (choice < 2) {
      List<Object> other =
          pick(random, paths.stream().filter(p -> Samples.at(both, p).getClass() == type).toList());
      return new Edit("swap", all -> swap(all, path, other));
    }
    if (choice == 2 && inList) {
      boolean add = random.nextBoolean();
      return new Edit(
          add ? "add" : "remove",
          all ->
              Samples.change(
                  all,
                  holder,
                  list -> {
                    List<Object> copy = new ArrayList<>((List<?>) list);
                    int index = (Integer) path.get(path.size() - 1);
                    if (add) {
                      copy.add(index, Samples.make(copy.get(index).getClass(), seed, false));
                    } else {
                      copy.remove(index);
                    }
                    return copy;
                  }));
    }
    if (choice == 3 && !holder.isEmpty()) {
      return new Edit(
          "replace",
          all -> Samples.change(all, path, old -> Samples.make(old.getClass(), seed, false)));
    }
    List<Object> count = Stream.concat(path.stream(), Stream.of("count")).toList();
    return new Edit(
        holder.isEmpty() ? "root" : "change",
        all -> Samples.change(all, count, n -> (Integer) n + 1));
  }

  private static Object swap(Object all, List<Object> one, List<Object> other) {
    Object first = Samples.at(all, one);
    Object second = Samples.at(all, other);
    return Samples.change(Samples.change(all, one, unused -> second), other, unused -> first);
  }

  private static void addPaths(Object value, List<Object> path, List<List<Object>> paths) {
    if (Samples.isObject(value)) {
      paths.add(path);
    }
    Samples.parts(value)
        .forEach(
            (step, part) ->
                addPaths(part, Stream.concat(path.stream(), Stream.of(step)).toList(), paths));
  }

  @Test
  void aCodecThatIsNoLongerUsedLetsItsClassesUnload(@TempDir Path folder) throws Exception {
    WeakReference<ClassLoader> unused = useAndDrop(folder);
    for (int i = 0; i < 20 && unused.get() != null; i++) {
      System.gc();
      Thread.sleep(20);
    }
    assertThat(unused.get()).isNull();
  }

  @SuppressWarnings("unchecked")
  private static WeakReference<ClassLoader> useAndDrop(Path folder) throws Exception {
    try (URLClassLoader own = Models.compile(folder, 0, 4)) {
      for (int model = 0; model < 4; model++) {
        Class<Object> newer = (Class<Object>) own.loadClass("New" + model + "$C0");
        Codec<Object> older = Codecs.json((Class<Object>) own.loadClass("Old" + model + "$C0"));
        Value value =
            Value.of(Value.encode(Codecs.json(newer), Samples.make(newer, 1, true)).bytes());
        assertThat(new HeapGauge(older).bytes(value)).isPositive();
        assertThat(Value.encode(older, value.decode(older)).canonical(older).size()).isPositive();
      }
      Samples.TYPES.clearCache();
      return new WeakReference<>(own);
    }
  }
}
