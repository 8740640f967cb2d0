package dev.leasehold.server.replication.log;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.server.disk.Durations;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log, in preallocated, checksummed files. An append returns once it is synced.
 *
 * <p>Nothing written is ever changed. To cut the log's end, to empty it, and after a restart, it
 * begins a new {@link Segment}, whose header overrides what came before in one atomic write.
 *
 * <p>JRaft calls the methods that change the log on one thread, and the others on any.
 */
public final class FileLog implements LogStorage {
  private static final int SCRATCH_BYTES = 1 << 20;

  /**
   * A quiet log ends its segment at this age, so that the entries which were cut leave the disk.
   */
  static final long LONGEST_SEGMENT_NANOS = Duration.ofMinutes(30).toNanos();

  /** Of the files that the snapshot covers, a start checks the newest, which followers may need. */
  private static final int COVERED_FILES_AT_START = 8;

  private static final long CHECK_GAP_MILLIS = 250;

  public final Writes writes = new Writes();

  /** How long each batch of entries took to be written and synced. */
  public final Durations syncs = new Durations();

  private final ConcurrentSkipListMap<Long, Segment> byFirstIndex = new ConcurrentSkipListMap<>();
  private final List<ConfigurationEntry> configurationsFound = new ArrayList<>();

  /** The segments that have yet to be checked, newest first. */
  private final Queue<Segment> unread = new ArrayDeque<>();

  private final RecentEntries recent = new RecentEntries();
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(SCRATCH_BYTES);
  private final RandomGenerator salts = new SecureRandom();
  private final SpareFiles spares;
  private final int segmentBytes;
  private final LongSupplier nanos;
  private final Consumer<Throwable> onFailure;
  private volatile long firstIndex = 1;
  private volatile long lastIndex;
  private long sequence;
  private long segmentNanos;

  public FileLog(Path folder, int segmentBytes, Executor background, Consumer<Throwable> onFailure)
      throws IOException {
    this(folder, segmentBytes, 0, background, onFailure);
  }

  /**
   * Opens a log, or creates it. A torn last batch is dropped.
   *
   * @param snapshotIndex that of the replica's snapshot. Most files that hold only earlier entries
   *     are checked later, since no replay needs them and they may be gigabytes
   * @param onFailure told when a later read or write fails; the replica must then stop
   * @throws DamagedDiskException if entries that had been synced are damaged
   */
  public FileLog(
      Path folder,
      int segmentBytes,
      long snapshotIndex,
      Executor background,
      Consumer<Throwable> onFailure)
      throws IOException {
    this(folder, segmentBytes, snapshotIndex, background, onFailure, Clock.SYSTEM::nanos);
  }

  FileLog(
      Path folder,
      int segmentBytes,
      long snapshotIndex,
      Executor background,
      Consumer<Throwable> onFailure,
      LongSupplier nanos)
      throws IOException {
    this.nanos = nanos;
    this.segmentBytes = segmentBytes;
    this.onFailure = onFailure;
    this.spares = new SpareFiles(Folders.create(folder), segmentBytes, background, nanos);
    List<Segment> found = new ArrayList<>();
    List<Path> blank = new ArrayList<>();
    try {
      try (DirectoryStream<Path> paths =
          Files.newDirectoryStream(folder, "*" + SpareFiles.SUFFIX)) {
        for (Path path : paths) {
          Segment segment = Segment.open(path);
          spares.found(path);
          if (segment == null) {
            blank.add(path);
          } else {
            found.add(segment);
          }
        }
      }
      if (!found.isEmpty()) {
        recover(found, snapshotIndex);
      }
      // A crash may have cut their wiping short. They come last, so that each start gets further.
      blank.forEach(spares::add);
      beginSegment(firstIndex, lastIndex + 1);
    } catch (IOException e) {
      for (Segment segment : found) {
        segment.file.close();
      }
      throw e;
    }
    checkLater(
        CompletableFuture.delayedExecutor(CHECK_GAP_MILLIS, TimeUnit.MILLISECONDS, background));
  }

  private void checkLater(Executor afterPause) {
    Segment next = unread.poll();
    if (next != null) {
      afterPause.execute(
          () -> {
            try {
              next.finishRecovery();
              checkLater(afterPause);
            } catch (ClosedChannelException freed) {
              // All that are left are older, and have gone too.
            } catch (IOException e) {
              onFailure.accept(e);
            }
          });
    }
  }

  private void recover(List<Segment> found, long snapshotIndex) throws IOException {
    found.sort(Comparator.comparingLong((Segment s) -> s.sequence).reversed());
    Segment newest = found.get(0);
    sequence = newest.sequence;
    firstIndex = newest.logStart;
    long endIndex = Long.MAX_VALUE;
    int covered = 0;
    for (Segment segment : found) {
      if (endIndex <= firstIndex || segment.firstIndex >= endIndex) {
        free(segment);
        continue;
      }
      if (endIndex <= snapshotIndex && ++covered > COVERED_FILES_AT_START) {
        segment.recoverLater(endIndex);
        unread.add(segment);
      } else {
        segment.recover(endIndex, this::noteConfiguration);
      }
      byFirstIndex.put(segment.firstIndex, segment);
      endIndex = segment.firstIndex;
    }
    if (endIndex > firstIndex) {
      throw newest.damaged(firstIndex);
    }
    lastIndex = newest.nextIndex() - 1;
  }

