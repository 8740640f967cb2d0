package dev.leasehold.server.replication.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.server.disk.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One use of a log file: a header, then consecutive entries. One thread writes; any may read. */
final class Segment {
  private static final Logger LOG = LoggerFactory.getLogger(Segment.class);
  private static final int KIND = 0x4C484C47; // "LHLG"

  final Path path;
  final FileChannel file;

  /** Orders the segments. A later one overrides earlier ones from its first index on. */
  final long sequence;

  /** The log's first index when this segment began. */
  final long logStart;

  final long firstIndex;
  private final long salt;

  /** Where each record starts, and then where the last one ends. */
  private long[] offsets = {Sector.BYTES};

  private int count;

  /** The index after its last entry while its entries have not been looked for, or else 0. */
  private long unreadUntil;

  private Segment(
      Path path, FileChannel file, long sequence, long logStart, long firstIndex, long salt) {
    this.path = path;
    this.file = file;
    this.sequence = sequence;
    this.logStart = logStart;
    this.firstIndex = firstIndex;
    this.salt = salt;
  }

  /** Starts a new use of a file, which voids whatever it held. */
  static Segment begin(Path path, long sequence, long logStart, long firstIndex, long salt)
      throws IOException {
    FileChannel file = DiskFiles.open(path);
    Sector.write(
        file,
        KIND,
        out -> out.writeLong(sequence).writeLong(logStart).writeLong(firstIndex).writeLong(salt));
    return new Segment(path, file, sequence, logStart, firstIndex, salt);
  }

  /** Reads a file's header, or returns null if the file was never used. */
  static @Nullable Segment open(Path path) throws IOException {
    FileChannel file = DiskFiles.open(path);
    Buffer in = null;
    try {
      in = Sector.read(path, file, KIND);
      return in == null
          ? null
          : new Segment(path, file, in.readLong(), in.readLong(), in.readLong(), in.readLong());
    } finally {
      if (in == null) {
        file.close();
      }
    }
  }

  /**
   * Finds the entries before {@code endIndex}, which is {@code Long.MAX_VALUE} for the log's last
   * segment. That one ends at the first record that is not whole.
   *
   * @throws DamagedDiskException if an entry that had been synced is broken
   */
  void recover(long endIndex, Consumer<LogEntry> found) throws IOException {
    findEntries(endIndex, found);
    if (endIndex != Long.MAX_VALUE && nextIndex() != endIndex) {
      throw damaged(nextIndex());
    }
  }

  /** Leaves {@link #recover} to the first read, or to {@link #finishRecovery}. */
  synchronized void recoverLater(long endIndex) {
    unreadUntil = endIndex;
  }

  synchronized void finishRecovery() throws IOException {
    if (unreadUntil != 0) {
      recover(unreadUntil, entry -> {});
      unreadUntil = 0;
    }
  }

  private void findEntries(long endIndex, Consumer<LogEntry> found) throws IOException {
    ByteBuffer bytes = DiskFiles.read(file, 0, file.size());
    while (nextIndex() < endIndex) {
      int at = (int) bytesUsed();
      Records.Header header = Records.headerAt(salt, bytes, at);
      LogEntry entry = header == null ? null : Records.entryAt(header, bytes, at);
      if (header == null || entry == null || header.index() != nextIndex()) {
        requireTornTail(bytes, at);
        if (header != null && header.index() == nextIndex()) {
          LOG.warn(
              "Entry {} in {} is not whole. It is taken for a write that a crash cut short, and dropped",
              nextIndex(),
              path);
        }
        // A process that crashed may have left these entries in the page cache alone.
        file.force(false);
        return;
      }
      added(header.recordBytes());
      found.accept(entry);
    }
  }

  private void requireTornTail(ByteBuffer bytes, int from) throws DamagedDiskException {
    for (int at = from; at < bytes.limit(); at += Records.ALIGNMENT) {
      Records.Header later = Records.headerAt(salt, bytes, at);
      // The body's checksum too, since a long run of old bytes can match one checksum by chance.
      if (later != null
          && later.batchStart() > nextIndex()
          && Records.entryAt(later, bytes, at) != null) {
        throw damaged(nextIndex());
      }
    }
  }

  /** Writes entries through a scratch buffer, and syncs them. */
  void append(List<LogEntry> entries, ByteBuffer scratch) throws IOException {
    long batchStart = nextIndex();
    long position = bytesUsed();
    scratch.clear();
    for (LogEntry entry : entries) {
      ByteBuffer body = Records.body(entry);
      int padding = Records.padding(body.remaining());
      added(Records.HEADER_BYTES + (long) body.remaining() + padding);
      position = put(Records.header(salt, entry, body, batchStart), scratch, position);
      position = put(body, scratch, position);
      position = put(ByteBuffer.allocate(padding), scratch, position);
    }
    DiskFiles.write(file, scratch.flip(), position);
    file.force(false);
  }

  private long put(ByteBuffer bytes, ByteBuffer scratch, long scratchPosition) throws IOException {
    long position = scratchPosition;
    while (bytes.remaining() > scratch.remaining()) {
      int fits = scratch.remaining();
      scratch.put(bytes.slice(bytes.position(), fits));
      bytes.position(bytes.position() + fits);
      DiskFiles.write(file, scratch.flip(), position);
      position += scratch.capacity();
      scratch.clear();
    }
    scratch.put(bytes);
    return position;
  }

  LogEntry read(long index) throws IOException {
    long start;
    long end;
    synchronized (this) {
      finishRecovery();
      start = offsets[(int) (index - firstIndex)];
      end = offsets[(int) (index - firstIndex) + 1];
    }
    ByteBuffer bytes = DiskFiles.read(file, start, end - start);
    Records.Header header = Records.headerAt(salt, bytes, 0);
    LogEntry entry = header == null ? null : Records.entryAt(header, bytes, 0);
    if (entry == null || entry.getId().getIndex() != index) {
      throw damaged(index);
    }
    return entry;
  }

  DamagedDiskException damaged(long index) {
    return new DamagedDiskException("Entry " + index + " in " + path + " is damaged or missing");
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  synchronized long bytesUsed() {
    return offsets[count];
  }

  private synchronized void added(long recordBytes) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    offsets[count + 1] = offsets[count] + recordBytes;
    count++;
  }
}
