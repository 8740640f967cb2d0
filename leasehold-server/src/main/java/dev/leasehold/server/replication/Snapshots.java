package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.snapshot.SnapshotFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Decides when a snapshot is due, and shows a role its part of a snapshot's folder.
 *
 * <p>A regular snapshot lets the log be cut, so it comes late enough for a follower that was away
 * to catch up from the log. An early one only bounds what a restart replays, and leaves the log
 * alone.
 */
final class Snapshots {
  private static final long COPY_PAUSE_NANOS = 5000 * Timing.MILLISECOND_NANOS;

  private static final long EARLY_GAP_NANOS = 15 * Timing.SECOND_NANOS;

  private final long leastLogBytes;
  private volatile long dueBytes;
  private long copiedUntilNanos = Long.MIN_VALUE;
  private long earlyNanos = Long.MIN_VALUE;
  private long bytesSinceRegular;
  private long bytesToReplay;
  private Kind asked = Kind.NONE;

  private enum Kind {
    NONE,
    EARLY,
    REGULAR
  }

  Snapshots(long leastLogBytes) {
    this.leastLogBytes = leastLogBytes;
    planNext(0);
  }

  /** A follower is copying this replica's snapshot, and will need the log that follows it. */
  synchronized void beingCopied(long nowNanos) {
    copiedUntilNanos = nowNanos + COPY_PAUSE_NANOS;
    earlyNanos = nowNanos + EARLY_GAP_NANOS;
  }

  /**
   * Counts applied entries, and says whether to ask JRaft for a snapshot now.
   *
   * @param incremental whether the role's snapshots are cheap enough to be taken early
   */
  synchronized boolean isDueAfter(long appliedBytes, boolean incremental, long nowNanos) {
    bytesSinceRegular += appliedBytes;
    bytesToReplay += appliedBytes;
    if (asked != Kind.NONE) {
      return false;
    }
    if (bytesSinceRegular >= (nowNanos < copiedUntilNanos ? 8 * dueBytes : dueBytes)) {
      asked = Kind.REGULAR;
    } else if (incremental && bytesToReplay >= leastLogBytes / 16 && nowNanos >= earlyNanos) {
      asked = Kind.EARLY;
    }
    return asked != Kind.NONE;
  }

  /**
   * JRaft takes a snapshot of all that has been counted, as asked or by its own timer. Returns
   * whether it is an early one.
   */
  synchronized boolean begin(long nowNanos) {
    boolean early = asked == Kind.EARLY;
    bytesSinceRegular = early ? bytesSinceRegular : 0;
    bytesToReplay = 0;
    earlyNanos =
        nowNanos + EARLY_GAP_NANOS + ThreadLocalRandom.current().nextLong(EARLY_GAP_NANOS / 3);
    return early;
  }

  /** JRaft has answered. During a replay it says yes and takes none, so one may still be due. */
  synchronized void answered() {
    asked = Kind.NONE;
  }

  /** A large state is written less often. The random part keeps replicas from doing so together. */
  private void planNext(long snapshotBytes) {
    long bytes = Math.max(leastLogBytes, snapshotBytes / 4);
    dueBytes = bytes + ThreadLocalRandom.current().nextLong(bytes / 2);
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
