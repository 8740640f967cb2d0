package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanTest {
  private static final String TABLE = "ticket";

  @TempDir Path folder;
  private Storage storage;
  private final AtomicInteger keysTaken = new AtomicInteger();
  private long version;

  @BeforeEach
  void open() throws IOException {
    storage = new RocksStorage(folder.resolve("live"), 4 << 20, 1 << 20);
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @Test
  void deletedKeysAreSteppedOverOnlyOnce() {
    IntStream.range(100_000, 200_000).forEach(i -> write("t" + i, i % 10_000 == 7 ? 1 : 0));
    assertThat(scan("", 100)).hasSize(10);
    keysTaken.set(0);

    // More pass through, among the others and after them, with no scan meanwhile.
    IntStream.range(150_000, 250_000).filter(i -> i % 7 == 3).forEach(i -> write("t" + i, 1));
    storage.view().close();
    IntStream.range(150_000, 250_000).filter(i -> i % 7 == 3).forEach(i -> write("t" + i, 0));
    write("t300000", 1);

    assertThat(scan("", 100)).containsKeys("t100007", "t300000").hasSizeBetween(10, 11);
    assertThat(keysTaken).hasValueLessThan(200);
  }

  @Test
  void aLoadIntoAGapPushesNoOtherGapOut() {
    IntStream.range(100_000, 110_000).forEach(i -> write("a" + i, i == 109_999 ? 1 : 0));
    IntStream.range(0, 100).forEach(i -> write("b" + (100_000 + i), 0));
    assertThat(scan("", 100)).hasSize(1);
    IntStream.range(200_000, 400_000).forEach(i -> write("b" + i, 1));
    keysTaken.set(0);

    assertThat(scan("a", 100)).containsOnlyKeys("a109999");
    assertThat(keysTaken).hasValueLessThan(30);
  }

  @Test
  void everyScanShowsExactlyTheKeysThatHaveValues() {
    Random random = new Random(1);
    Map<String, Integer> model = new TreeMap<>();
    for (int round = 0; round < 400; round++) {
      int livePercent = round % 40 == 39 ? 50 : 2;
      for (int left = random.nextInt(300); left > 0; left--) {
        String name = Integer.toString(random.nextInt(1500));
        int value = 1 + random.nextInt(100);
        if (random.nextInt(100) >= livePercent) {
          model.remove(name);
          if (random.nextInt(4) == 0) {
            purge(name);
          } else {
            write(name, 0);
          }
        } else if (model.put(name, value) == null) {
          write(name, value);
        } else {
          put(name, Records.patchKey(claimKey(name)), value);
        }
      }
      String prefix = random.nextBoolean() ? "" : Integer.toString(random.nextInt(15));
      Map<String, Integer> expected = new TreeMap<>(model);
      expected.keySet().removeIf(name -> !name.startsWith(prefix));
      assertThat(scan(prefix, 1 + random.nextInt(30))).as("round %d", round).isEqualTo(expected);
    }
  }

  @Test
  void aSnapshotMayFillAGap() throws IOException {
    IntStream.range(100, 200).forEach(i -> write("t" + i, 1));
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    storage.snapshot().writeTo(snapshot);
    IntStream.range(100, 200).forEach(i -> write("t" + i, 0));
    assertThat(scan("", 1000)).isEmpty();
    storage.restore(snapshot);
    assertThat(scan("", 1000)).hasSize(100);
  }

  @Test
  void aTablesScanPassesAnotherTablesLongLine() {
    try (TestShards cluster = new TestShards(1)) {
      List<String> answered = new ArrayList<>();
      cluster.shards.get(0).pause();
      for (int i = 0; i < 200; i++) {
        String table = i < 199 ? "busy" : "other";
        cluster.store.scan(new Scan(table, "", null, 10, true), page -> answered.add(table));
      }
      cluster.settle();
      cluster.shards.get(0).resume();
      cluster.pass(100);
      assertThat(answered).hasSize(200);
      assertThat(answered.indexOf("other")).isLessThan(40);
    }
  }

  /** Writes a value of one byte, or none for 0. */
  private void write(String name, int value) {
    put(name, Records.rowKey(claimKey(name)), value);
    if (value == 0) {
      storage.delete(Records.patchKey(claimKey(name)));
    }
  }

  private void put(String name, byte[] recordKey, int value) {
    Row row = new Row(++version, 0, new byte[0], value == 0 ? null : new byte[] {(byte) value});
    storage.put(claimKey(name), new ClaimRecord(1, 0, 0, 0).toBytes());
    storage.put(recordKey, new RowRecord(1, version, 0, row, Margins.NONE).toBytes());
  }

  private void purge(String name) {
    write(name, 0);
    storage.delete(claimKey(name));
    storage.delete(Records.rowKey(claimKey(name)));
  }

  private static byte[] claimKey(String name) {
    return Records.claimKey(new Key(TABLE, name));
  }

  private Map<String, Integer> scan(String prefix, int limit) {
    Map<String, Integer> found = new TreeMap<>();
    String after = null;
    do {
      Scan scan = new Scan(TABLE, prefix, after, limit, true);
      Scan.Page page = storage.readRows(cursor -> page(scan, cursor)).join();
      page.items()
          .forEach(item -> assertThat(found.put(item.name(), +item.row().value()[0])).isNull());
      after = page.next();
    } while (after != null);
    return found;
  }

  private Scan.Page page(Scan scan, RowCursor cursor) {
    Scan.Page page = new TableScan(scan, key -> true, RangeFloors.NONE, cursor).page();
    keysTaken.addAndGet(cursor.taken());
    return page;
  }
}
