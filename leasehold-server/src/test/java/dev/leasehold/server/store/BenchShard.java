package dev.leasehold.server.store;

import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** One replica's state on RocksDB, for a benchmark with no Raft and no sockets. */
final class BenchShard implements AutoCloseable {
  static final int KEYS = 1_000_000;

  final ShardState state;
  final int[] versions = new int[KEYS];
  private final Path folder;

  BenchShard(String scratch) throws IOException {
    folder = Files.createTempDirectory(Path.of(scratch), "bench");
    state =
        new ShardState(
            new RocksStorage(folder), new TestShards(1).env(), Audit.NONE, ShardRole.TABLE_BYTES);
    state.heads.startEmpty();
    for (int number = 0; number < KEYS; number++) {
      state.apply(1, new ClaimKey(key(number), 1));
    }
  }

  static Key key(int number) {
    return new Key("inventory", "player-" + number);
  }

  static int numberOf(Key key) {
    return Integer.parseInt(key.name().substring("player-".length()));
  }

  void commit(int number, Attachment attachment) {
    Row row = new Row(++versions[number], 0, new byte[60], new byte[24]);
    Commit.Write write = new Commit.Write(key(number), 1, row, List.of()).with(attachment);
    if (!state.apply(2, new CommitWrites(new Commit(1, 1, 0, List.of(write)))).accepted()) {
      throw new IllegalStateException("The shard rejected " + attachment);
    }
  }

  /** Returns when everything is in RocksDB's files. */
  void flush() {
    try (Storage.View view = state.storage.view()) {
      view.get(List.of()).join();
    }
  }

  /** Runs work that returns how many things it did, and prints what each cost. */
  static void measure(String name, LongSupplier work) {
    long startNanos = System.nanoTime();
    long ownNanos = ownNanos();
    long processNanos = processNanos();
    double count = (double) work.getAsLong();
    System.out.printf(
        "%s: %.0f in %.1f s; each %.1f us of the shard's thread, %.1f us of the process%n",
        name,
        count,
        (System.nanoTime() - startNanos) / 1e9,
        (ownNanos() - ownNanos) / 1e3 / count,
        (processNanos() - processNanos) / 1e3 / count);
  }

  static void printMillis(String name, LongStream nanos) {
    long[] all = nanos.sorted().toArray();
    System.out.printf(
        "  %s, ms: median %.1f, p99 %.1f, most %.1f%n",
        name,
        all[all.length / 2] / 1e6,
        all[(int) (all.length * 0.99)] / 1e6,
        all[all.length - 1] / 1e6);
  }

  private static long ownNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  @Override
  public void close() throws IOException {
    state.storage.close();
    Folders.delete(folder);
  }
}
