package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.log.DamagedDiskException;
import dev.leasehold.server.store.Database.Range;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A database that keeps its busy periods in files of their own. */
class FamiliesTest {
  /** A period is busy from 4 KiB. */
  private static final long BUFFER_BYTES = 256 << 10;

  private static final long CACHE_BYTES = 64 << 20;
  private static final HistorySetting TABLE = new HistorySetting("t", 1, 1, 1000, 0);

  private final Random random = new Random(1);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @TempDir Path folder;
  private SlowDeleter deleter;

  @BeforeEach
  void loadLibrary() throws IOException {
    NativeLibrary.load(folder);
    deleter = new SlowDeleter(folder.resolve("links"));
  }

  @AfterEach
  void nothingHasFailed() {
    deleter.close();
    assertThat(failures).isEmpty();
  }

  private Database open(long bufferBytes, long cacheBytes) throws IOException {
    return new Database(live(), true, bufferBytes, cacheBytes, deleter, failures::add);
  }

  private Path live() throws IOException {
    return Files.createDirectories(folder.resolve("live"));
  }

  private static byte[] key(long period, int number) {
    return HistoryLayout.filedKey(TABLE, period, "k" + number, 1);
  }

  private static Range upTo(long period) {
    return new Range(
        HistoryLayout.START, HistoryLayout.startOf(HistoryLayout.START, TABLE, period));
  }

  private byte[] noise(int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    return value;
  }

  private void fill(Database database, long period, int records) {
    database.write(
        IntStream.range(0, records).mapToObj(i -> new Entry(key(period, i), noise(100))).iterator(),
        List.of());
  }

  private static void expire(Database database, long period) {
    database.write(Collections.emptyIterator(), List.of(upTo(period)));
    database.flush();
  }

  private List<Path> files() throws IOException {
    return Folders.list(live()).stream().filter(Database::isImmutable).toList();
  }

  private static int families(Database database) {
    try (Families.Pin now = database.pin()) {
      return now.map.all().size();
    }
  }

  private static List<String> all(Storage.View view) {
    List<String> records = new ArrayList<>();
    try (view) {
      for (List<Entry> page = view.scan(Records.KEYS, Range.ALL.to()).join();
          !page.isEmpty();
          page = view.scan(page.get(page.size() - 1).nextKey(), Range.ALL.to()).join()) {
        page.forEach(e -> records.add(Arrays.toString(e.key()) + Arrays.hashCode(e.value())));
      }
    }
    return records;
  }

  /**
   * Each round moves periods to families and drops others. A view from before must not notice. The
   * replica then loses the round as in a crash, starts from its snapshot, and does the round again.
   */
  @Test
  void itAgreesWithASortedMapWheneverItCrashes() throws IOException {
    Storage model = new MemoryStorage();
    Storage rocks = new RocksStorage(folder.resolve("work"), BUFFER_BYTES, BUFFER_BYTES);
    for (int round = 0; round < 24; round++) {
      List<String> before = all(model.view());
      Path snapshot = Files.createDirectory(folder.resolve("snapshot" + round));
      rocks.snapshot().writeTo(snapshot);
      Storage.View view = rocks.view();
      change(round, random.nextInt(3000), rocks, null);
      assertThat(all(view)).isEqualTo(before);
      rocks.close();
      rocks = new RocksStorage(folder.resolve("work"), BUFFER_BYTES, BUFFER_BYTES);
      rocks.restore(snapshot);
      assertThat(all(rocks.view())).isEqualTo(before);
      change(round, 3000, rocks, model);
      assertThat(all(rocks.view())).isEqualTo(all(model.view()));
    }
    rocks.close();
  }

