package dev.leasehold.server.store;

import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Storage on the heap, for tests and the simulation. A snapshot is one file, and is not synced. */
public final class MemoryStorage implements Storage {
  private static final String FILE = "records";

  private final TreeMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);
  private final KeyGaps gaps = new KeyGaps();

  private final long indexBytes;
  private final long headBytes;

  public MemoryStorage() {
    this(ShardRole.TABLE_BYTES, ShardRole.TABLE_BYTES);
  }

  /**
   * With a few kilobytes for indexes, a few dozen keys make them merge often. With no room for
   * heads, a shard remembers only its last two.
   */
  public MemoryStorage(long indexBytes, long headBytes) {
    this.headBytes = headBytes;
    this.indexBytes = indexBytes;
  }

  @Override
  public long headBytes() {
    return headBytes;
  }

  @Override
  public long indexBytes() {
    return indexBytes;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return records.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    records.put(key, value);
    gaps.wrote(key, value);
  }

  @Override
  public void delete(byte[] key) {
    records.remove(key);
    gaps.wrote(key, new byte[0]);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    expire(from, to);
  }

  @Override
  public void expire(byte[] from, byte[] to) {
    records.subMap(from, to).clear();
  }

  @Override
  public CompletableFuture<List<Entry>> scan(byte[] from, byte[] to) {
    return page(records.subMap(from, to));
  }

  @Override
  public <T> CompletableFuture<T> read(Function<Cursor, T> reader) {
    return CompletableFuture.completedFuture(reader.apply(cursorOver(records)));
  }

  private static Cursor cursorOver(NavigableMap<byte[], byte[]> records) {
    return new Cursor() {
      private byte @Nullable [] at;

      @Override
      public void seek(byte[] key) {
        at = records.ceilingKey(key);
      }

      @Override
      public byte @Nullable [] key() {
        return at;
      }

      @Override
      public byte[] value() {
        return Objects.requireNonNull(records.get(at));
      }

      @Override
      public void next() {
        at = records.higherKey(at);
      }
    };
  }

  @Override
  public <T> CompletableFuture<T> readRows(Function<RowCursor, T> reader) {
    return read(cursor -> new RowCursor(cursor, records::get, gaps, () -> 0).run(reader));
  }

  @Override
  public <T> CompletableFuture<T> readSorted(Index index, Function<Sorted, T> reader) {
    return CompletableFuture.completedFuture(
        reader.apply(
            new Sorted() {
              @Override
              public byte @Nullable [] get(byte[] key) {
                Invariant.check(Kinds.indexOf(key) == index, "a reader keeps to its index");
                return records.get(key);
              }

              @Override
              public void forEach(byte[] from, byte[] to, Predicate<Entry> goOn) {
                Invariant.check(Kinds.indexOf(from) == index, "a reader keeps to its index");
                for (Map.Entry<byte[], byte[]> record : records.subMap(from, to).entrySet()) {
                  if (!goOn.test(new Entry(record.getKey(), record.getValue()))) {
                    return;
                  }
                }
              }
            }));
  }

  @Override
  public @Nullable List<byte[]> fewKeys(byte[] group, int most) {
    List<byte[]> found =
        records.subMap(group, Database.Range.startingWith(group).to()).keySet().stream()
            .limit(most + 1L)
            .toList();
    return found.size() > most ? null : found;
  }

  @Override
  public long bytesIn(byte[] from, byte[] to) {
    return entries(records.subMap(from, to))
        .mapToLong(e -> (long) e.key().length + e.value().length)
        .sum();
  }

  @Override
  public View view() {
    TreeMap<byte[], byte[]> copy = new TreeMap<>(records);
    Frozen frozen =
        new Frozen() {
          @Override
          public List<Entry> scan(byte[] from, byte[] to) {
            return page(copy.subMap(from, to)).join();
          }

          @Override
          public List<Entry> get(List<byte[]> keys) {
            return Entry.found(keys, copy::get);
          }

          @Override
          public <T> T pass(byte[] to, Function<Cursor, T> reader) {
            return reader.apply(cursorOver(copy.headMap(to, false)));
          }

          @Override
          public List<byte[]> borders() {
            List<byte[]> keys = List.copyOf(copy.keySet());
            return IntStream.iterate(0, at -> at < keys.size(), at -> at + 1 + keys.size() / 6)
                .mapToObj(keys::get)
                .toList();
          }
        };
    return new View() {
      @Override
      public <T> CompletableFuture<T> read(Function<Frozen, T> reader) {
        return CompletableFuture.completedFuture(reader.apply(frozen));
      }

      @Override
      public void close() {}
    };
  }

  private static CompletableFuture<List<Entry>> page(Map<byte[], byte[]> range) {
    Iterator<Entry> rest = entries(range).iterator();
    return CompletableFuture.completedFuture(Entry.page(() -> rest.hasNext() ? rest.next() : null));
  }

  private static Stream<Entry> entries(Map<byte[], byte[]> range) {
    return range.entrySet().stream().map(e -> new Entry(e.getKey(), e.getValue()));
  }

  @Override
  public boolean congested() {
    return false;
  }

  @Override
  public Role.Snapshot snapshot() {
    List<Entry> all = entries(records).toList();
    return directory ->
        Files.write(
            directory.resolve(FILE), Wire.toBytes(out -> Wire.putList(out, all, Entry::put)));
  }

  @Override
  public void restore(Path directory) throws IOException {
    Buffer in = new Buffer(Files.readAllBytes(directory.resolve(FILE)));
    records.clear();
    gaps.clear();
    Wire.getList(in, Entry::get).forEach(entry -> records.put(entry.key(), entry.value()));
  }

  @Override
  public void close() {}
}
