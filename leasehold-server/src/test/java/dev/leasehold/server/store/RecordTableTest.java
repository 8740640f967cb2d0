package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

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
  void aValueThatIsWrittenAgainTakesNoMoreMemory() {
    RecordTable table = new RecordTable(1, 0);
    table.put(new byte[1], new byte[5000]);
    long bytes = table.bytes();
    IntStream.range(0, 100).forEach(i -> table.put(new byte[1], new byte[4950 + i]));
    assertThat(table.bytes()).isEqualTo(bytes);
  }
}