  private void change(int round, int steps, Storage rocks, @Nullable Storage model) {
    List<Storage> both = model == null ? List.of(rocks) : List.of(rocks, model);
    for (int step = 0; step < steps; step++) {
      // Periods 255 and 256 differ in two bytes. Some that have expired are written again.
      long period = 245L + round + (int) (random.nextGaussian() * 2);
      byte[] key =
          switch (random.nextInt(8)) {
            case 0 -> Records.claimKey(new Key("t", "k" + random.nextInt(200)));
            case 1 -> TimerLayout.nameKey(new Key("t", "k"), "n" + random.nextInt(200));
            default -> key(period, random.nextInt(200));
          };
      if (model != null) {
        assertThat(rocks.get(key)).isEqualTo(model.get(key));
      }
      int choice = random.nextInt(1000);
      byte[] value = noise(1 + random.nextInt(100));
      Range range = choice == 0 ? new Range(key(period, 1), key(period, 5)) : upTo(243 + round);
      for (Storage storage : both) {
        if (choice < 3) {
          storage.deleteRange(range.from(), range.to());
          // A get may show a deleted range until its buffer has been drained.
          storage.read(cursor -> true).join();
        } else if (choice < 200) {
          storage.delete(key);
        } else {
          storage.put(key, value);
        }
      }
    }
  }

  @Test
  void aPeriodLeavesWithItsFilesAndRewritesNoOther() throws IOException {
    try (Database database = open(BUFFER_BYTES, CACHE_BYTES)) {
      fill(database, 1, 10_000);
      database.flush();
      List<Path> earlier = files();
      Path first = largest(earlier);
      fill(database, 2, 20_000);
      database.flush();
      Path second = largest(files().stream().filter(file -> !earlier.contains(file)).toList());
      try (Families.Pin backup = database.pin()) {
        expire(database, 2);
        assertThat(database.get(key(1, 7))).isNull();
        assertThat(database.get(List.of(key(1, 7)), backup)).hasSize(1);
        assertThat(first).exists();
      }
      database.flush();
      assertThat(first).doesNotExist();
      assertThat(second).exists();
      assertThat(database.bytesIn(upTo(3))).isBetween(2_000_000L, 2_500_000L);
    }
  }

  private static Path largest(List<Path> files) {
    return Collections.max(files, Comparator.comparing(file -> file.toFile().length()));
  }

  /** Each family makes the next dearer, and 300 that came and went once stalled the writer. */
  @Test
  void theMoreFamiliesThereAreTheBusierAPeriodMustBe() throws IOException {
    try (Database database = open(BUFFER_BYTES, CACHE_BYTES)) {
      for (int period = 0; period < 100; period++) {
        fill(database, period, 70);
      }
      assertThat(families(database)).isEqualTo(32);
      fill(database, 99, 70);
      assertThat(families(database)).isEqualTo(33);
      assertThat(database.get(key(98, 69))).isNotNull();
    }
  }

  @Test
  void onlyABusyPeriodGetsAFamily() throws IOException {
    try (Database database = open(BUFFER_BYTES, CACHE_BYTES)) {
      fill(database, 1, 20);
      assertThat(families(database)).isZero();
      fill(database, 1, 20);
      assertThat(families(database)).isOne();
    }
  }

  @Test
  void aLargePeriodOfAnEarlierReleaseIsReadWhereItIs() throws IOException {
    try (Database earlier = open(1L << 30, CACHE_BYTES)) {
      fill(earlier, 1, 10_000);
      earlier.flush();
    }
    try (Database database = open(BUFFER_BYTES, CACHE_BYTES)) {
      fill(database, 1, 100);
      fill(database, 2, 100);
      assertThat(families(database)).isOne();
      assertThat(database.get(key(1, 9999))).isNotNull();
      expire(database, 2);
      assertThat(database.scan(Range.ALL, null)).hasSize(100);
    }
  }

  /** RocksDB ends that merge with a status which its Java side does not know. */
  @Test
  @Timeout(120)
  void aPeriodMayExpireWhileItIsBeingMerged() throws Exception {
    try (Database database = open(4 << 20, CACHE_BYTES)) {
      for (long period = 1; period <= 6; period++) {
        boolean byAge = period % 2 == 0;
        for (int file = 0; file < (byAge ? 7 : 8); file++) {
          fill(database, period, 30_000);
          database.flush();
        }
        Set<Path> before = Set.copyOf(files());
        age();
        Thread merger = new Thread(() -> database.merges.run(byAge));
        merger.start();
        while (byAge && merger.isAlive() && before.containsAll(files())) {
          Thread.onSpinWait();
        }
        expire(database, period + 1);
        merger.join();
        assertThat(database.scan(Range.ALL, null)).isEmpty();
      }
    }
  }

