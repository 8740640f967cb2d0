package dev.leasehold.lab.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A file of equal rows of longs, mapped into memory. Writing a row takes no lock and no system
 * call, and what was written outlives a killed process.
 *
 * <p>A row's first column is its mark. It is written last, so a row whose mark is zero was never
 * finished and counts for nothing.
 */
final class Tape {
  /** The format's name and version. */
  private static final long MAGIC = 0x4C48_5441_5045_0001L;

  private static final int PAGE_BYTES = 4096;
  private static final int HEADER_BYTES = 24;
  static final int SEGMENT_BITS = 15;
  static final int SEGMENT_ROWS = 1 << SEGMENT_BITS;
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Path file;
  private final int rowBytes;
  private final long createdNanos;
  private final long wallOffsetNanos;
  private final AtomicInteger rows = new AtomicInteger();
  private volatile ByteBuffer[] segments = {};

  private Tape(Path file, int columns, long createdNanos, long wallOffsetNanos) {
    this.file = file;
    this.rowBytes = columns * Long.BYTES;
    this.createdNanos = createdNanos;
    this.wallOffsetNanos = wallOffsetNanos;
  }

  /** Starts a new file, whose name begins with {@code process} and ends with {@code suffix}. */
  static Tape create(Path folder, String process, String suffix, int columns) {
    Instant now = Instant.now();
    long createdNanos = System.nanoTime();
    long wallOffsetNanos = ChronoUnit.NANOS.between(Instant.EPOCH, now) - createdNanos;
    return create(folder, process, suffix, columns, createdNanos, wallOffsetNanos);
  }

  /** Starts a file for rows whose times are those of another clock. */
  static Tape create(
      Path folder,
      String process,
      String suffix,
      int columns,
      long createdNanos,
      long wallOffsetNanos) {
    try {
      Path file = Files.createTempFile(Files.createDirectories(folder), process + ".", suffix);
      Files.write(
          file,
          ByteBuffer.allocate(HEADER_BYTES)
              .putLong(MAGIC)
              .putLong(createdNanos)
              .putLong(wallOffsetNanos)
              .array());
      Tape tape = new Tape(file, columns, createdNanos, wallOffsetNanos);
      tape.mapUpTo(0, MapMode.READ_WRITE);
      return tape;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot record in " + folder, e);
    }
  }

  /** Lists the files that end with {@code suffix}, but for those that a kill left empty. */
  static List<Path> files(Path folder, String suffix) {
    try (var files = Files.walk(folder)) {
      return files
          .filter(file -> file.toString().endsWith(suffix) && file.toFile().length() > 0)
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list the records in " + folder, e);
    }
  }

  /** Opens every file in the folder that ends with {@code suffix}, to read. */
  static List<Tape> openAll(Path folder, String suffix, int columns) {
    List<Tape> tapes = new ArrayList<>();
    for (Path file : files(folder, suffix)) {
      try {
        tapes.add(open(file, columns));
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot read " + file, e);
      }
    }
    return tapes;
  }

  private static Tape open(Path file, int columns) throws IOException {
    ByteBuffer header;
    try (var in = Files.newInputStream(file)) {
      header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES));
    }
    long segmentBytes = (long) SEGMENT_ROWS * columns * Long.BYTES;
    long bodyBytes = Files.size(file) - HEADER_BYTES;
    if (bodyBytes < 0 || header.getLong() != MAGIC || bodyBytes % segmentBytes != 0) {
      throw new IllegalArgumentException(file + " is not a whole record file of version 1");
    }
    Tape tape = new Tape(file, columns, header.getLong(), header.getLong());
    int segments = (int) (bodyBytes / segmentBytes);
    tape.mapUpTo(segments - 1, MapMode.READ_ONLY);
    tape.rows.set(segments * SEGMENT_ROWS);
    return tape;
  }

  /**
   * Has the operating system find memory for that many more rows now, not when they are written.
   */
  void prepare(long moreRows) {
    int first = rows.get();
    int last = (int) Math.min(Integer.MAX_VALUE - SEGMENT_ROWS, first + moreRows);
    mapUpTo(last >>> SEGMENT_BITS, MapMode.READ_WRITE);
    for (int row = first; row <= last; row += PAGE_BYTES / rowBytes) {
      long unused = (long) LONGS.getAndAdd(segments[row >>> SEGMENT_BITS], offset(row, 0), 0L);
    }
  }

  /** Reserves the next row. */
  int append() {
    int row = rows.getAndIncrement();
    if (row >>> SEGMENT_BITS >= segments.length) {
      mapUpTo(row >>> SEGMENT_BITS, MapMode.READ_WRITE);
    }
    return row;
  }

  /** Appends a row of a tape that has the same columns. */
  void appendCopy(Tape from, int row) {
    int copy = append();
    segments[copy >>> SEGMENT_BITS].put(
        offset(copy, 0), from.segments[row >>> SEGMENT_BITS], from.offset(row, 0), rowBytes);
  }

  void set(int row, int column, long value) {
    LONGS.set(segments[row >>> SEGMENT_BITS], offset(row, column), value);
  }

  /** Sets the row's mark, after all that this thread has set before. */
  void mark(int row, long mark) {
    LONGS.setRelease(segments[row >>> SEGMENT_BITS], offset(row, 0), mark);
  }

  long get(int row, int column) {
    return (long) LONGS.get(segments[row >>> SEGMENT_BITS], offset(row, column));
  }

  /** The number of rows, unfinished ones included. */
  int rows() {
    return rows.get();
  }

  long createdNanos() {
    return createdNanos;
  }

  Path folder() {
    return file.resolveSibling("");
  }

  /** What to add to the writer's {@link System#nanoTime()} to get its wall clock. */
  long wallOffsetNanos() {
    return wallOffsetNanos;
  }

  /** The name of the process that wrote the file. */
  String process() {
    String name = file.getFileName().toString();
    return name.substring(0, name.indexOf('.'));
  }

  private int offset(int row, int column) {
    return (row & (SEGMENT_ROWS - 1)) * rowBytes + column * Long.BYTES;
  }

  private synchronized void mapUpTo(int segment, MapMode mode) {
    if (segment < segments.length) {
      return;
    }
    var access =
        mode == MapMode.READ_ONLY
            ? Set.of(StandardOpenOption.READ)
            : Set.of(StandardOpenOption.READ, StandardOpenOption.WRITE);
    try (var channel = FileChannel.open(file, access)) {
      long bytes = (long) SEGMENT_ROWS * rowBytes;
      ByteBuffer[] more = Arrays.copyOf(segments, segment + 1);
      for (int i = segments.length; i <= segment; i++) {
        more[i] = channel.map(mode, HEADER_BYTES + i * bytes, bytes);
      }
      segments = more;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot map " + file, e);
    }
  }
}
