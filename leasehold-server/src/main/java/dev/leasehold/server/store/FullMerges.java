package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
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

  /**
   * A merge waits while it would make the replaced files that snapshots keep more than this share
   * of the database. One merge alone never waits.
   */
  private static final int MOST_REPLACED_PERCENT = 12;

  /** How often it looks whether those files have gone. */
  private static final Duration WAIT_GAP = Duration.ofMillis(250);

  /**
   * A new snapshot frees nothing while a follower copies the old one, so it asks again this late.
   */
  private static final Duration ASK_GAP = Duration.ofMinutes(1);

  /** Whether a snapshot keeps files that a merge has replaced, and no newer one has been begun. */
  volatile boolean wantsSnapshot;

  private final ReplacedFiles replaced;
  private final RocksDB rocks;
  private final Families families;
  private final Set<String> names;
  private final Consumer<Exception> onFailure;
  private final long startNanos = Clock.SYSTEM.nanos();
  private long checkedNanos = startNanos;
  private long askedNanos = startNanos;
  private boolean isWaiting;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          task -> new Thread(task, "leasehold-store-merges"));

  /** Takes the names of the families that have not been dropped, which go on changing. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  FullMerges(
      RocksDB rocks,
      Families families,
      Set<String> names,
      ReplacedFiles replaced,
      Consumer<Exception> onFailure) {
    this.replaced = replaced;
    this.rocks = rocks;
    this.families = families;
    this.names = names;
    this.onFailure = onFailure;
    thread.scheduleWithFixedDelay(
        this::runIfDue, WAIT_GAP.toMillis(), WAIT_GAP.toMillis(), TimeUnit.MILLISECONDS);
  }

  private synchronized void runIfDue() {
    long now = Clock.SYSTEM.nanos();
    if (now - checkedNanos >= CHECK_GAP.toNanos()
        || (isWaiting && !wantsSnapshot && now - askedNanos < CHECK_GAP.toNanos())) {
      checkedNanos = now;
      run(now - startNanos >= QUIET_START.toNanos());
    }
  }

  /** Makes the merges that are due, with or without those for the files' age. */
  synchronized void run(boolean byAge) {
    try {
      Set<String> done = new HashSet<>();
      boolean merged = false;
      while (!thread.isShutdown() && mergeNext(byAge, done)) {
        LOG.debug("Merged {}", done);
        merged = true;
      }
      isWaiting = replaced.keptBytes() > 0;
      long now = Clock.SYSTEM.nanos();
      if (isWaiting && (merged || now - askedNanos >= ASK_GAP.toNanos())) {
        askedNanos = now;
        wantsSnapshot = true;
      }
    } catch (RocksDBException | IOException | RuntimeException e) {
      if (!thread.isShutdown()) {
        onFailure.accept(e);
      }
    }
  }

  /** It holds the families anew for each merge, so that expired ones do not wait for all merges. */
  private boolean mergeNext(boolean byAge, Set<String> done) throws RocksDBException, IOException {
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
          boolean fits = hasRoomFor(family.handle(), held.map);
          if (fits) {
            merge(family);
          }
          return fits;
        }
      }
      if (byAge
          && isOverdue(held.map.shared)
          && done.add("")
          && hasRoomFor(held.map.shared, held.map)) {
        merge(held.map.shared);
        return true;
      }
      return false;
    }
  }

  private boolean hasRoomFor(ColumnFamilyHandle family, FamilyMap map) throws IOException {
    long keptBytes = replaced.keptBytes();
    long allBytes =
        bytesOf(map.shared) + map.all().stream().mapToLong(each -> bytesOf(each.handle())).sum();
    return keptBytes == 0
        || (keptBytes + bytesOf(family)) * 100 <= allBytes * MOST_REPLACED_PERCENT;
  }

  private long bytesOf(ColumnFamilyHandle family) {
    return rocks.getColumnFamilyMetaData(family).size();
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

  private void merge(Family family) throws RocksDBException, IOException {
    try {
      merge(family.handle());
    } catch (RocksDBException | IllegalArgumentException e) {
      // RocksDB's Java side does not know the status of a dropped family, and throws the latter.
      if (names.contains(family.name())) {
        throw e;
      }
    }
  }

  private void merge(ColumnFamilyHandle family) throws RocksDBException, IOException {
    replaced.add(pathsOf(family));
    try (CompactRangeOptions merging = new CompactRangeOptions()) {
      rocks.compactRange(family, null, null, merging.setExclusiveManualCompaction(false));
    }
    replaced.remove(pathsOf(family));
  }

  private List<Path> pathsOf(ColumnFamilyHandle family) {
    return filesOf(family).stream().map(file -> Path.of(file.path(), file.fileName())).toList();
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
