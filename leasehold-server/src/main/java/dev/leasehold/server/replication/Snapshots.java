package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Decides when a snapshot is due, and lists a role's snapshot files for JRaft to copy. */
final class Snapshots {
  private static final String ROLE_FOLDER = "state";
  private static final long COPY_PAUSE_NANOS = 5000 * Timing.MILLISECOND_NANOS;

  private final long leastLogBytes;
  private volatile long dueBytes;
  private volatile long copiedUntilNanos;
  private long logBytes;

  Snapshots(long leastLogBytes) {
    this.leastLogBytes = leastLogBytes;
    planNext(0);
  }

  /** A follower is copying this replica's snapshot, and will need the log that follows it. */
  void beingCopied() {
    copiedUntilNanos = Clock.SYSTEM.nanos() + COPY_PAUSE_NANOS;
  }

  /** Counts applied entries, on one thread, and says whether to take a snapshot now. */
  boolean isDueAfter(long appliedBytes) {
    logBytes += appliedBytes;
    if (logBytes < dueBytes
        || (logBytes < 8 * dueBytes && Clock.SYSTEM.nanos() < copiedUntilNanos)) {
      return false;
    }
    logBytes = 0;
    return true;
  }

  /** A large state is written less often. The random part keeps replicas from doing so together. */
  private void planNext(long snapshotBytes) {
    long bytes = Math.max(leastLogBytes, snapshotBytes / 4);
    dueBytes = bytes + ThreadLocalRandom.current().nextLong(bytes / 2);
  }

  void write(Role.Snapshot snapshot, SnapshotWriter writer) throws IOException {
    Path root = Path.of(writer.getPath());
    snapshot.writeTo(Folders.create(root.resolve(ROLE_FOLDER)));
    long total = 0;
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        if (Files.isDirectory(path)) {
          Folders.sync(path);
        } else {
          long size = Files.size(path);
          total += size;
          writer.addFile(
              root.relativize(path).toString(),
              LocalFileMeta.newBuilder().setChecksum(Long.toString(size)).build());
        }
      }
    }
    planNext(total);
  }

  /**
   * Returns the folder that the role wrote. The sizes are checked since JRaft ignores a failure to
   * flush a file that it copied; the content is the role's to check.
   */
  Path open(SnapshotReader reader) throws IOException {
    Path root = Path.of(reader.getPath());
    if (!root.endsWith("snapshot_" + reader.load().getLastIncludedIndex())) {
      throw new DamagedDiskException("The snapshot " + root + " names another index");
    }
    Set<Path> folders = new LinkedHashSet<>(List.of(root));
    long total = 0;
    for (String name : reader.listFiles()) {
      Path path = root.resolve(name);
      long size = Long.parseLong(((LocalFileMeta) reader.getFileMeta(name)).getChecksum());
      if (!Files.exists(path) || Files.size(path) != size) {
        throw new DamagedDiskException("The snapshot file " + path + " is cut short or missing");
      }
      folders.add(Objects.requireNonNull(path.getParent()));
      total += size;
    }
    for (Path folder : folders) {
      Folders.sync(folder);
    }
    planNext(total);
    return Folders.create(root.resolve(ROLE_FOLDER));
  }
}
