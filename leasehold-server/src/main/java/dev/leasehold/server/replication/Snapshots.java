package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.snapshot.SnapshotFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a snapshot is due, and shows a role its part of a snapshot's folder.
 *
 * <p>A regular snapshot lets the log be cut, so it comes late enough for a follower that was away
 * to catch up from the log. An early one only bounds what a restart replays, and leaves the log
 * alone.
 */
final class Snapshots {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
  private static final long COPY_PAUSE_NANOS = 5000 * Timing.MILLISECOND_NANOS;

  private static final long EARLY_GAP_NANOS = 15 * Timing.SECOND_NANOS;

  /** Entries that took this long to apply are worth an early snapshot, however small they are. */
  private static final long LONG_REPLAY_NANOS = 2 * Timing.SECOND_NANOS;

  /** The log keeps two stretches, and the erased bytes in them must still leave within a day. */
  static final long LONGEST_STRETCH_NANOS = Duration.ofHours(8).toNanos();

  /** The room on the disk. It is asked only while a follower puts a regular snapshot off. */
  LongSupplier freeBytes = () -> Long.MAX_VALUE;

  private final long leastLogBytes;
  private long lookNanos = Long.MIN_VALUE;
  private boolean hadRoom = true;
  private volatile long snapshotBytes;

  /** The random part of a stretch, which keeps replicas from taking their snapshots together. */
  private volatile double spread;

  private long copiedUntilNanos = Long.MIN_VALUE;
  private long offeredUntilNanos = Long.MIN_VALUE;
  private long earlyNanos = Long.MIN_VALUE;
  private long bytesSinceRegular;
  private long bytesToReplay;
  private long nanosToReplay;
  private long regularNanos;

  /** Whether a follower has needed the log since JRaft's timer last asked for a snapshot. */
  private boolean wasLogNeeded;

  private Kind asked = Kind.NONE;

  enum Kind {
    NONE,
    EARLY,
    REGULAR
  }

  Snapshots(long leastLogBytes, long nowNanos) {
    this.regularNanos = nowNanos;
    this.leastLogBytes = leastLogBytes;
    planNext(0);
  }

  /** A follower is copying this replica's snapshot, and will need the log that follows it. */
  synchronized void beingCopied(long nowNanos) {
    logIsNeeded(nowNanos);
    offeredUntilNanos = nowNanos + EARLY_GAP_NANOS;
  }

  /** A follower is copying or checking a snapshot, or replaying the log that follows it. */
  synchronized void logIsNeeded(long nowNanos) {
    copiedUntilNanos = nowNanos + COPY_PAUSE_NANOS;
    wasLogNeeded = true;
  }

  /** Counts the time that entries took to apply. */
  synchronized void took(long nanos) {
    nanosToReplay += nanos;
  }

  /**
   * Counts applied entries, and says whether to ask JRaft for a snapshot now.
   *
   * @param incremental whether the role's snapshots are cheap enough to be taken early
   * @param wanted whether the role wants one, to free its old files
   */
  synchronized boolean isDueAfter(
      long appliedBytes, boolean incremental, boolean wanted, long nowNanos) {
    bytesSinceRegular += appliedBytes;
    bytesToReplay += appliedBytes;
    if (asked != Kind.NONE) {
      return false;
    }
    if (bytesSinceRegular >= stretchBytes(incremental) && !mayPutOff(nowNanos)) {
      asked = Kind.REGULAR;
    } else if (incremental
        && nowNanos >= offeredUntilNanos
        && (wanted || (nowNanos >= earlyNanos && isReplayLong()))) {
      asked = Kind.EARLY;
    }
    return asked != Kind.NONE;
  }

  private boolean isReplayLong() {
    return bytesToReplay >= leastLogBytes / 16 || nanosToReplay >= LONG_REPLAY_NANOS;
  }

  /**
   * JRaft offers to take a snapshot of all that has been counted, as asked or by its own timer.
   * Returns which kind to take. While a follower is being refilled, the timer's would cut the log
   * that it needs, and make an interrupted copy start again.
   */
  synchronized Kind begin(long nowNanos) {
    if (asked == Kind.NONE && wasLogNeeded) {
      wasLogNeeded = false;
      if (nowNanos - regularNanos < LONGEST_STRETCH_NANOS && hasRoom(nowNanos)) {
        return Kind.NONE;
      }
    }
    Kind kind = asked == Kind.EARLY ? Kind.EARLY : Kind.REGULAR;
    if (kind == Kind.REGULAR) {
      bytesSinceRegular = 0;
      regularNanos = nowNanos;
    }
    bytesToReplay = 0;
    nanosToReplay = 0;
    earlyNanos =
        nowNanos + EARLY_GAP_NANOS + ThreadLocalRandom.current().nextLong(EARLY_GAP_NANOS / 3);
    return kind;
  }

  /** JRaft has answered. During a replay it says yes and takes none, so one may still be due. */
  synchronized void answered() {
    asked = Kind.NONE;
  }

  /**
   * A large state is written less often. If only its changes are, a longer log still spares a
   * follower a copy, but the log must stay a small part of the disk.
   */
  private long stretchBytes(boolean incremental) {
    return (long) (Math.max(leastLogBytes, snapshotBytes / (incremental ? 32 : 4)) * (1 + spread));
  }

  private boolean mayPutOff(long nowNanos) {
    return nowNanos < copiedUntilNanos
        && bytesSinceRegular < Math.max(8 * leastLogBytes, 2 * snapshotBytes) * (1 + spread)
        && hasRoom(nowNanos);
  }

  /**
   * A follower may never catch up. The room must last for a merge, and until the second next cut.
   */
  private boolean hasRoom(long nowNanos) {
    if (nowNanos >= lookNanos) {
      lookNanos = nowNanos + Timing.SECOND_NANOS;
      boolean hasRoom = freeBytes.getAsLong() >= 3 * leastLogBytes + snapshotBytes / 8;
      if (hadRoom && !hasRoom) {
        LOG.warn(
            "The disk has too little room to keep the log for a follower that is being refilled. Its copy may have to start again. Make room, or mend what slows that follower");
      }
      hadRoom = hasRoom;
    }
    return hadRoom;
  }

  void planNext(long lastSnapshotBytes) {
    snapshotBytes = lastSnapshotBytes;
    spread = ThreadLocalRandom.current().nextDouble(0.5);
  }

  private void planAfter(Path root) throws IOException {
    planNext(SnapshotFolder.sizesIn(root).values().stream().mapToLong(size -> size).sum());
  }

  void write(Role.Snapshot snapshot, SnapshotWriter writer) throws IOException {
    Path root = Path.of(writer.getPath());
    snapshot.writeTo(root.resolve(SnapshotFolder.STATE));
    planAfter(root);
  }

  /** Returns the folder that the role wrote. */
  Path open(SnapshotReader reader) throws IOException {
    Path root = Path.of(reader.getPath());
    planAfter(root);
    return Folders.create(root.resolve(SnapshotFolder.STATE));
  }
}
