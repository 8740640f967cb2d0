package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.value.HeapGauge;
import dev.leasehold.internal.value.Value;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openjdk.jol.info.GraphLayout;

/** Compares the gauge with the objects that the JVM really holds. */
class HeapGaugeTest {
  static {
    // Lets the measuring library read records' fields.
    System.setProperty("jol.magicFieldOffset", "true");
    System.setProperty("jol.skipDynamicAttach", "true");
    System.setProperty("jol.skipHotspotSAAttach", "true");
  }

  record Item(int id, long serial) {}

  record Bag(
      String text,
      List<Item> items,
      Map<String, Integer> counts,
      Set<Long> ids,
      List<Instant> times,
      List<List<String>> rows) {}

  private static final Codec<Bag> JSON = Codecs.json(Bag.class);

  private static <T> List<T> list(int size, IntFunction<T> element) {
    return IntStream.range(0, size).mapToObj(element).toList();
  }

  private static Bag bag(String shape, int n, int size) {
    return new Bag(
        shape.equals("text")
            ? "x".repeat(size * 10)
            : shape.equals("wide") ? "Ж" + "x".repeat(size * 10) : null,
        shape.equals("items") ? list(size, i -> new Item(i, n)) : null,
        shape.equals("counts")
            ? list(size, i -> n + "k" + i).stream().collect(Collectors.toMap(k -> k, k -> n))
            : null,
        shape.equals("ids") ? Set.copyOf(list(size, i -> 1000L + i)) : null,
        shape.equals("times")
            ? list(size, Instant::ofEpochSecond).stream().map(t -> t.plusSeconds(1)).toList()
            : null,
        shape.equals("rows") ? list(size, i -> List.of("a")) : null);
  }

  /** Gauges values as they are loaded, before any reader has decoded them. */
  private static <V> void assertGauged(Codec<V> codec, int count, IntFunction<V> make) {
    HeapGauge gauge = new HeapGauge(codec);
    Value[] values = new Value[count];
    long gauged = 0;
    for (int n = 0; n < count; n++) {
      values[n] = Value.of(codec.encode(make.apply(n)));
      gauged += gauge.bytes(values[n]);
      values[n].decode(codec);
    }
    assertThat((double) gauged / GraphLayout.parseInstance((Object[]) values).totalSize())
        .isBetween(0.85, 1.4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "wide", "items", "counts", "ids", "times", "rows"})
  void anyShapeIsGaugedClosely(String shape) {
    for (int size : new int[] {1, 40}) {
      assertGauged(JSON, 100, n -> bag(shape, n, size));
    }
  }

  @Test
  void anExpiringValueWithAnUnknownFieldIsGaugedClosely() {
    record Old(List<Item> items) {}
    record New(List<Item> items, int level) {}
    Codec<Old> old = Codecs.json(Old.class);
    byte[] bytes = Codecs.json(New.class).encode(new New(list(400, i -> new Item(i, i)), 7));
    Value value = Value.of(bytes).expiringAt(Long.MAX_VALUE / 2);

    int gauged = new HeapGauge(old).bytes(value);

    assertThat(value.decode(old)).isNotNull();
    assertThat((double) gauged / GraphLayout.parseInstance(value).totalSize()).isBetween(0.85, 1.4);
  }

  @Test
  void aTableOfMixedShapesIsGaugedInSum() {
    assertGauged(JSON, 4000, n -> n % 32 < 16 ? bag("text", n, 6) : bag("rows", n, 10));
  }

  @Test
  void whatIsCopiedForEachReaderCostsOnlyItsBytes() {
    assertGauged(Codecs.bytes(), 100, n -> new byte[500]);
  }

  private static final List<List<Item>> CATALOGUE = list(4, kind -> list(500, i -> new Item(i, i)));

  @Test
  void whatAnApplicationsValuesShareIsNotCounted() {
    record Owned(List<Item> kind) {}
    Codec<Owned> codec =
        new Codec<>() {
          @Override
          public byte[] encode(Owned value) {
            return new byte[1];
          }

          @Override
          public Owned decode(byte[] bytes) {
            return new Owned(CATALOGUE.get(bytes[0]));
          }

          @Override
          public boolean isImmutable(Owned decoded) {
            return true;
          }
        };
    assertThat(new HeapGauge(codec).bytes(Value.of(new byte[1]))).isLessThan(100);
  }

  @Test
  void bytesThatDoNotDecodeAreCountedAsTheyAre() {
    assertThat(new HeapGauge(JSON).bytes(Value.of(new byte[1000]))).isBetween(1000, 1100);
  }

  @Test
  void aValueWhoseCodecThrowsAnErrorCountsOnlyItsBytes() {
    Codec<String> codec =
        new Codec<>() {
          @Override
          public byte[] encode(String value) {
            return new byte[0];
          }

          @Override
          public String decode(byte[] bytes) {
            throw new AssertionError("no such pet");
          }
        };
    assertThat(new HeapGauge(codec).bytes(Value.of(new byte[1000]))).isBetween(1000, 1100);
  }
}
