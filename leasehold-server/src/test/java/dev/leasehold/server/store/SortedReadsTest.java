package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortedReadsTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void eachReadShowsItsOwnMomentWhileBuffersFillAndDrain(@TempDir Path folder) throws IOException {
    List<CompletableFuture<List<String>>> reads = new ArrayList<>();
    List<List<String>> expected = new ArrayList<>();
    try (Storage rocks = new RocksStorage(folder, 256 << 10, 1 << 20);
        Storage model = new MemoryStorage()) {
      for (int step = 0; step < 40_000; step++) {
        byte[] key = key(random.nextInt(3000));
        byte[] value = ("value " + step).getBytes(UTF_8);
        boolean deletes = random.nextInt(3) == 0;
        for (Storage storage : List.of(rocks, model)) {
          if (deletes) {
            storage.delete(key);
          } else {
            storage.put(key, value);
          }
        }
        if (random.nextInt(100) == 0) {
          int from = random.nextInt(3000);
          int to = from + random.nextInt(200);
          reads.add(rocks.readSorted(Storage.Index.TIMERS, records -> read(records, from, to)));
          expected.add(
              model.readSorted(Storage.Index.TIMERS, records -> read(records, from, to)).join());
        }
      }
      assertThat(reads).map(CompletableFuture::join).isEqualTo(expected);
    }
  }

  @Test
  void aRestoreLeavesNothingOfTheBuffer(@TempDir Path folder, @TempDir Path snapshot)
      throws IOException {
    try (Storage rocks = new RocksStorage(folder, 256 << 10, 1 << 20)) {
      rocks.put(key(1), "kept".getBytes(UTF_8));
      rocks.snapshot().writeTo(snapshot);
      rocks.put(key(2), "later".getBytes(UTF_8));
      rocks.restore(snapshot);
      assertThat(rocks.readSorted(Storage.Index.TIMERS, records -> read(records, 1, 9)).join())
          .containsExactly("kept", "kept");
    }
  }

  /** Returns the first values of a range, and then that of its first key if it has one. */
  private static List<String> read(Storage.Sorted records, int from, int to) {
    List<String> values = new ArrayList<>();
    records.forEach(
        key(from),
        key(to),
        record -> values.add(new String(record.value(), UTF_8)) && values.size() < 80);
    byte[] first = records.get(key(from));
    if (first != null) {
      values.add(new String(first, UTF_8));
    }
    return values;
  }

  private static byte[] key(int number) {
    return TimerLayout.queueFrom(false, number);
  }
}
