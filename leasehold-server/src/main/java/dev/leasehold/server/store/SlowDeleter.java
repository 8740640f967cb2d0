package dev.leasehold.server.store;

import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees a database's dead files a little at a time. To delete a gigabyte at once stalls every sync
 * on the disk. Either the database or the owner of a snapshot may be the last to drop a file, so
 * this keeps one more link to each, and shrinks a file once it has the only one.
 */
final class SlowDeleter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SlowDeleter.class);

  // Together, faster than the database may write.
  private static final long STEP_BYTES = 8 << 20;
  private static final long STEP_MILLIS = 25;

  private final Path links;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          task -> new Thread(task, "leasehold-store-deleter"));

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  SlowDeleter(Path links) throws IOException {
    this.links = Files.createDirectories(links);
    thread.scheduleWithFixedDelay(this::deleteDead, 1, 1, TimeUnit.SECONDS);
  }

  /** Takes a link to each table file in a folder that has none yet. */
  void watch(Path folder) {
    try {
      for (Path file : Folders.list(folder)) {
        if (Database.isImmutable(file)) {
          link(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes a link to a file, and returns it. Returns null if the file has gone. */
  synchronized @Nullable Path link(Path file) throws IOException {
    try {
      // A file's name may come again after a restore. Its inode cannot, while it is linked here.
      Path link = links.resolve(Files.getAttribute(file, "unix:ino").toString());
      if (!Files.exists(link)) {
        Files.createLink(link, file);
      }
      return link;
    } catch (NoSuchFileException e) {
      LOG.debug("A compaction has just dropped {}", file, e);
      return null;
    }
  }

  private void deleteDead() {
    try {
      for (Path link : Folders.list(links)) {
        if (Files.getAttribute(link, "unix:nlink").equals(1)) {
          shrink(link);
          Files.delete(link);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      if (!thread.isShutdown()) {
        LOG.warn("Cannot free the dead files in {}; trying again in a second", links, e);
      }
    }
  }

  private static void shrink(Path link) throws IOException, InterruptedException {
    try (FileChannel file = FileChannel.open(link, StandardOpenOption.WRITE)) {
      while (file.size() > 0) {
        long step = Math.min(file.size(), STEP_BYTES);
        // Without the sync, the file system would gather the steps and free them together.
        file.truncate(file.size() - step).force(true);
        Thread.sleep(STEP_MILLIS * step / STEP_BYTES);
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    try {
      thread.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
