package dev.leasehold.internal.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SortedEntriesTest {
  private final Random random = new Random(1);
  private final SortedEntries entries = new SortedEntries(7);
  private final Map<String, String> byName = new HashMap<>();
  private final List<SortedEntries.Change> waiting = new ArrayList<>();
  private final TreeMap<String, Long> model = new TreeMap<>();

  @Test
  void itAgreesWithATreeMapAsItGrowsChangesAndEmpties() {
    for (int removedPercent : new int[] {5, 50, 98, 10}) {
      for (int i = 0; i < 150_000; i++) {
        String key = "type-" + random.nextInt(3) + "-" + random.nextInt(5000) + "!";
        put("k" + random.nextInt(60_000), random.nextInt(100) < removedPercent ? null : key);
      }
      check();
    }
    List.copyOf(model.keySet()).forEach(entry -> put(entry.split("!", -1)[1], null));
    check();
    assertThat(entries.ceiling(new byte[0]).hasEntry()).isFalse();
  }

  @Test
  void aQueueThatIsFilledAtOneEndAndEmptiedAtTheOtherStaysSmall() {
    for (int i = 0; i < 200_000; i++) {
      put("k" + i, "%09d!".formatted(i));
      put("k" + (i - 20_000), null);
    }
    check();
    assertThat(entries.heapBytes()).isLessThan(20_000 * 80);
  }

  @Test
  void theLongestEntriesFit() {
    for (int i = 0; i < 500; i++) {
      put(i + "n".repeat(1020), random.nextInt() + "k".repeat(1020) + "!");
    }
    check();
  }

  private void put(String name, String key) {
    String old = key == null ? byName.remove(name) : byName.put(name, key + name);
    if (old != null) {
      model.remove(old);
    }
    long number = random.nextLong() >>> random.nextInt(64);
    if (key != null) {
      model.put(key + name, number);
    }
    waiting.add(
        new SortedEntries.Change(
            name.getBytes(UTF_8), key == null ? null : key.getBytes(UTF_8), number));
    if (waiting.size() == SortedEntries.AT_ONCE || random.nextInt(20) == 0) {
      sortIn();
    }
  }

  private void sortIn() {
    entries.putAll(waiting, change -> {});
    waiting.clear();
  }

  private void check() {
    sortIn();
    List<String> expected = List.copyOf(model.keySet());
    assertThat(entries.size()).isEqualTo(expected.size());
    assertThat(walk(entries.at(0), 1)).isEqualTo(expected);
    assertThat(walk(entries.lower(new byte[] {-1}), -1))
        .isEqualTo(List.copyOf(model.descendingKeySet()));
    assertThat(entries.at(expected.size()).hasEntry()).isFalse();
    for (int i = 0; i < expected.size(); i += 7) {
      String entry = expected.get(i);
      SortedEntries.Cursor found = entries.find(entry.split("!", -1)[1].getBytes(UTF_8));
      assertThat(found.before()).isEqualTo(i);
      assertThat(found.number()).isEqualTo(model.get(entry));
      assertThat(text(entries.at(i))).isEqualTo(entry);
      String bound = entry.substring(0, 1 + random.nextInt(entry.length()));
      assertThat(text(entries.ceiling(bound.getBytes(UTF_8)))).isEqualTo(model.ceilingKey(bound));
      assertThat(text(entries.lower(bound.getBytes(UTF_8)))).isEqualTo(model.lowerKey(bound));
    }
  }

  private static List<String> walk(SortedEntries.Cursor at, int direction) {
    List<String> all = new ArrayList<>();
    for (; at.hasEntry(); at.step(direction)) {
      all.add(text(at));
    }
    return all;
  }

  private static String text(SortedEntries.Cursor at) {
    return at.hasEntry() ? new String(at.entry(), UTF_8) : null;
  }
}
