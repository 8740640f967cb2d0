package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RocksStorageTest {
  private static final byte[] FIRST = {0};
  private static final byte[] END = {-1};

  @TempDir Path folder;

  /** Little memory makes the records pass through every stage, again and again. */
  @Test
  void itAgreesWithASortedMapThroughFlushesViewsAndSnapshots() throws IOException {
    Random random = new Random(1);
    Storage model = new MemoryStorage();
    try (Storage rocks = new RocksStorage(folder.resolve("live"), 256 << 10, 192 << 10);
        Storage copy = new RocksStorage(folder.resolve("copy"), 256 << 10, 192 << 10)) {
      for (int round = 0; round < 3; round++) {
        change(random, model, rocks);
        List<String> expected = all(model.view());
        Storage.View view = rocks.view();
        List<Storage.Entry> page = model.scan(FIRST, END).join();
        Role.Snapshot snapshot = rocks.snapshot();
        change(random, model, rocks);
        assertThat(view.get(page.stream().map(Storage.Entry::key).toList()).join())
            .map(entry -> ByteBuffer.wrap(entry.value()))
            .isEqualTo(page.stream().map(entry -> ByteBuffer.wrap(entry.value())).toList());
        assertThat(all(view)).isEqualTo(expected);
        Path written = Files.createDirectory(folder.resolve("snapshot" + round));
        snapshot.writeTo(written);
        for (int again = 0; again < 2; again++) {
          copy.restore(written);
          assertThat(all(copy.view())).isEqualTo(expected);
          copy.put(new byte[] {9}, new byte[] {9});
          copy.view().close();
        }
      }
    }
  }

  /** RocksDB sorts all deleted ranges that it has in memory anew at the first read after each. */
  @Test
  @Timeout(60)
  void deletedRangesLeaveTheMemoryThoughLittleIsWritten() throws Exception {
    try (Storage rocks = new RocksStorage(folder, 64 << 20, 1 << 20)) {
      rocks.put(END, new byte[1]);
      for (int period = 1; period <= 1500; period++) {
        // Fewer records would be deleted one by one.
        for (int record = 0; record < 300; record++) {
          rocks.put(ByteBuffer.allocate(8).putInt(4, record).array(), new byte[1]);
        }
        rocks.deleteRange(FIRST, ByteBuffer.allocate(4).putInt(period).array());
      }

      while (Folders.list(folder.resolve("database")).stream().noneMatch(Database::isImmutable)) {
        Thread.sleep(10);
      }
      assertThat(rocks.get(END)).hasSize(1);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void whileTheWorkerIsStuckNothingWaitsForItUntilTheMemoryIsFull() throws Exception {
    try (Storage rocks = new RocksStorage(folder.resolve("live"), 64 << 20, 1 << 20)) {
      CompletableFuture<Boolean> stuck = new CompletableFuture<>();
      CompletableFuture<Boolean> unstuck = new CompletableFuture<>();
      var unused = rocks.read(cursor -> stuck.complete(true) && unstuck.join());
      stuck.join();
      List<Role.Snapshot> snapshots = new ArrayList<>();
      for (byte value = 0; value < 5; value++) {
        rocks.put(FIRST, new byte[] {value});
        snapshots.add(rocks.snapshot());
        rocks.view().close();
      }
      long rate = rocks.bytesPerSecond();
      byte[] large = new byte[1 << 20];
      int written = 0;
      for (; !rocks.congested(); written++) {
        rocks.put(new byte[] {1, (byte) written}, large);
      }
      assertThat(written).isGreaterThan(120);
      assertThat(rocks.bytesPerSecond()).isLessThan(rate / 8);

      Thread writer =
          new Thread(
              () -> {
                for (int i = 0; i < 32; i++) {
                  rocks.put(new byte[] {2, (byte) i}, large);
                }
              });
      writer.start();
      while (writer.isAlive() && writer.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      assertThat(writer.isAlive()).isTrue();
      unstuck.complete(true);
      writer.join();

      Path third = Files.createDirectory(folder.resolve("snapshot"));
      snapshots.get(3).writeTo(third);
      rocks.restore(third);
      assertThat(all(rocks.view())).containsExactly("00=03");
    }
  }

  @Test
  void anExpiredRangeIsGoneAfterTheNextFlush() throws IOException {
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      rocks.put(new byte[] {1}, new byte[] {1});
      rocks.put(new byte[] {2}, new byte[] {2});
      rocks.expire(new byte[] {1}, new byte[] {2});
      assertThat(all(rocks.view())).containsExactly("02=02");
    }
  }

  @Test
  void aDamagedFileIsAFailureAndNoAbsentRecord() throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      rocks.put(new byte[] {1}, new byte[] {1});
      rocks.snapshot().writeTo(snapshot);
    }
    try (Stream<Path> files = Files.list(snapshot)) {
      Path table = files.filter(Database::isImmutable).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(table);
      bytes[4] ^= 1;
      Files.write(table, bytes);
    }
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      rocks.restore(snapshot);
      assertThatThrownBy(() -> rocks.get(new byte[] {1})).hasMessageContaining("checksum");
      assertThatThrownBy(() -> rocks.scan(FIRST, END).join()).hasMessageContaining("checksum");
    }
  }

  /** Left to itself, RocksDB opens an older state after some of these, and hangs after others. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDamagedListOfFilesIsNotTakenForAShorterOne() throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      rocks.put(new byte[] {1}, new byte[] {1});
      rocks.view().close();
      rocks.put(new byte[] {1}, new byte[] {2});
      rocks.snapshot().writeTo(snapshot);
    }
    Path manifest = snapshot.resolve(Files.readString(snapshot.resolve("CURRENT")).strip());
    byte[] intact = Files.readAllBytes(manifest);
    List<Integer> unnoticed = new ArrayList<>();
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      for (int at = 0; at < intact.length; at++) {
        byte[] damaged = intact.clone();
        damaged[at] ^= 4;
        Files.write(manifest, damaged);
        if (catchThrowable(() -> rocks.restore(snapshot)) == null) {
          unnoticed.add(at);
        }
      }
    }
    assertThat(unnoticed).isEmpty();
  }

  @Test
  @Timeout(60)
  void aFileIsFreedOnlyWhenNeitherTheDatabaseNorASnapshotHasIt() throws Exception {
    Path dead = Files.write(folder.resolve("1.sst"), new byte[100]);
    Path inSnapshot = Files.write(folder.resolve("2.sst"), new byte[100]);
    Path snapshot = Files.createLink(folder.resolve("snapshot"), inSnapshot);
    try (SlowDeleter deleter = new SlowDeleter(folder.resolve("links"))) {
      deleter.watch(folder);
      Files.delete(inSnapshot);
      Files.delete(dead);
      while (Folders.list(folder.resolve("links")).size() > 1) {
        Thread.sleep(20);
      }
    }
    assertThat(snapshot).hasSize(100);
  }

  @Test
  void aRestoreForgetsTheRowsThatWereInMemory() throws IOException {
    byte[] row = Records.rowKey(Records.claimKey(new Key("t", "k")));
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      rocks.put(row, new byte[] {1});
      Path written = Files.createDirectory(folder.resolve("snapshot"));
      rocks.snapshot().writeTo(written);
      rocks.put(row, new byte[] {2});
      rocks.restore(written);
      assertThat(rocks.get(row)).containsExactly(1);
    }
  }

  @Test
  void anEmptyFolderIsNoSnapshot() throws IOException {
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      Path empty = Files.createDirectory(folder.resolve("empty"));
      assertThatThrownBy(() -> rocks.restore(empty)).isInstanceOf(IOException.class);
    }
  }

  private static void change(Random random, Storage model, Storage rocks) {
    for (int i = 0; i < 6000; i++) {
      // A claim, a row, a patch or an erasure, of which only rows and patches stay in memory.
      byte[] key = {
        1, (byte) random.nextInt(5), (byte) random.nextInt(256), (byte) random.nextInt(4)
      };
      assertThat(rocks.get(key)).isEqualTo(model.get(key));
      if (random.nextInt(5) == 0) {
        model.delete(key);
        rocks.delete(key);
      } else {
        byte[] value = new byte[1 + random.nextInt(i == 7 ? 5 << 20 : 200)];
        random.nextBytes(value);
        model.put(key, value);
        rocks.put(key, value);
      }
    }
  }

  private static List<String> all(Storage.View view) {
    List<String> records = new ArrayList<>();
    try (view) {
      List<Entry> page = view.scan(FIRST, END).join();
      while (!page.isEmpty()) {
        page.forEach(
            e ->
                records.add(
                    HexFormat.of().formatHex(e.key()) + "=" + HexFormat.of().formatHex(e.value())));
        page = view.scan(page.get(page.size() - 1).nextKey(), END).join();
      }
    }
    return records;
  }

  @Test
  void aPrefetchedRecordNeverHidesALaterWrite() throws Exception {
    byte[] key = {1};
    BlockingQueue<Runnable> role = new LinkedBlockingQueue<>();
    try (Storage rocks = new RocksStorage(folder.resolve("live"))) {
      rocks.put(key, new byte[] {0});
      for (byte value = 1; value <= 2; value++) {
        all(rocks.view());
        List<byte[]> seen = new ArrayList<>();
        rocks.prefetch(List.of(key), role::add, () -> seen.add(rocks.get(key)));
        Runnable fetched = role.take();
        rocks.put(key, new byte[] {value});
        if (value == 2) {
          // The write leaves the buffer for the database.
          all(rocks.view());
        }
        fetched.run();
        assertThat(seen).containsExactly(new byte[] {value});
      }
    }
  }
}
