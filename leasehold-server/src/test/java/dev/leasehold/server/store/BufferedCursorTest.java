package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.store.Storage.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read that waits for no writing shows what one that waits would. */
class BufferedCursorTest {
  private static final Storage.KeyFilter ODD = (bytes, start, length) -> bytes[start + 1] % 2 == 1;

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void newerBuffersReplaceAndDeleteWhatOlderOnesAndTheDatabaseHold() {
    for (int round = 0; round < 200; round++) {
      Storage database = new MemoryStorage();
      Storage expected = new MemoryStorage();
      change(database, expected);
      List<RecordTable> buffers = new ArrayList<>();
      while (buffers.size() < round % 4) {
        buffers.add(0, new RecordTable(1, 0));
        change(expected).forEach(entry -> buffers.get(0).put(entry.key(), entry.value()));
      }
      byte[] from = key();
      assertThat(database.read(at -> oddFrom(from, new BufferedCursor(at, buffers, ODD))).join())
          .isEqualTo(expected.read(at -> oddFrom(from, at)).join());
    }
  }

  @Test
  void eachReadIsOfItsOwnMomentWhileTheWorkerWrites(@TempDir Path folder) throws IOException {
    Storage expected = new MemoryStorage();
    Map<CompletableFuture<List<String>>, List<String>> reads = new HashMap<>();
    try (Storage rocks = new RocksStorage(folder.resolve("work"))) {
      for (int round = 0; round < 2000; round++) {
        change(rocks, expected);
        byte[] from = key();
        reads.put(
            rocks.readFew(ODD, at -> oddFrom(from, at)),
            expected.read(at -> oddFrom(from, at)).join());
      }
    }
    reads.forEach((read, records) -> assertThat(read).isCompletedWithValue(records));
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
    return new byte[] {HistoryLayout.START[0], (byte) random.nextInt(40)};
  }

  private static List<String> oddFrom(byte[] from, Storage.Cursor cursor) {
    List<String> records = new ArrayList<>();
    for (cursor.seek(from); cursor.key() != null; cursor.next()) {
      if (ODD.passes(cursor.key(), 0, 2)) {
        records.add(cursor.key()[1] + Arrays.toString(cursor.value()));
      }
    }
    return records;
  }
}
