package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.reshape.Item;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CargoScanTest {
  private final TestShards cluster = new TestShards(1);
  private final Storage storage = new MemoryStorage();

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void eachWantedRecordComesOnceAndNoOlderThanTheLastRefresh(int turnsPerRefresh) {
    List<byte[]> keys =
        IntStream.range(0, 4000)
            .mapToObj(i -> Records.claimKey(new Key("table", "k" + i)))
            .flatMap(claim -> List.of(claim, Records.rowKey(claim)).stream())
            .sorted(Arrays::compareUnsigned)
            .toList();
    Predicate<Key> wanted = key -> key.position() % 3 > 0;
    Predicate<byte[]> isWanted = key -> wanted.test(Records.keyOf(key));
    writeAll(keys, 0);
    CargoScan scan = new CargoScan(storage, cluster.env(), wanted, true, new byte[0]);

    List<Item> items = new ArrayList<>();
    for (int turns = 1, refreshes = 0; !scan.isDone(); turns++) {
      if (turns % turnsPerRefresh == 0) {
        writeAll(keys, ++refreshes);
        scan.refresh();
      } else if (turns % 3 == 0) {
        scan.close();
        scan = new CargoScan(storage, cluster.env(), wanted, true, scan.rest());
      }
      int start = items.size();
      while (scan.canRead()) {
        scan.read((page, passed) -> page.forEach(items::add));
      }
      assertThat(items).hasSize(start);
      cluster.settle();
      for (Item item : items.subList(start, items.size())) {
        assertThat(item.value()[0]).isEqualTo((byte) refreshes);
        assertThat(scan.willRead(item.key())).isFalse();
      }
      long left = keys.stream().filter(isWanted).filter(scan::willRead).count();
      assertThat(items.size() + left).isEqualTo(keys.stream().filter(isWanted).count());
    }
    assertThat(items.stream().map(Item::key).sorted(Arrays::compareUnsigned).toArray())
        .isEqualTo(keys.stream().filter(isWanted).toArray());
  }

  @Test
  void aPageThatKeepsNothingEndsByTheTimeThatItHasRead() {
    writeAll(
        IntStream.range(0, 1000)
            .mapToObj(i -> Records.claimKey(new Key("table", "k" + i)))
            .toList(),
        0);
    Predicate<Key> slowlyNone =
        key -> {
          cluster.spend(200_000_000);
          return false;
        };
    CargoScan scan = new CargoScan(storage, cluster.env(), slowlyNone, false, new byte[0]);

    List<Integer> pages = new ArrayList<>();
    while (!scan.isDone()) {
      scan.read((page, passed) -> pages.add(passed));
      cluster.settle();
    }

    assertThat(pages).allMatch(passed -> passed <= 5);
    assertThat(pages.stream().mapToInt(passed -> passed).sum()).isEqualTo(1000);
  }

  private void writeAll(List<byte[]> keys, int round) {
    byte[] value = new byte[4000];
    value[0] = (byte) round;
    keys.forEach(key -> storage.put(key, value));
  }
}
