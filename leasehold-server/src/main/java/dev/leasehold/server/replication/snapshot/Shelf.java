package dev.leasehold.server.replication.snapshot;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.protobuf.ByteString;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of a replica's snapshots: the newest, older ones while they are in use, and a draft of
 * the next. JRaft sees to it that only one draft is made at a time.
 */
final class Shelf {
  private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);
  private static final String PREFIX = Snapshot.JRAFT_SNAPSHOT_PREFIX;

  private final Path folder;
  private final Path draft;
  private volatile @Nullable Kept newest;

  /** What the draft is a copy of, or the start of one. */
  private volatile @Nullable Original original;

  /** Another replica's snapshot, known by its sender and its list of files. */
  record Original(String sender, ByteString list) {}

  /** A snapshot that is deleted when its last user lets go. */
  static final class Kept implements AutoCloseable {
    final SnapshotFolder snapshot;
    private final AtomicInteger users = new AtomicInteger(1);

    private Kept(SnapshotFolder snapshot) {
      this.snapshot = snapshot;
    }

    /** Adds a user, unless the last has gone. */
    boolean use() {
      return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    boolean isGone() {
      return users.get() == 0;
    }

    @Override
    public void close() {
      if (users.decrementAndGet() == 0) {
        try {
          Folders.delete(snapshot.root);
        } catch (IOException e) {
          LOG.warn("Cannot delete {}; the next start will", snapshot.root, e);
        }
      }
    }
  }

  Shelf(Path folder) {
    this.folder = folder;
    this.draft = folder.resolve("temp");
  }

  /** Checks and returns the newest snapshot, and then deletes what a crash has left beside it. */
  @Nullable SnapshotFolder load() throws IOException {
    List<Path> found = newestFirst(folder);
    discardDraft();
    if (found.isEmpty()) {
      return null;
    }
    SnapshotFolder snapshot = new SnapshotFolder(found.get(0), FileList.read(found.get(0)));
    if (snapshot.meta().getLastIncludedIndex() != indexOf(snapshot.root)) {
      throw new DamagedDiskException(
          "The snapshot file " + snapshot.metaFile() + " names another index");
    }
    snapshot.check();
    // A process that crashed may have left it in the page cache alone.
    Folders.syncAll(snapshot.root);
    Folders.sync(folder);
    for (Path older : found.subList(1, found.size())) {
      Folders.delete(older);
    }
    newest = new Kept(snapshot);
    return snapshot;
  }

  static List<Path> newestFirst(Path folder) throws IOException {
    return Folders.list(folder).stream()
        .filter(path -> nameOf(path).matches(PREFIX + "\\d{1,18}"))
        .sorted(Comparator.comparingLong(Shelf::indexOf).reversed())
        .toList();
  }

  static long indexOf(Path root) {
    return Long.parseLong(nameOf(root).substring(PREFIX.length()));
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }

  /** Returns the newest snapshot, if any, which the caller must close. */
  @Nullable Kept useNewest() {
    Kept kept;
    do {
      kept = newest;
    } while (kept != null && !kept.use());
    return kept;
  }

  /** Returns a folder for the next snapshot, with an empty one in it for the role's files. */
  Path beginDraft() throws IOException {
    discardDraft();
    Files.createDirectories(draft.resolve(SnapshotFolder.STATE));
    return draft;
  }

  /** Returns the draft that an interrupted copy has left, or else a new one. */
  Path resumeDraft() throws IOException {
    return original == null ? beginDraft() : draft;
  }

  /** Says what the draft is to be a copy of, and empties it if it began as another's. */
  void copyFrom(Original wanted) throws IOException {
    if (original != null && !wanted.equals(original)) {
      beginDraft();
    }
    original = wanted;
  }

  void discardDraft() throws IOException {
    original = null;
    Folders.delete(draft);
  }

  /** Makes the draft the newest snapshot, durably. If this throws, the last one is still whole. */
  void keepDraft(FileList list) throws IOException {
    Path root = folder.resolve(PREFIX + list.meta().getLastIncludedIndex());
    Kept last = newest;
    if (last != null && last.snapshot.root.equals(root)) {
      // JRaft did not load an earlier copy of this very state.
      discardDraft();
      return;
    }
    original = null;
    list.write(draft);
    Folders.syncAll(draft);
    Files.move(draft, root, ATOMIC_MOVE);
    Folders.sync(folder);
    newest = new Kept(new SnapshotFolder(root, list));
    if (last != null) {
      last.close();
    }
  }
}