  private void noteConfiguration(LogEntry entry) {
    if (entry.getPeers() != null && entry.getId().getIndex() >= firstIndex) {
      Configuration old =
          new Configuration(Objects.requireNonNullElse(entry.getOldPeers(), List.of()));
      configurationsFound.add(
          new ConfigurationEntry(entry.getId(), new Configuration(entry.getPeers()), old));
    }
  }

  @Override
  public boolean init(LogStorageOptions options) {
    configurationsFound.sort(Comparator.comparing(ConfigurationEntry::getId));
    configurationsFound.forEach(options.getConfigurationManager()::add);
    configurationsFound.clear();
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return firstIndex;
  }

  /** Returns the last index that is synced. */
  @Override
  public long getLastLogIndex() {
    return lastIndex;
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    if (index > lastIndex) {
      return null;
    }
    LogEntry entry = recent.get(index);
    if (entry != null) {
      return entry;
    }
    Map.Entry<Long, Segment> holder = byFirstIndex.floorEntry(index);
    try {
      return holder == null ? null : holder.getValue().read(index);
    } catch (IOException e) {
      onFailure.accept(e);
      return null;
    }
  }

  @Override
  @SuppressWarnings("deprecation") // JRaft's interface still demands it
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    if (entries.isEmpty()) {
      return 0;
    }
    long beganNanos = System.nanoTime();
    boolean appended = change(() -> append(entries));
    syncs.add(System.nanoTime() - beganNanos);
    return appended ? entries.size() : 0;
  }

  private void append(List<LogEntry> entries) throws IOException {
    long index = entries.get(0).getId().getIndex();
    if (index != lastIndex + 1) {
      throw new IOException("Entry " + index + " cannot follow entry " + lastIndex);
    }
    long bytesUsed = newest().bytesUsed();
    boolean isOld = nanos.getAsLong() - segmentNanos >= LONGEST_SEGMENT_NANOS;
    if (isOld || bytesUsed >= segmentBytes / 4) {
      freeOldSegments();
      spares.prepare();
    }
    // Without a spare the file grows, which is slower to sync but faster than waiting.
    if ((isOld || bytesUsed >= segmentBytes - segmentBytes / 16)
        && (spares.hasReady() || bytesUsed >= 4L * segmentBytes)) {
      beginSegment(firstIndex, index);
      spares.findStale();
    }
    spares.wipeNext();
    newest().append(entries, scratch);
    recent.addAll(entries);
    lastIndex = index + entries.size() - 1;
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > lastIndex + 1) {
      return reset(firstIndexKept);
    }
    firstIndex = Math.max(firstIndex, firstIndexKept);
    return true;
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    recent.clear();
    return lastIndexKept >= lastIndex || change(() -> beginSegment(firstIndex, lastIndexKept + 1));
  }

  @Override
  public boolean reset(long nextIndex) {
    recent.clear();
    return change(
        () -> {
          beginSegment(nextIndex, nextIndex);
          freeOldSegments();
        });
  }

  private void beginSegment(long logStart, long nextIndex) throws IOException {
    Segment next = Segment.begin(spares.take(), ++sequence, logStart, nextIndex, salts.nextLong());
    segmentNanos = nanos.getAsLong();
    firstIndex = logStart;
    lastIndex = nextIndex - 1;
    Map<Long, Segment> overridden = byFirstIndex.tailMap(nextIndex);
    for (Segment segment : overridden.values()) {
      free(segment);
    }
    overridden.clear();
    byFirstIndex.put(nextIndex, next);
  }

  /**
   * Frees what the newest header says is no longer needed. That is a segment later than JRaft says
   * so, which also spares a reader that checked its index just before the truncation.
   */
  private void freeOldSegments() throws IOException {
    Map<Long, Segment> old = byFirstIndex.headMap(byFirstIndex.floorKey(newest().logStart));
    for (Segment segment : old.values()) {
      free(segment);
    }
    old.clear();
  }

  private void free(Segment segment) throws IOException {
    segment.file.close();
    spares.add(segment.path);
  }

  private Segment newest() {
    return byFirstIndex.lastEntry().getValue();
  }

  @Override
  public void shutdown() {
    change(
        () -> {
          for (Segment segment : byFirstIndex.values()) {
            segment.file.close();
          }
          spares.awaitFilled();
        });
  }

  private boolean change(Change change) {
    writes.begin();
    try {
      change.run();
      return true;
    } catch (IOException e) {
      onFailure.accept(e);
      return false;
    } finally {
      writes.end();
    }
  }

  private interface Change {
    void run() throws IOException;
  }
}
