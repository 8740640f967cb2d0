package dev.leasehold.server.replication.log;

import dev.leasehold.server.disk.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Log files that are ready for use. Their blocks have been written before, so a sync of new entries
 * changes none of the file system's own records. Files are reused and never renamed. A use leaves
 * the rest of a file as it was, so each file is filled with zeros again from time to time. Used by
 * the log's writing thread alone.
 */
final class SpareFiles {
  static final String SUFFIX = ".log";

  /** Zeros are synced in small steps, so that the log's own syncs never wait behind many. */
  private static final int STEP_BYTES = 512 << 10;

  /** A file is wiped once it is free and may hold entries of this age. */
  static final long LONGEST_UNWIPED_NANOS = Duration.ofHours(2).toNanos();

  /** Beside so many, a stale file is deleted. To make a new one later costs what a wipe does. */
  static final int ENOUGH_READY = 64;

  private final Path folder;
  private final int fileBytes;
  private final Executor background;
  private final ArrayDeque<Path> ready = new ArrayDeque<>();
  private final LongSupplier nanos;

  /** When each file was first used since its zeros. */
  private final Map<Path, Long> usedNanos = new HashMap<>();

  private final ArrayDeque<Path> stale = new ArrayDeque<>();
  private @Nullable Future<Path> filling;
  private int lastNumber;

  SpareFiles(Path folder, int fileBytes, Executor background, LongSupplier nanos) {
    this.folder = folder;
    this.fileBytes = fileBytes;
    this.background = background;
    this.nanos = nanos;
  }

  /** Hears of a file that was here at the start. Its entries may be of any age. */
  void found(Path file) {
    usedNanos.put(file, nanos.getAsLong() - LONGEST_UNWIPED_NANOS);
  }

  private void used(Path file) {
    usedNanos.putIfAbsent(file, nanos.getAsLong());
  }

  void add(Path file) {
    (isStale(file) ? stale : ready).add(file);
  }

  private boolean isStale(Path file) {
    Long sinceNanos = usedNanos.get(file);
    return sinceNanos != null && nanos.getAsLong() - sinceNanos >= LONGEST_UNWIPED_NANOS;
  }

  /** Finds the files that have become stale while they were free. */
  void findStale() {
    for (int left = ready.size(); left > 0; left--) {
      add(ready.remove());
    }
  }

  /** Whether a file can be had without waiting for its zeros. */
  boolean hasReady() {
    return !ready.isEmpty() || (filling != null && filling.isDone());
  }

  /** Deletes the next stale file or starts to wipe it, unless one is being filled. */
  void wipeNext() throws IOException {
    if (!stale.isEmpty() && ready.size() >= ENOUGH_READY) {
      usedNanos.remove(stale.element());
      Files.delete(stale.remove());
    } else if (!stale.isEmpty() && (filling == null || filling.isDone())) {
      awaitFilled();
      startFilling(stale.remove());
    }
  }

  /** Starts to fill a file if there is no spare. */
  void prepare() {
    if (ready.isEmpty() && filling == null) {
      startFilling(stale.isEmpty() ? unusedName() : stale.remove());
    }
  }

  private void startFilling(Path file) {
    usedNanos.remove(file);
    FutureTask<Path> task = new FutureTask<>(() -> fill(file));
    background.execute(task);
    filling = task;
  }

  Path take() throws IOException {
    prepare();
    if (ready.isEmpty()) {
      awaitFilled();
    }
    used(ready.element());
    return ready.remove();
  }

  void awaitFilled() throws IOException {
    Future<Path> task = filling;
    filling = null;
    try {
      if (task != null) {
        ready.add(task.get());
      }
    } catch (ExecutionException e) {
      throw new IOException("Cannot add a log file in " + folder + ": " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while adding a log file", e);
    }
  }

  private Path unusedName() {
    Path file;
    do {
      file = folder.resolve(String.format(Locale.ROOT, "%05d", ++lastNumber) + SUFFIX);
    } while (Files.exists(file));
    return file;
  }

  private Path fill(Path path) throws IOException {
    try (FileChannel file = DiskFiles.open(path)) {
      file.truncate(fileBytes);
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(STEP_BYTES, fileBytes));
      for (int at = 0; at < fileBytes; at += zeros.capacity()) {
        DiskFiles.write(file, zeros.clear(), at);
        file.force(false);
      }
    }
    return path;
  }
}
