package dev.leasehold.server.replication.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLogTest {
  private static final int SEGMENT_BYTES = 2048;

  @TempDir Path root;
  private final List<Throwable> failures = new ArrayList<>();
  private final List<LogEntry> written = new ArrayList<>();
  private FileLog log;
  private long nowNanos;

  @BeforeEach
  void open() throws IOException {
    log =
        new FileLog(
            root.resolve("log"), SEGMENT_BYTES, 0, Runnable::run, failures::add, () -> nowNanos);
  }

  @AfterEach
  void close() {
    log.shutdown();
  }

  private void reopen() throws IOException {
    close();
    open();
  }

  private void reopenWithSnapshotAt(long index, Executor background) throws IOException {
    close();
    log = new FileLog(root.resolve("log"), SEGMENT_BYTES, index, background, failures::add);
  }

  @Test
  void entriesThatTheSnapshotCoversAreReadWhenTheyAreNeeded() throws IOException {
    for (int i = 0; i < 100; i++) {
      appendBatch(2, 1, 300);
    }
    reopenWithSnapshotAt(190, Runnable::run);
    appendBatch(1, 2, 300);
    assertThat(entriesFrom(1)).isEqualTo(written);
    assertThat(failures).isEmpty();
  }

  @Test
  void damageFarBeforeTheSnapshotIsFoundAfterTheStart() throws Exception {
    for (int i = 0; i < 50; i++) {
      appendBatch(2, 1, 300);
    }
    byte[] bytes = Files.readAllBytes(files().get(0));
    bytes[Sector.BYTES + 100] ^= 1;
    Files.write(files().get(0), bytes);

    BlockingQueue<Runnable> background = new LinkedBlockingQueue<>();
    Thread opener = Thread.currentThread();
    reopenWithSnapshotAt(
        95,
        task -> {
          if (Thread.currentThread().equals(opener)) {
            task.run();
          } else {
            background.add(task);
          }
        });
    assertThat(entriesFrom(90)).isEqualTo(written.subList(89, 100));
    while (failures.isEmpty()) {
      background.poll(1, TimeUnit.MINUTES).run();
    }
    assertThat(failures).singleElement().isInstanceOf(DamagedDiskException.class);
  }

  private static LogEntry entry(long index, long term, int bytes) {
    byte[] data = new byte[bytes];
    new Random(index * 31 + term).nextBytes(data);
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap(data));
    return entry;
  }

  private void appendBatch(int count, long term, int bytes) {
    long next = log.getLastLogIndex() + 1;
    List<LogEntry> batch =
        LongStream.range(next, next + count).mapToObj(i -> entry(i, term, bytes)).toList();
    assertThat(log.appendEntries(batch)).isEqualTo(count);
    written.addAll(batch);
  }

  /** Returns the entries from an index on. */
  private List<LogEntry> entriesFrom(long first) {
    return LongStream.rangeClosed(first, log.getLastLogIndex()).mapToObj(log::getEntry).toList();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(root.resolve("log"))) {
      return files.sorted().toList();
    }
  }

  /** Flips a bit in the body of one of the first file's records, all of 64 bytes of data. */
  private void damageRecord(int number) throws IOException {
    byte[] bytes = Files.readAllBytes(files().get(0));
    bytes[Sector.BYTES + (number - 1) * (Records.HEADER_BYTES + 64) + Records.HEADER_BYTES] ^= 1;
    Files.write(files().get(0), bytes);
  }

  @Test
  void anEntryKeepsItsProposersChecksumAndIsNotStoredOnceItDiffers() throws IOException {
    LogEntry sound = entry(1, 1, 100);
    EntryChecksum.giveTo(sound);
    assertThat(log.appendEntry(sound)).isTrue();
    LogEntry changed = entry(2, 1, 100);
    EntryChecksum.giveTo(changed);
    changed.getData().array()[7] ^= 1;

    assertThat(log.appendEntry(changed)).isFalse();
    assertThat(failures).singleElement().asString().contains("Entry 2 has changed");
    reopen();
    assertThat(log.getLastLogIndex()).isEqualTo(1);
    assertThat(log.getEntry(1).getChecksum()).isEqualTo(sound.getChecksum());
  }

  @Test
  void aTornLastBatchIsDroppedAndItsLaterRecordsNeverComeBack() throws IOException {
    appendBatch(2, 1, 64);
    appendBatch(3, 1, 64);
    damageRecord(3);
    reopen();
    assertThat(entriesFrom(1)).isEqualTo(written.subList(0, 2));
    appendBatch(1, 2, 64);
    reopen();
    assertThat(entriesFrom(3)).containsExactly(entry(3, 2, 64));
  }

  @Test
  void damageBeforeTheLastBatchIsRefused() throws IOException {
    appendBatch(2, 1, 64);
    appendBatch(3, 1, 64);
    damageRecord(2);
    assertThatThrownBy(this::reopen)
        .isInstanceOf(DamagedDiskException.class)
        .hasMessageContaining("Entry 2");
  }

  @Test
  void damageWhileRunningIsReportedAndNotServed() throws IOException {
    appendBatch(2, 1, 64);
    reopen();
    damageRecord(2);
    assertThat(log.getEntry(2)).isNull();
    assertThat(failures).singleElement().isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void aMissingFileInTheMiddleIsRefused() throws IOException {
    for (int i = 0; i < 4; i++) {
      appendBatch(1, 1, SEGMENT_BYTES);
    }
    Files.delete(files().get(1));
    assertThatThrownBy(this::reopen).isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void anAppendThatFindsNoRoomIsNotAcknowledged() throws IOException {
    appendBatch(1, 1, SEGMENT_BYTES);
    // No further file can be made, as on a full disk.
    Path moved = Files.move(root.resolve("log"), root.resolve("moved"));
    assertThat(log.appendEntry(entry(2, 1, 64))).isFalse();
    assertThat(failures).singleElement().isInstanceOf(IOException.class);
    Files.deleteIfExists(root.resolve("log"));
    Files.move(moved, root.resolve("log"));
    reopen();
    assertThat(entriesFrom(1)).isEqualTo(written);
  }

  @Test
  void aTruncatedLogReusesItsFiles() throws IOException {
    for (int i = 0; i < 100; i++) {
      appendBatch(1, 1, SEGMENT_BYTES / 4);
      log.truncatePrefix(Math.max(1, log.getLastLogIndex() - 3));
    }
    assertThat(files()).hasSizeLessThan(8);
  }

  @Test
  void anyMixOfChangesAndRestartsMatchesAList() throws IOException {
    Random random = new Random(1);
    long first = 1;
    for (long term = 1; term <= 1000; term++) {
      int someEntries = random.nextInt(written.size() + 1);
      switch (random.nextInt(20)) {
        case 0 -> reopen();
        case 1, 2 -> {
          written.subList(someEntries, written.size()).clear();
          log.truncateSuffix(first + someEntries - 1);
        }
        case 3 -> {
          written.subList(0, someEntries).clear();
          first += someEntries;
          log.truncatePrefix(first);
        }
        case 4 -> {
          written.clear();
          first += random.nextInt(20);
          log.reset(first);
        }
        default -> appendBatch(1 + random.nextInt(3), term, random.nextInt(700));
      }
      assertThat(log.getFirstLogIndex()).isLessThanOrEqualTo(first);
      assertThat(entriesFrom(first)).isEqualTo(written);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void fuzzedFilesGiveAPrefixOfWhatWasWrittenOrAClearRefusal() throws IOException {
    Random random = new Random(2);
    for (int i = 0; i < 12; i++) {
      appendBatch(2, 1, random.nextInt(300));
    }
    close();
    Map<Path, byte[]> intact = new LinkedHashMap<>();
    for (Path file : files()) {
      intact.put(file, Files.readAllBytes(file));
    }
    int refusals = 0;
    for (int round = 0; round < 1000; round++) {
      FileUtils.cleanDirectory(root.resolve("log").toFile());
      int victim = random.nextInt(intact.size());
      for (Map.Entry<Path, byte[]> file : intact.entrySet()) {
        Files.write(file.getKey(), victim-- == 0 ? fuzz(file.getValue(), random) : file.getValue());
      }
      try {
        open();
        assertThat(entriesFrom(1)).isEqualTo(written.subList(0, (int) log.getLastLogIndex()));
        close();
      } catch (DamagedDiskException e) {
        refusals++;
      }
    }
    assertThat(refusals).isBetween(1, 999);
    assertThat(failures).isEmpty();
  }

  private static byte[] fuzz(byte[] intact, Random random) {
    byte[] bytes = intact.clone();
    int at = random.nextInt(bytes.length);
    int length = random.nextInt(Math.min(600, bytes.length - at) + 1);
    switch (random.nextInt(4)) {
      case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
      case 1 -> Arrays.fill(bytes, at, at + length, (byte) (random.nextBoolean() ? 0 : -1));
      case 2 ->
          System.arraycopy(intact, random.nextInt(bytes.length - length + 1), bytes, at, length);
      default -> bytes = Arrays.copyOf(bytes, at);
    }
    return bytes;
  }

  @Test
  void aVoteSurvivesARestartAndADamagedOneIsRefused() throws IOException {
    Path path = root.resolve("vote");
    new VoteFile(path, failures::add).setTermAndVotedFor(7, new PeerId("a", 7400));
    VoteFile votes = new VoteFile(path, failures::add);
    assertThat(votes.getTerm()).isEqualTo(7);
    assertThat(votes.getVotedFor()).isEqualTo(new PeerId("a", 7400));

    byte[] bytes = Files.readAllBytes(path);
    bytes[15] ^= 1;
    Files.write(path, bytes);
    assertThatThrownBy(() -> new VoteFile(path, failures::add))
        .isInstanceOf(DamagedDiskException.class);
  }

  /** The burst leaves files that a quiet log needs no more, and tails that it would never reach. */
  @Test
  void entriesThatWereCutLeaveTheFilesOfAQuietLog() throws IOException {
    for (int i = 0; i < 100; i++) {
      appendBatch(i % 10 == 0 ? 12 : 1, 1, 300);
    }
    List<LogEntry> burst = List.copyOf(written);
    assertThat(onDisk(burst)).isEqualTo(burst.size());

    for (int halfHours = 0; halfHours < 8; halfHours++) {
      log.truncatePrefix(log.getLastLogIndex() + 1);
      written.clear();
      for (int i = 0; i < 20; i++) {
        nowNanos += FileLog.LONGEST_SEGMENT_NANOS / 20;
        appendBatch(1, 1, 1);
      }
    }

    assertThat(onDisk(burst)).isZero();
    reopen();
    assertThat(entriesFrom(written.get(0).getId().getIndex())).isEqualTo(written);
    assertThat(failures).isEmpty();
  }

  @Test
  void theyLeaveItThoughItIsOpenedAgainEachHour() throws IOException {
    for (int i = 0; i < 100; i++) {
      appendBatch(i % 10 == 0 ? 12 : 1, 1, 300);
    }
    List<LogEntry> burst = List.copyOf(written);

    for (int hours = 0; hours < 4; hours++) {
      log.truncatePrefix(log.getLastLogIndex() + 1);
      for (int i = 0; i < 40; i++) {
        nowNanos += FileLog.LONGEST_SEGMENT_NANOS / 20;
        appendBatch(1, 1, 1);
      }
      reopen();
    }

    assertThat(onDisk(burst)).isZero();
  }

  @Test
  void aLogThatWasOnceLongGivesItsRoomBack() throws IOException {
    while (files().size() < 3 * SpareFiles.ENOUGH_READY) {
      appendBatch(5, 1, 300);
    }

    for (int i = 0; i < 600; i++) {
      log.truncatePrefix(log.getLastLogIndex() + 1);
      nowNanos += FileLog.LONGEST_SEGMENT_NANOS / 60;
      appendBatch(1, 1, 1);
    }

    assertThat(files()).hasSizeLessThan(SpareFiles.ENOUGH_READY + 10);
    reopen();
    assertThat(log.getEntry(log.getLastLogIndex())).isEqualTo(written.get(written.size() - 1));
    assertThat(failures).isEmpty();
  }

  private long onDisk(List<LogEntry> entries) throws IOException {
    StringBuilder all = new StringBuilder();
    for (Path file : files()) {
      all.append(Files.readString(file, ISO_8859_1));
    }
    return entries.stream()
        .filter(entry -> all.indexOf(new String(entry.getData().array(), 280, 20, ISO_8859_1)) >= 0)
        .count();
  }
}
