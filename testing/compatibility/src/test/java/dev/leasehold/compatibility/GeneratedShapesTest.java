package dev.leasehold.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.schema.Legend;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.schema.PayloadType;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the JSON codec with Jackson's own mapper on generated classes. {@code -Dshapes.seed} and
 * {@code -Dshapes.count} choose others.
 */
class GeneratedShapesTest {
  private static final int FIRST_SEED = Integer.getInteger("shapes.seed", 0);
  private static final List<Shape> SHAPES =
      IntStream.concat(
              IntStream.range(FIRST_SEED, FIRST_SEED + Integer.getInteger("shapes.count", 2000)),
              IntStream.of(7271, 20939, 32645)) // These have found faults.
          .distinct()
          .mapToObj(Shape::new)
          .toList();

  /**
   * Release 0.3.0 bound these classes as this mapper does. It reads all that a mapper with no
   * settings reads, and in the same way.
   */
  private static final ObjectMapper PLAIN =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private static URLClassLoader loader;

  private final List<String> wrong = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();

  @BeforeAll
  static void compile(@TempDir Path folder) throws IOException {
    loader =
        Models.compile(
            folder, SHAPES.stream().collect(Collectors.toMap(s -> s.name, s -> s.source)));
  }

  @AfterAll
  static void close() throws IOException {
    loader.close();
  }

  @Test
  void whatJacksonStoredAndCouldReadIsReadAndUpdatedAlike() throws Exception {
    int compared = 0;
    for (Shape shape : SHAPES) {
      Object sample = sample(shape);
      byte[] stored = roundTrip(sample);
      if (stored == null) {
        continue;
      }
      compared++;
      for (Codec<Object> codec : codecs(sample)) {
        try {
          compare(shape, "reads", stored, sample, codec.decode(stored));
          byte[] updated = update(codec, stored);
          compare(shape, "is updated to", updated, sample, codec.decode(updated));
          compare(shape, "is rolled back to", updated, sample, read(updated, sample));
        } catch (CodecException e) {
          assertThat(e).hasMessageContaining(shape.name);
          refused.add(e.getMessage() + "\n" + shape.source);
        }
      }
    }
    assertThat(compared).isGreaterThan(SHAPES.size() / 3);
    assertThat(wrong).isEmpty();
    // A few have a creator that spells a name otherwise than its getter does.
    assertThat(refused).hasSizeLessThan(compared / 100);
  }

  @Test
  void everyFieldThatIsNotExcusedReadsBackOrItsWriteIsRefused() throws Exception {
    for (Shape shape : SHAPES) {
      Object sample = sample(shape);
      for (Codec<Object> codec : codecs(sample)) {
        byte[] bytes;
        try {
          bytes = Value.encode(codec, sample).bytes();
        } catch (CodecException e) {
          assertThat(e).hasMessageContaining(shape.name);
          refused.add(shape.name);
          continue;
        }
        List<?> read = show(codec.decode(bytes));
        for (int i = 0; i < read.size(); i++) {
          if (!shape.members.get(i).excused() && !read.get(i).equals(show(sample).get(i))) {
            wrong.add(codec + " loses field " + i + " of\n" + shape.source);
          }
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(refused).hasSizeBetween(1, SHAPES.size());
  }

  /** Release 0.9.1 decodes the bytes with their legend. */
  @Test
  void whatCanBeAValueCanBeAnEventWithALegend() throws Exception {
    for (Shape shape : SHAPES) {
      Object sample = sample(shape);
      for (Codec<Object> codec : codecs(sample)) {
        byte[] bytes;
        try {
          bytes = Value.encode(codec, sample).bytes();
        } catch (CodecException noValue) {
          continue;
        }
        Value event = PayloadType.withLegend(codec, Value.of(bytes));
        List<?> written = show(codec.decode(bytes));
        assertThat(Legend.strip(event).bytes()).as(shape.source).isEqualTo(bytes);
        assertThat(show(Value.of(event.bytes()).decodeWhole(codec)))
            .as(shape.source)
            .isEqualTo(written);
        assertThat(show(new OpenSchemas().read(codec, event, Source.ONLY_COPY)))
            .as(shape.source)
            .isEqualTo(written);
      }
    }
  }

  private static Object sample(Shape shape) throws ReflectiveOperationException {
    return loader.loadClass(shape.name).getMethod("sample").invoke(null);
  }

  private static List<?> show(Object value) throws ReflectiveOperationException {
    return (List<?>) value.getClass().getMethod("show").invoke(value);
  }

  /** Returns those that can be made for a class whose annotations may contradict each other. */
  @SuppressWarnings("unchecked")
  private List<Codec<Object>> codecs(Object sample) throws ReflectiveOperationException {
    Class<Object> type = (Class<Object>) sample.getClass();
    try {
      return List.of(Codecs.json(type), Codecs.json(PLAIN, type));
    } catch (IllegalArgumentException | IllegalStateException e) {
      if (roundTrip(sample) != null) {
        refused.add(type.getName() + ": " + e.getMessage());
      }
      return List.of();
    }
  }

  /** Returns what Jackson writes, or null unless it reads every field back. */
  private static byte[] roundTrip(Object sample) throws ReflectiveOperationException {
    try {
      byte[] bytes = PLAIN.writeValueAsBytes(sample);
      Object read = read(bytes, sample);
      return read != null && show(read).equals(show(sample)) ? bytes : null;
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      return null;
    }
  }

  private static Object read(byte[] bytes, Object sample) {
    try {
      return PLAIN.readValue(bytes, sample.getClass());
    } catch (IOException e) {
      return null;
    }
  }

  private static byte[] update(Codec<Object> codec, byte[] stored) {
    Effect effect =
        Effect.of(
            cells -> {
              cells.at(0).set(cells.at(0).get());
              return Value.ABSENT;
            },
            List.of(codec),
            List.of(Value.of(stored)),
            Clock.SYSTEM);
    if (effect.cause() instanceof CodecException e) {
      throw e;
    }
    assertThat(effect.cause()).isNull();
    return effect.values().get(0).bytes();
  }

  private void compare(Shape shape, String step, byte[] bytes, Object sample, Object read)
      throws ReflectiveOperationException {
    List<?> found = read == null ? null : show(read);
    if (!show(sample).equals(found)) {
      wrong.add(
          "%s %s %s, from %s\n%s"
              .formatted(show(sample), step, found, new String(bytes, UTF_8), shape.source));
    }
  }
}
