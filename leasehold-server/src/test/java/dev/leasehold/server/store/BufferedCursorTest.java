package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read that waits for no writing shows what one that waits would. */
class BufferedCursorTest {
  private static final HistorySetting SETTING = new HistorySetting("t", 1, 1, 1000, 0);
  private static final List<Key> KEYS =
      Stream.of("", "a", "ab", "b").map(name -> new Key("t", name)).toList();

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void newerBuffersReplaceAndDeleteWhatOlderOnesAndTheDatabaseHold() {
    for (int round = 0; round < 200; round++) {
      Storage database = new MemoryStorage();
      Storage expected = new MemoryStorage();
      change(database, expected);
      NavigableMap<byte[], byte[]> buffered = new TreeMap<>(Arrays::compareUnsigned);
      for (int left = round % 4; left > 0; left--) {
        change(expected).forEach(entry -> buffered.put(entry.key(), entry.value()));
      }
      byte[] from = key();
      List<byte[]> all = List.of(new byte[0]);
      assertThat(database.read(at -> shown(all, from, new BufferedCursor(at, buffered))).join())
          .isEqualTo(expected.read(at -> shown(all, from, at)).join());
    }
  }

  @Test
  void eachReadIsOfItsOwnMomentWhileTheWorkerWrites(@TempDir Path folder) throws IOException {
    Storage expected = new MemoryStorage();
    Map<CompletableFuture<List<String>>, List<String>> reads = new HashMap<>();
    try (Storage rocks = new RocksStorage(folder.resolve("work"))) {
      for (int round = 0; round < 2000; round++) {
        change(rocks, expected);
        if (random.nextInt(5) == 0) {
          var unused = rocks.read(frozen -> true);
        }
        byte[] from = key();
        List<byte[]> wanted = Stream.generate(this::group).limit(10).toList();
        reads.put(
            rocks.readFew(wanted, at -> shown(wanted, from, at)),
            expected.read(at -> shown(wanted, from, at)).join());
      }
    }
    reads.forEach((read, records) -> assertThat(read).isCompletedWithValue(records));
  }

  @Test
  void aReadLeavesTheBufferOpen(@TempDir Path folder) throws IOException {
    try (Storage rocks = new RocksStorage(folder.resolve("work"))) {
      byte[] key = HistoryLayout.filedKey(SETTING, 0, "a", 1);
      rocks.put(key, new byte[1]);
      List<byte[]> wanted = List.of(HistoryLayout.filedOf(SETTING, 0, "a"));

      assertThat(rocks.readFew(wanted, at -> shown(wanted, key, at)).join()).hasSize(1);
      assertThat(rocks.scan(HistoryLayout.START, ErasureMarks.START).join()).isEmpty();
    }
  }

  /** Makes the same random changes to storages, and returns them as a buffer would hold them. */
  private List<Entry> change(Storage... storages) {
    List<Entry> changes = new ArrayList<>();
    for (int left = random.nextInt(30); left > 0; left--) {
      Entry change = new Entry(key(), new byte[random.nextInt(3)]);
      random.nextBytes(change.value());
      changes.add(change);
      for (Storage storage : storages) {
        if (change.value().length == 0) {
          storage.delete(change.key());
        } else {
          storage.put(change.key(), change.value());
        }
      }
    }
    return changes;
  }

  private byte[] key() {
    Key key = KEYS.get(random.nextInt(KEYS.size()));
    return switch (random.nextInt(3)) {
      case 0 -> ErasureMarks.of(key);
      case 1 -> HistoryLayout.filedKey(SETTING, random.nextInt(2), key.name(), random.nextInt(3));
      default -> HistoryLayout.mentionKey(SETTING, random.nextInt(2), key, "c", random.nextInt(3));
    };
  }

  private byte[] group() {
    Key key = KEYS.get(random.nextInt(KEYS.size()));
    return switch (random.nextInt(3)) {
      case 0 -> ErasureMarks.of(key);
      case 1 -> HistoryLayout.filedOf(SETTING, random.nextInt(2), key.name());
      default -> HistoryLayout.mentionsOf(SETTING, random.nextInt(2), key);
    };
  }

  private static List<String> shown(List<byte[]> wanted, byte[] from, Storage.Cursor cursor) {
    List<String> records = new ArrayList<>();
    for (cursor.seek(from); cursor.key() != null; cursor.next()) {
      if (wanted.stream().anyMatch(prefix -> cursor.keyIn(prefix) != null)) {
        records.add(Arrays.toString(cursor.key()) + Arrays.toString(cursor.value()));
      }
    }
    return records;
  }
}
