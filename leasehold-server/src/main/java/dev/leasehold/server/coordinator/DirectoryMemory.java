package dev.leasehold.server.coordinator;

import dev.leasehold.store.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the directory's partitions in one process share, and how it is divided.
 *
 * <p>A leader keeps its partition within {@link #keyBytes}. A replica must still hold whatever its
 * log says, which can be more: its leader may have a larger heap, or be of a release that had no
 * limit. So what does not fit on the heap goes to mapped scratch files, until the keys are shed.
 */
public final class DirectoryMemory {
  /** About what a request's objects take while it waits, without its key's text. */
  private static final int REQUEST_BYTES = 400;

  private final long heapBytes;
  private final @Nullable Path scratchFolder;
  private final AtomicLong allocatedBytes = new AtomicLong();

  /** With no folder, everything stays on the heap. */
  public DirectoryMemory(long heapBytes, @Nullable Path scratchFolder) {
    this.heapBytes = heapBytes;
    this.scratchFolder = scratchFolder;
  }

  /** Returns the most that the owned keys of all partitions may take. */
  long keyBytes() {
    return heapBytes / 2;
  }

  /**
   * Returns the most for requests that wait for the log. Those that wait for an owner get twice.
   */
  long requestBytes() {
    return heapBytes / 16;
  }

  static int bytesOfRequest(Key key) {
    return REQUEST_BYTES + 2 * (key.table().length() + key.name().length());
  }

  /** Returns zeroed memory. Any partition's thread may ask. */
  ByteBuffer allocate(int bytes) {
    if (scratchFolder != null && allocatedBytes.get() + bytes > heapBytes * 3 / 5) {
      return map(scratchFolder, bytes);
    }
    allocatedBytes.addAndGet(bytes);
    return ByteBuffer.allocate(bytes);
  }

  /** Stops counting a buffer. A snapshot may go on reading it, until the collector frees it. */
  void free(ByteBuffer buffer) {
    if (!buffer.isDirect()) {
      allocatedBytes.addAndGet(-buffer.capacity());
    }
  }

  long allocatedBytes() {
    return allocatedBytes.get();
  }

  private static ByteBuffer map(Path folder, int bytes) {
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(folder, "directory", ".scratch"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException("The directory outgrew its heap, and cannot use " + folder, e);
    }
  }
}
