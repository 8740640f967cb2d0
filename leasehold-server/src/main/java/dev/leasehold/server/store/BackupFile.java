package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.disk.Lz4Block;
import dev.leasehold.server.store.Storage.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** A backup's file: its origin, pages of records in any order, an empty page and the floors. */
final class BackupFile implements Closeable {
  private static final String FORMAT = "Leasehold store backup";

  /**
   * From version 3 on, each page is its length and a block of LZ4. The first two are laid out
   * alike; a value of either may have an expiry header.
   */
  private static final int VERSION = 3;

  private static final int FIRST_PACKED = 3;

  /** Written back all at once, gigabytes would hold up the logs on the same disk. */
  private static final long MOST_UNSYNCED_BYTES = 16 << 20;

  private final Blocks file;
  private long unsyncedBytes;
  private CompletableFuture<?> lastSync = CompletableFuture.completedFuture(null);

  /** Which backup this is, of which cluster. */
  record Origin(long id, String clusterId, long takenMillis) {}

  record Contents(Origin origin, long rows, Summary floors) {}

  /** Takes a file's pages in order. The last is empty. */
  interface Pages {
    void accept(List<Entry> page) throws IOException;
  }

  /** Begins to write an empty file. */
  BackupFile(Path empty) throws IOException {
    this.file = Blocks.append(empty, FORMAT, VERSION);
  }

  void begin(Origin origin) throws IOException {
    put(
        out -> {
          Wire.putString(out.writeLong(origin.id), origin.clusterId);
          out.writeLong(origin.takenMillis);
        });
  }

  /** Returns a page as the file holds it. Any thread may call it. */
  static byte[] pack(List<Entry> page) {
    Buffer plain =
        new Buffer(page.stream().mapToInt(e -> 8 + e.key().length + e.value().length).sum() + 8);
    Wire.putList(plain, page, Entry::put);
    return Lz4Block.pack(plain);
  }

  /** Adds a page of some records, which has been {@link #pack packed}. */
  void add(byte[] page) throws IOException {
    file.write(ByteBuffer.wrap(page));
    unsyncedBytes += page.length;
    if (unsyncedBytes >= MOST_UNSYNCED_BYTES) {
      awaitSync();
      unsyncedBytes = 0;
      lastSync = CompletableFuture.runAsync(this::sync);
    }
  }

  private void sync() {
    try {
      file.sync();
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  /** A failure is reported only once, so a later sync that succeeds would prove nothing. */
  private void awaitSync() throws IOException {
    try {
      lastSync.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    }
  }

  void end(Summary floors) throws IOException {
    add(pack(List.of()));
    put(out -> out.writeBytes(floors.toBytes()));
    awaitSync();
    file.sync();
  }

  private void put(Consumer<Buffer> block) throws IOException {
    file.write(new Buffer(Wire.toBytes(block)));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  static Contents read(Path source, Pages pages) throws IOException {
    try (Blocks file = Blocks.read(source, FORMAT, VERSION)) {
      Buffer head = file.require();
      Origin origin = new Origin(head.readLong(), Wire.getString(head), head.readLong());
      long rows = 0;
      List<Entry> page;
      do {
        Buffer block = file.require();
        page =
            Wire.getList(
                file.version() < FIRST_PACKED ? block : Lz4Block.unpack(block.toArray()),
                Entry::get);
        pages.accept(page);
        rows += rowsIn(page);
      } while (!page.isEmpty());
      return new Contents(origin, rows, Summary.of(file.require().toArray()));
    } catch (MalformedException e) {
      throw new IOException("The backup cannot be read: " + e.getMessage(), e);
    }
  }

  static long rowsIn(List<Entry> page) {
    return page.stream().filter(entry -> Records.isRow(entry.key())).count();
  }
}
