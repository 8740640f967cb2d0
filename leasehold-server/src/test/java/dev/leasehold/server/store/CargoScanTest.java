package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.reshape.Item;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CargoScanTest {
  private final TestShards cluster = new TestShards(1);
  private final Storage storage = new MemoryStorage();

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void eachWantedRecordComesOnceInOrderAndNoOlderThanTheLastRefresh(int pagesPerRefresh) {
    List<byte[]> keys =
        IntStream.range(0, 4000)
            .mapToObj(i -> Records.claimKey(new Key("table", "k" + i)))
            .flatMap(claim -> List.of(claim, Records.rowKey(claim)).stream())
            .sorted(Arrays::compareUnsigned)
            .toList();
    Predicate<Key> wanted = key -> key.position() % 3 > 0;
    writeAll(keys, 0);
    CargoScan scan = new CargoScan(storage, cluster.env(), wanted, true);

    List<Item> items = new ArrayList<>();
    for (int pages = 1, refreshes = 0; !scan.isDone(); pages++) {
      if (pages % pagesPerRefresh == 0) {
        writeAll(keys, ++refreshes);
        scan.refresh();
      }
      byte[] before = scan.frontier();
      int start = items.size();
      scan.next(items::addAll);
      assertThat(items).hasSize(start);
      cluster.settle();
      for (Item item : items.subList(start, items.size())) {
        assertThat(item.value()[0]).isEqualTo((byte) refreshes);
        assertThat(KeyGaps.isBelow(item.key(), before)).isFalse();
        assertThat(scan.isDone() || KeyGaps.isBelow(item.key(), scan.frontier())).isTrue();
      }
    }
    assertThat(items.stream().map(Item::key).toArray())
        .isEqualTo(keys.stream().filter(key -> wanted.test(Records.keyOf(key))).toArray());
  }

  private void writeAll(List<byte[]> keys, int round) {
    byte[] value = new byte[4000];
    value[0] = (byte) round;
    keys.forEach(key -> storage.put(key, value));
  }
}
