package dev.leasehold.server.replication.snapshot;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.ByteString;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.server.disk.DiskFiles;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's copy of a leader's snapshot. It becomes the follower's own only once it is checked
 * and synced. Only a failure to write it stops this replica: after any other the leader offers a
 * snapshot again. JRaft calls a copy off at each short silence of the leader, so the next copy of
 * the same snapshot goes on where the last one ended.
 */
final class SnapshotCopy extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCopy.class);

  /** A copy should leave one part in so many of its size free. */
  private static final int SPARE_SHARE = 16;

  private final SnapshotStore store;
  private final Source source;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile @Nullable SnapshotReader reader;

  SnapshotCopy(SnapshotStore store, Source source) {
    this.store = store;
    this.source = source;
  }

  @Override
  public void start() {
    store.background.execute(this::run);
  }

  private void run() {
    try {
      try {
        store.shelf.keepDraft(fillDraft());
        reader = store.open();
      } catch (Source.Failed e) {
        setError(RaftError.EINTERNAL, "%s", e.getMessage());
        if (!source.isCancelled()) {
          LOG.warn("The snapshot of {} was not copied: {}", source, e.getMessage());
          source.pause();
        }
      }
    } catch (NoRoomForCopyException e) {
      store.onFailure.accept(e);
    } catch (IOException | RuntimeException e) {
      store.onFailure.accept(new IOException("Cannot store a copy of a snapshot: " + e, e));
    } finally {
      ended.countDown();
    }
  }

  private FileList fillDraft() throws IOException, Source.Failed {
    Path root = store.shelf.resumeDraft();
    ByteString listed = source.fetch(FileList.FILE, 0).getData();
    FileList list;
    try {
      list = FileList.parse(listed.toByteArray());
    } catch (IOException | MalformedException e) {
      throw new Source.Failed("its list of files is damaged");
    }
    store.shelf.copyFrom(new Shelf.Original(source.toString(), listed));
    requireRoom(root, list);
    for (Map.Entry<String, Long> file : list.sizes().entrySet()) {
      copyFile(root, file.getKey(), file.getValue());
    }
    try {
      new SnapshotFolder(root, list).checkWhole(store.role.get());
    } catch (IOException | MalformedException e) {
      store.shelf.discardDraft();
      throw new Source.Failed(damagedAtSource(e));
    }
    if (source.isCancelled()) {
      throw new Source.Failed("it was called off");
    }
    return list;
  }

  /** If it would not fit even in the place of the old snapshot, that is kept, and a write fails. */
  private void requireRoom(Path draft, FileList list) throws IOException {
    long missingBytes = sum(list.sizes()) - sum(SnapshotFolder.sizesIn(draft));
    long neededBytes = missingBytes + missingBytes / SPARE_SHARE;
    long freeBytes = store.freeBytes.applyAsLong(draft);
    try (Shelf.Kept own = store.shelf.useNewest()) {
      if (own != null
          && freeBytes < neededBytes
          && freeBytes + sum(own.snapshot.list.sizes()) >= missingBytes) {
        throw new NoRoomForCopyException(neededBytes, freeBytes);
      }
    }
  }

  private static long sum(Map<String, Long> sizes) {
    return sizes.values().stream().mapToLong(size -> size).sum();
  }

  /** The exception's own advice, to move this server's folder away, would be wrong. */
  private static String damagedAtSource(Exception found) {
    return "it arrived damaged. If that happens again, replace the data folder of the server that"
        + " sent it. "
        + (found instanceof DamagedDiskException damage ? damage.found : found.getMessage());
  }

  private void copyFile(Path root, String name, long size) throws IOException, Source.Failed {
    Path path = root.resolve(name);
    if (!path.normalize().startsWith(root.normalize())) {
      throw new Source.Failed("it lists a file outside its folder");
    }
    Files.createDirectories(path.resolveSibling(""));
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
      try {
        for (long offset = file.size(); offset < size; ) {
          var piece = source.fetch(name, offset).getData();
          if (piece.isEmpty()) {
            throw new Source.Failed("its file " + name + " is cut short");
          }
          DiskFiles.write(file, piece.asReadOnlyByteBuffer(), offset);
          offset += piece.size();
        }
      } finally {
        // Only a descriptor that was open when a write failed is sure to be told of it.
        file.force(true);
      }
    }
  }

  @Override
  public void cancel() {
    source.cancel();
  }

  @Override
  public void join() throws InterruptedException {
    ended.await();
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return reader;
  }

  /** JRaft closes a copy only after it has joined it. */
  @Override
  public void close() {}
}
