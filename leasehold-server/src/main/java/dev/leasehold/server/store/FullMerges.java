package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import java.io.File;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges all of a column family's files where RocksDB would not. It goes by the files alone, so a
 * restart makes it forget nothing.
 */
final class FullMerges implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FullMerges.class);

  /**
   * Only a full merge is sure to take deleted and replaced records off the disk. A family that may
   * have some gets one this long after its last.
   */
  static final Duration LONGEST_GAP = Duration.ofHours(16);

  private static final Duration CHECK_GAP = Duration.ofSeconds(5);

  /** A replica that has just started has more urgent uses for its disk. */
  private static final Duration QUIET_START = Duration.ofMinutes(10);

  /** History that is gone sooner is not worth a merge for its readers' sake. */
  private static final Duration LASTING = Duration.ofMinutes(10);

  /** Late records do not have a closed period merged again until they are this much of it. */
  private static final int LATE_PERCENT = 10;

  private final RocksDB rocks;
  private final Families families;
  private final Set<String> names;
  private final Consumer<Exception> onFailure;
  private final long startNanos = Clock.SYSTEM.nanos();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          task -> new Thread(task, "leasehold-store-merges"));

  /** Takes the names of the families that have not been dropped, which go on changing. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  FullMerges(RocksDB rocks, Families families, Set<String> names, Consumer<Exception> onFailure) {
    this.rocks = rocks;
    this.families = families;
    this.names = names;
    this.onFailure = onFailure;
    thread.scheduleWithFixedDelay(
        () -> run(Clock.SYSTEM.nanos() - startNanos >= QUIET_START.toNanos()),
        CHECK_GAP.toMillis(),
        CHECK_GAP.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /** Makes the merges that are due, with or without those for the files' age. */
  synchronized void run(boolean byAge) {
    try {
      Set<String> done = new HashSet<>();
      while (!thread.isShutdown() && mergeNext(byAge, done)) {
        LOG.debug("Merged {}", done);
      }
    } catch (RocksDBException | RuntimeException e) {
      if (!thread.isShutdown()) {
        onFailure.accept(e);
      }
    }
  }

  /** It holds the families anew for each merge, so that expired ones do not wait for all merges. */
  private boolean mergeNext(boolean byAge, Set<String> done) throws RocksDBException {
    try (Families.Pin held = families.hold()) {
      List<Family> all = List.copyOf(held.map.all());
      for (int i = 0; i < all.size(); i++) {
        Family family = all.get(i);
        boolean closed = i + 1 < all.size() && family.isFollowedBy(all.get(i + 1));
        boolean slowsLookUps =
            closed
                && (Kinds.isLookedUp(family.range().from())
                    || (Kinds.isReadByKey(family.range().from()) && hasLasted(family.handle())));
        if (((slowsLookUps && isScattered(family.handle()))
                || (byAge && isOverdue(family.handle())))
            && done.add(family.name())) {
          merge(family);
          return true;
        }
      }
      if (byAge && isOverdue(held.map.shared) && done.add("")) {
        merge(held.map.shared);
        return true;
      }
      return false;
    }
  }

  /** A look-up asks a filter in each sorted run, and a read of history unpacks a block of each. */
  private boolean isScattered(ColumnFamilyHandle family) {
    ColumnFamilyMetaData files = rocks.getColumnFamilyMetaData(family);
    long mergedBytes = files.levels().get(files.levels().size() - 1).size();
    return (files.size() - mergedBytes) * 100 > files.size() * LATE_PERCENT;
  }

  private boolean hasLasted(ColumnFamilyHandle family) {
    return filesOf(family).stream().anyMatch(file -> isOlder(file, LASTING));
  }

  private List<SstFileMetaData> filesOf(ColumnFamilyHandle family) {
    return rocks.getColumnFamilyMetaData(family).levels().stream()
        .flatMap(level -> level.files().stream())
        .toList();
  }

  /** A full merge leaves no sequence number, unless a reader has made it keep an older record. */
  private boolean isOverdue(ColumnFamilyHandle family) {
    List<SstFileMetaData> files = filesOf(family);
    return files.stream().anyMatch(file -> file.largestSeqno() != 0)
        && files.stream().anyMatch(file -> isOlder(file, LONGEST_GAP));
  }

  /** A file from the future counts too, so that a clock which was wrong puts no merge off. */
  private static boolean isOlder(SstFileMetaData file, Duration age) {
    // It is 0 if a compaction has just deleted the file.
    long writtenMillis = new File(file.path(), file.fileName()).lastModified();
    return writtenMillis != 0
        && Math.abs(Clock.SYSTEM.wallMillis() - writtenMillis) >= age.toMillis();
  }

  private void merge(Family family) throws RocksDBException {
    try {
      merge(family.handle());
    } catch (RocksDBException | IllegalArgumentException e) {
      // RocksDB's Java side does not know the status of a dropped family, and throws the latter.
      if (names.contains(family.name())) {
        throw e;
      }
    }
  }

  private void merge(ColumnFamilyHandle family) throws RocksDBException {
    try (CompactRangeOptions merging = new CompactRangeOptions()) {
      rocks.compactRange(family, null, null, merging.setExclusiveManualCompaction(false));
    }
  }

  /** Ends all of the database's background work. */
  @Override
  public void close() {
    thread.shutdown();
    rocks.cancelAllBackgroundWork(false);
    // This waits for a merge that is under way. One that begins later sees the shutdown.
    run(false);
  }
}
