package dev.leasehold.server.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.IndexQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LayeredIndexTest {
  private static final int HEAP_BYTES = 40_000;

  private final Random random = new Random(5);
  private final Map<Shelf.Place, byte[]> blocks = new HashMap<>();
  private final Queue<Runnable> fetched = new ArrayDeque<>();
  private final Map<String, String> byName = new HashMap<>();
  private final NavigableSet<String> model = new TreeSet<>();
  private long runs;
  private int reads;

  private final Shelf shelf =
      new Shelf() {
        @Override
        public int blockBytes() {
          return 100;
        }

        @Override
        public long newRun() {
          return ++runs;
        }

        @Override
        public void put(Place place, byte[] block) {
          assertThat(blocks.put(place, block)).isNull();
        }

        @Override
        public byte[] get(Place place) {
          reads++;
          return blocks.get(place);
        }

        @Override
        public byte[] atHand(Place place) {
          return random.nextInt(4) == 0 ? null : blocks.get(place);
        }

        @Override
        public void fetch(List<Place> places, Runnable task) {
          fetched.add(task);
        }

        @Override
        public void drop(long run) {
          blocks.keySet().removeIf(place -> place.run() == run);
        }
      };

  private LayeredIndex index = new LayeredIndex(Definition.of("t", "v"), shelf, 1);

  LayeredIndexTest() {
    index.unbuiltFrom = null;
    index.allow(HEAP_BYTES);
  }

  @Test
  void queriesAreRightAmidMergesAndRestarts() {
    for (int i = 0; i < 60_000; i++) {
      put("k" + random.nextInt(3000), random.nextInt(4) == 0 ? null : price(random.nextInt(2000)));
      if (random.nextInt(20) == 0) {
        turn();
      }
      if (random.nextInt(2000) == 0) {
        restart();
      }
      if (random.nextInt(50) == 0 && index.isReady()) {
        String from = price(random.nextInt(2000));
        String to = random.nextBoolean() ? "9" : price(random.nextInt(2000));
        NavigableSet<String> range =
            from.compareTo(to) < 0 ? model.subSet(from, true, to, false) : new TreeSet<>();
        assertThat(all(from, to, false)).isEqualTo(List.copyOf(range));
        assertThat(all(from, to, true)).isEqualTo(List.copyOf(range.descendingSet()));
      }
    }
    index.drop();
    assertThat(blocks).isEmpty();
  }

  @Test
  void aRestartReadsBackOnlyWhatWasNotMerged() {
    fill(20_000);
    put("k5", null);
    restart();
    assertThat(index.page(query("", "9", false, 1), null).state())
        .isEqualTo(IndexQuery.State.BUILDING);
    reads = 0;
    while (!index.isReady()) {
      turn();
    }
    assertThat(reads).isLessThan(blocks.size() / 5);
    assertThat(all("", "9", false)).isEqualTo(List.copyOf(model));
  }

  @Test
  void onlyTheFirstQueryStepsOverWhatHasBeenDeleted() {
    fill(20_000);
    index.allow(Integer.MAX_VALUE);
    for (int i = 0; i < 15_000; i++) {
      put("k" + i, null);
    }
    assertThat(all("", "9", false)).hasSize(5000);
    reads = 0;
    assertThat(index.page(query("", "9", false, 3), null).entries()).hasSize(3);
    assertThat(reads).isLessThanOrEqualTo(2);
  }

  @Test
  void memoryStaysBoundedThoughNoTurnIsLeftForMerging() {
    for (int i = 0; i < 20_000; i++) {
      put("k" + i, price(random.nextInt(2000)));
      assertThat(index.heapBytes()).isLessThan(2 * HEAP_BYTES);
    }
    assertThat(all("", "9", false)).isEqualTo(List.copyOf(model));
  }

  /** Snapshots hold these bytes. */
  @Test
  void theFormatIsFixed() {
    put("a", "2");
    fill(0);
    put("b", "1");
    String saved = HexFormat.of().formatHex(Wire.toBytes(index::write));

    assertThat(saved)
        .isEqualTo("136c65617365686f6c642e696e6465782f762f7400" + "0401" + "0501" + "01060100");
    assertThat(HexFormat.of().formatHex(blocks.get(new Shelf.Place(4, 0)))).isEqualTo("0201013261");
    assertThat(HexFormat.of().formatHex(blocks.get(new Shelf.Place(6, 0)))).isEqualTo("0201013162");
  }

  private void fill(int keys) {
    for (int i = 0; i < keys; i++) {
      put("k" + i, price(i));
    }
    for (int merges = 0; merges < 2; merges++) {
      index.beginMerge();
      for (index.work(); !fetched.isEmpty(); index.work()) {
        fetched.remove().run();
      }
    }
  }

  private static String price(int price) {
    return "%06d".formatted(price);
  }

  private void put(String name, String key) {
    String old = key == null ? byName.remove(name) : byName.put(name, key + name);
    if (old != null) {
      model.remove(old);
    }
    if (key != null) {
      model.add(key + name);
    }
    index.put(name.getBytes(UTF_8), key == null ? null : key.getBytes(UTF_8), name.length());
  }

  private void turn() {
    index.work();
    while (!fetched.isEmpty()) {
      fetched.remove().run();
    }
  }

  private void restart() {
    byte[] saved = Wire.toBytes(index::write);
    index.close();
    index = LayeredIndex.read(new Buffer(saved), shelf, random.nextLong());
    index.allow(HEAP_BYTES);
  }

  private static IndexQuery query(String from, String to, boolean backwards, int limit) {
    return new IndexQuery("", from.getBytes(UTF_8), to.getBytes(UTF_8), backwards, limit);
  }

  private List<String> all(String from, String to, boolean backwards) {
    List<String> found = new ArrayList<>();
    for (IndexQuery query = query(from, to, backwards, 1 + random.nextInt(40)); ; ) {
      IndexQuery.Page atHand = index.pageAtHand(query, null);
      IndexQuery.Page page = atHand == null ? index.page(query, null) : atHand;
      assertThat(page.entries().size()).isLessThanOrEqualTo(query.limit());
      for (IndexQuery.Entry entry : page.entries()) {
        assertThat(entry.expiresMillis()).isEqualTo(entry.bytes().length - 6L);
        found.add(new String(entry.bytes(), UTF_8));
      }
      if (page.next() == null) {
        return found;
      }
      query = query.after(page.next(), query.limit());
    }
  }
}
