package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordTableTest {
  @Test
  void itKeepsEachKeysLastValueAndListsThemInOrder() {
    Random random = new Random(1);
    RecordTable table = new RecordTable(1, 0);
    Map<String, String> model = new TreeMap<>();
    for (int i = 0; i < 20_000; i++) {
      String key = "p".repeat(random.nextInt(12)) + (char) (1 + random.nextInt(255)) + i % 3;
      String value = Integer.toString(i).repeat(random.nextInt(9));
      table.touch(List.of(key.getBytes(ISO_8859_1)));
      table.put(key.getBytes(ISO_8859_1), value.getBytes(ISO_8859_1));
      model.put(key, value);
    }
    List<Map.Entry<String, String>> listed =
        table
            .entries()
            .map(e -> Map.entry(new String(e.key(), ISO_8859_1), new String(e.value(), ISO_8859_1)))
            .toList();
    assertThat(listed).isEqualTo(List.copyOf(model.entrySet()));
  }

  @Test
  void aRecordThatIsPutAnewCountsAtOnceAndInItsTurn() {
    Random random = new Random(1);
    RecordTable table = new RecordTable(1, 0);
    Map<String, String> model = new TreeMap<>();
    for (int i = 0; i < 50_000; i++) {
      // Many keys come again within a few steps.
      String key = Integer.toString(i / 4 + random.nextInt(16));
      byte[] bytes = key.getBytes(ISO_8859_1);
      String value = Integer.toString(i);
      switch (random.nextInt(50)) {
        case 0 -> {
          byte[] found = table.get(bytes);
          assertThat(found == null ? null : new String(found, ISO_8859_1))
              .isEqualTo(model.get(key));
        }
        case 1 -> {
          table.put(bytes, value.getBytes(ISO_8859_1));
          model.put(key, value);
        }
        default -> {
          table.putAnew(bytes, value.getBytes(ISO_8859_1));
          model.put(key, value);
        }
      }
    }
    assertThat(table.entries().map(entry -> new String(entry.value(), ISO_8859_1)))
        .containsExactlyElementsOf(model.values());
  }

  /** A server's heap has regions of 1 MiB, and a larger array needs several in a row. */
  @Test
  void aLargeTableHoldsNoArrayThatOutgrowsARegion() throws IllegalAccessException {
    RecordTable table = new RecordTable(1, 0);
    for (int i = 0; i < 500_000; i++) {
      table.put(Integer.toString(i).getBytes(ISO_8859_1), new byte[20]);
    }
    assertThat(largestArrayIn(table)).isBetween(1L << 19, (1L << 20) - 64);
    assertThat(largestArrayIn(table.successor())).isLessThan(1 << 20);
  }

  private static long largestArrayIn(Object object) throws IllegalAccessException {
    List<Object> parts = new ArrayList<>();
    if (object instanceof byte[] bytes) {
      return bytes.length;
    } else if (object instanceof long[] numbers) {
      return (long) numbers.length * Long.BYTES;
    } else if (object instanceof Object[] array) {
      parts.addAll(Arrays.asList(array));
    } else if (object != null) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          parts.add(field.get(object));
        }
      }
    }
    long largest = 0;
    for (Object part : parts) {
      largest = Math.max(largest, largestArrayIn(part));
    }
    return largest;
  }

  @Test
  void aValueThatIsWrittenAgainTakesNoMoreMemory() {
    RecordTable table = new RecordTable(1, 0);
    table.put(new byte[1], new byte[5000]);
    long bytes = table.bytes();
    IntStream.range(0, 100).forEach(i -> table.put(new byte[1], new byte[4950 + i]));
    assertThat(table.bytes()).isEqualTo(bytes);
  }
}