  private void age() throws IOException {
    long then = System.currentTimeMillis() - FullMerges.LONGEST_GAP.toMillis();
    files().forEach(file -> file.toFile().setLastModified(then));
  }

  @Test
  void aDeletedRecordLeavesTheFilesOfItsFamilyAlone() throws IOException {
    byte[] row = Records.rowKey(Records.claimKey(new Key("t", "k")));
    byte[] secret = noise(2000);
    try (Database database = open(BUFFER_BYTES, CACHE_BYTES)) {
      fill(database, 1, 100);
      fill(database, 2, 10_000);
      database.write(
          List.of(new Entry(row, secret), new Entry(key(1, 0), secret)).iterator(), List.of());
      database.flush();
      age();
      database.merges.run(true);
      Path untouched = largest(files());
      Families.Pin backup = database.pin();
      database.write(
          List.of(new Entry(row, new byte[0]), new Entry(key(1, 0), new byte[0])).iterator(),
          List.of());
      database.flush();
      database.merges.run(true);
      assertThat(filesWith(secret)).as("no family is merged again so soon").hasSize(2);
      age();
      database.merges.run(true);
      assertThat(filesWith(secret)).as("the backup still needs it").hasSize(2);
      backup.close();
      age();
      database.merges.run(true);
      assertThat(filesWith(secret)).isEmpty();
      assertThat(untouched).exists();
    }
  }

  @Test
  void mergesWaitUntilNoSnapshotKeepsTheFilesThatTheyHaveReplaced() throws IOException {
    try (Database database = open(4 << 20, CACHE_BYTES)) {
      for (long period = 1; period <= 4; period++) {
        fill(database, period, 20_000);
      }
      Path snapshot = database.checkpoint(folder.resolve("snapshot"));
      List<Path> old = files().stream().filter(file -> file.toFile().length() > 1_500_000).toList();
      age();

      for (int left = 3; left >= 0; left--) {
        database.merges.run(true);
        database.merges.run(true);
        assertThat(files()).filteredOn(old::contains).hasSize(left);
        assertThat(database.merges.wantsSnapshot).isTrue();
        Folders.delete(snapshot);
        database.checkpoint(snapshot);
      }
    }
  }

  @Test
  void itNamesThePeriodsThatAreLarge() throws IOException {
    try (Database database = open(4 << 20, CACHE_BYTES)) {
      fill(database, 1, 2000);
      fill(database, 2, 20_000);
      database.flush();

      assertThat(database.periodsOver(1 << 20))
          .containsExactly(HistoryLayout.startOf(HistoryLayout.START, TABLE, 2));
    }
  }

  @Test
  void aSeekInAPrefixEndsWithIt() throws IOException {
    try (Database database = open(1 << 30, CACHE_BYTES)) {
      fill(database, 1, 3);
      byte[] prefix = HistoryLayout.filedOf(TABLE, 1, "k1");
      database.read(
          null,
          cursor -> {
            cursor.seekIn(prefix, prefix);
            assertThat(cursor.key()).isEqualTo(key(1, 1));
            cursor.next();
            assertThat(cursor.key()).isNull();
            cursor.seekIn(prefix, key(1, 2));
            assertThat(cursor.key()).isNull();
            cursor.seek(key(1, 2));
            return assertThat(cursor.key()).isEqualTo(key(1, 2));
          });
    }
  }

