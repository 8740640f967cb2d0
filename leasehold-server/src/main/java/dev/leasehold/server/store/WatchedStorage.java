package dev.leasehold.server.store;

import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.Item;
import dev.leasehold.server.store.Storage.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes everything on to a storage, and shows each change to the move that is copying from it. */
final class WatchedStorage implements Storage {
  private final Storage storage;
  @Nullable Consumer<Item> watcher;

  WatchedStorage(Storage storage) {
    this.storage = storage;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    storage.put(key, value);
    if (watcher != null && !Arrays.equals(key, Records.SUMMARY)) {
      watcher.accept(new Item(key, value));
    }
  }

  @Override
  public void delete(byte[] key) {
    storage.delete(key);
    if (watcher != null) {
      watcher.accept(Item.gone(key));
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return storage.get(key);
  }

  @Override
  public boolean areInMemory(List<byte[]> keys) {
    return storage.areInMemory(keys);
  }

  @Override
  public void prefetch(List<byte[]> keys, Executor role, Runnable task) {
    storage.prefetch(keys, role, task);
  }

  @Override
  public int touch(List<byte[]> keys) {
    return storage.touch(keys);
  }

  @Override
  public void keep(Entry record) {
    storage.keep(record);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    storage.deleteRange(from, to);
  }

  @Override
  public void deleteRanges(List<Database.Range> ranges) {
    storage.deleteRanges(ranges);
  }

  @Override
  public void expire(byte[] from, byte[] to) {
    storage.expire(from, to);
  }

  @Override
  public CompletableFuture<List<Entry>> scan(byte[] from, byte[] to) {
    return storage.scan(from, to);
  }

  @Override
  public <T> CompletableFuture<T> read(Function<Cursor, T> reader) {
    return storage.read(reader);
  }

  @Override
  public <T> CompletableFuture<T> readRows(Function<RowCursor, T> reader) {
    return storage.readRows(reader);
  }

  @Override
  public <T> CompletableFuture<T> readFew(List<byte[]> wanted, Function<Cursor, T> reader) {
    return storage.readFew(wanted, reader);
  }

  @Override
  public <T> CompletableFuture<T> readSorted(Index index, Function<Sorted, T> reader) {
    return storage.readSorted(index, reader);
  }

  @Override
  public long bytesPerSecond() {
    return storage.bytesPerSecond();
  }

  @Override
  public @Nullable List<byte[]> fewKeys(byte[] group, int most) {
    return storage.fewKeys(group, most);
  }

  @Override
  public CompletableFuture<BitSet> whichMayExist(List<byte[]> keys) {
    return storage.whichMayExist(keys);
  }

  @Override
  public long bytesIn(byte[] from, byte[] to) {
    return storage.bytesIn(from, to);
  }

  @Override
  public View view() {
    return storage.view();
  }

  @Override
  public View briefView() {
    return storage.briefView();
  }

  @Override
  public boolean congested() {
    return storage.congested();
  }

  @Override
  public Role.Snapshot snapshot() {
    return storage.snapshot();
  }

  @Override
  public void restore(Path directory) throws IOException {
    storage.restore(directory);
  }

  @Override
  public void close() {
    storage.close();
  }
}
