package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import dev.leasehold.store.Timer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
        Stream.of(rocks, model).forEach(each -> change(each, key, value, deletes));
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
  void aKeysTimersAreFoundWhileAReaderIsBusyAndBuffersDrain(@TempDir Path folder)
      throws IOException {
    CompletableFuture<Boolean> endOfRead = new CompletableFuture<>();
    try (Storage rocks = new RocksStorage(folder, 256 << 10, 1 << 20);
        Storage model = new MemoryStorage()) {
      var unused = rocks.readSorted(Storage.Index.TIMERS, records -> endOfRead.join());
      try {
        for (int step = 0; step < 40_000; step++) {
          Key key = new Key("table", "k" + random.nextInt(3000));
          byte[] name = TimerLayout.nameKey(key, "n".repeat(1 + 60 * random.nextInt(3)));
          boolean deletes = random.nextInt(3) == 0;
          Stream.of(rocks, model).forEach(each -> change(each, name, new byte[1], deletes));
          byte[] names = TimerLayout.namesOf(key);
          assertThat(rocks.fewKeys(names, 3)).containsExactlyElementsOf(model.fewKeys(names, 3));
        }
      } finally {
        endOfRead.complete(true);
      }
    }
  }

  @Test
  void theSearchForAKeysTimersGivesUpAmongManyWhereverTheyAre(@TempDir Path folder)
      throws IOException {
    Key key = new Key("table", "house");
    byte[] names = TimerLayout.namesOf(key);
    try (Storage rocks = new RocksStorage(folder, 16 << 20, 1 << 20)) {
      for (boolean deletes : new boolean[] {false, true}) {
        for (int lot = 0; lot < 2000; lot++) {
          change(rocks, TimerLayout.nameKey(key, "lot" + lot), new byte[1], deletes);
        }
        assertThat(rocks.fewKeys(names, 64)).as("in a buffer").isNull();
        rocks.read(cursor -> true).join();
        assertThat(rocks.fewKeys(names, 64)).as("in the database").isNull();
      }
    }
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anErasureRemovesTimersWithoutWaitingForAReader(@TempDir Path folder) throws IOException {
    Key key = new Key("table", "ada");
    Timer timer = new Timer(key, "craft", 1, 0, 0, "finish", new byte[1]);
    Commit.Write sets =
        new Commit.Write(key, 1, new Row(1, 0, new byte[0], new byte[1]), List.of())
            .with(new Attachment.Timers(List.of(), List.of(), List.of(timer)));
    Commit.Write erases =
        new Commit.Write(key, 1, new Row(2, 0, new byte[0], null), List.of(), Margins.NONE, true);
    CompletableFuture<Boolean> endOfRead = new CompletableFuture<>();
    try (Storage rocks = new RocksStorage(folder, 256 << 10, 1 << 20)) {
      ShardState state = new ShardState(rocks, new TestShards(1).env(), Audit.NONE, 4096);
      var unused = rocks.readSorted(Storage.Index.TIMERS, records -> endOfRead.join());
      try {
        state.apply(1, new ClaimKey(key, 1));
        state.apply(2, new CommitWrites(new Commit(1, 1, 0, List.of(sets))));
        assertThat(rocks.get(TimerLayout.nameKey(key, "craft"))).isNotNull();
        state.apply(3, new CommitWrites(new Commit(1, 2, 0, List.of(erases))));
        assertThat(rocks.get(TimerLayout.nameKey(key, "craft"))).isNull();
      } finally {
        endOfRead.complete(true);
      }
    }
  }

  private static void change(Storage storage, byte[] key, byte[] value, boolean deletes) {
    if (deletes) {
      storage.delete(key);
    } else {
      storage.put(key, value);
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