  @Test
  void manySmallPeriodsLeaveWithoutAFlushForEachThousand() throws IOException {
    try (Database database = open(1 << 30, CACHE_BYTES)) {
      IntStream.range(0, 20_000).forEach(period -> fill(database, period, 1));
      database.write(
          Collections.emptyIterator(),
          IntStream.range(0, 19_999)
              .mapToObj(period -> new Range(key(period, 0), key(period + 1, 0)))
              .toList());

      assertThat(files()).isEmpty();
      assertThat(database.scan(Range.ALL, null)).hasSize(1);
    }
  }

  @Test
  void aTableThatStopsAStartIsNamedAsDamaged() throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    try (Storage rocks = new RocksStorage(folder.resolve("work"), BUFFER_BYTES, BUFFER_BYTES)) {
      rocks.put(key(1, 1), noise(100));
      rocks.snapshot().writeTo(snapshot);
      Path table = largest(Folders.list(snapshot).stream().filter(Database::isImmutable).toList());
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length - 100] ^= 4;
      Files.write(table, bytes);

      assertThatThrownBy(() -> rocks.restore(snapshot))
          .isInstanceOf(DamagedDiskException.class)
          .hasMessageContaining(table.getFileName().toString());
    }
  }

  /** Noise is stored as it is. */
  private List<Path> filesWith(byte[] noise) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : files()) {
      String text = new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1);
      if (text.contains(new String(noise, 1000, 16, StandardCharsets.ISO_8859_1))) {
        found.add(file);
      }
    }
    return found;
  }

  @Test
  void aClosedPeriodOfHistoryIsMergedOnceItHasLasted() throws IOException {
    try (Database database = open(BUFFER_BYTES, CACHE_BYTES)) {
      for (long period : List.of(1L, 1L, 1L, 2L, 2L)) {
        fill(database, period, 100);
        database.flush();
      }
      int before = files().size();
      database.merges.run(false);
      assertThat(files()).hasSize(before);
      for (Path file : files()) {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(3600)));
      }
      database.merges.run(false);
      assertThat(files()).hasSize(before - 2);
    }
  }

  @Test
  void itsMemoryStaysWithinTheCache() throws IOException {
    long cacheBytes = 16 << 20;
    try (Database database = open(BUFFER_BYTES, cacheBytes)) {
      for (int period = 1; period <= 4; period++) {
        fill(database, period, 100_000);
        database.flush();
      }
      for (int i = 0; i < 400_000; i += 20) {
        assertThat(database.get(key(1 + i % 400_000 / 100_000, i % 100_000))).isNotNull();
      }
      assertThat(database.cachedBytes()).isBetween(cacheBytes / 2, cacheBytes + cacheBytes / 8);
    }
  }

  @Test
  void aFamilysMissingFileIsNoEmptyPeriod() throws IOException {
    try (Database database = open(BUFFER_BYTES, CACHE_BYTES)) {
      fill(database, 1, 10_000);
      database.flush();
    }
    Files.delete(largest(files()));
    assertThatThrownBy(() -> open(BUFFER_BYTES, CACHE_BYTES)).isInstanceOf(IOException.class);
  }

  /** To take the name for a new one would run its request again. */
  @Test
  void aDamagedPeriodFailsALookUp() throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    List<byte[]> keys =
        IntStream.range(0, 200)
            .mapToObj(
                i ->
                    ReceiptLayout.receiptKey(1, new Key("t", "k"), new RequestId("n" + i, 0, 0, 1)))
            .toList();
    try (Storage rocks = new RocksStorage(folder.resolve("work"), BUFFER_BYTES, BUFFER_BYTES)) {
      keys.forEach(key -> rocks.put(key, noise(100)));
      rocks.snapshot().writeTo(snapshot);
    }
    Path table = largest(Folders.list(snapshot).stream().filter(Database::isImmutable).toList());
    byte[] bytes = Files.readAllBytes(table);
    bytes[100] ^= 1;
    Files.write(table, bytes);

    try (Storage rocks = new RocksStorage(folder.resolve("work"), BUFFER_BYTES, BUFFER_BYTES)) {
      rocks.restore(snapshot);
      assertThatThrownBy(() -> rocks.whichMayExist(keys).join()).hasMessageContaining("checksum");
    }
  }
}
