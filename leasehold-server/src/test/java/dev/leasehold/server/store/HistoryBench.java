package dev.leasehold.server.store;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Measures the size of history in RocksDB, and how long one key's last 100 writes take to read,
 * with no Raft and no sockets. Arguments: a scratch folder, and the number of records. Each key has
 * 100, spread over all periods.
 */
final class HistoryBench {
  private static final int WRITES = 100;
  private static final int WRITES_A_SECOND = 10_000;
  private static final HistorySetting SETTING =
      new HistorySetting("inventory", 1, 1, Duration.ofDays(30).toMillis(), 0);

  private final RandomGenerator random = new SplittableRandom(1);
  private final Summary summary;
  private final Storage storage;
  private final ShardHistory history;
  private final int[] versions;
  private long sequence;

  private HistoryBench(Storage storage, int keys) {
    this.storage = storage;
    ShardState state = new ShardState(storage, new TestShards(1).env(), Audit.NONE, 4096);
    this.summary = state.summary;
    this.history = state.keepers.get(ShardHistory.class);
    this.versions = new int[keys];
  }

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "history-bench");
    try (Storage storage = new RocksStorage(folder)) {
      HistoryBench bench = new HistoryBench(storage, Integer.parseInt(args[1]) / WRITES);
      bench.fill();
      bench.read(2000, 0);
      awaitMerges(folder.resolve("database"));
      bench.read(2000, 0);
      bench.read(100, 1);
      bench.read(10, 20);
    } finally {
      Folders.delete(folder);
    }
  }

  /** Makes the files look as old as real periods' are, so that the closed ones are merged. */
  private static void awaitMerges(Path database) throws IOException, InterruptedException {
    List<Path> before = List.of();
    for (List<Path> files = Folders.list(database);
        !files.equals(before);
        files = Folders.list(database)) {
      long earlierMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
      files.forEach(file -> file.toFile().setLastModified(earlierMillis));
      before = files;
      Thread.sleep(7000);
    }
    System.out.println("The closed periods have been merged.");
  }

  private void fill() {
    history.keep(SETTING);
    for (int round = 0; round < WRITES; round++) {
      summary.timeMillis = TestShards.START_MILLIS + round * SETTING.keepMillis() / WRITES;
      history.apply(new Age(0, summary.timeMillis, false));
      for (long i = 0; i < versions.length; i++) {
        write((int) (i * 7919 % versions.length));
      }
    }
    flush();
    for (Figure figure : history.figures()) {
      System.out.printf(
          "%s %d, %.1f a record%n",
          figure.name(), figure.value(), (double) figure.value() / sequence);
    }
  }

  private void flush() {
    try (Storage.View view = storage.view()) {
      view.get(List.of()).join();
    }
  }

  /** Files a command with a number as its argument, which changed eight bytes of the value. */
  private void write(int number) {
    long version = ++versions[number];
    long now = summary.timeMillis + random.nextInt(10_000_000);
    byte[] changed = new byte[8];
    random.nextBytes(changed);
    HistoryRecord record =
        new HistoryRecord(
            new History.Id(version, 0),
            now,
            History.Kind.PROCEDURE,
            new RequestId("", (1L << 40) + number % 1000, ++sequence / 1000, now - 1),
            "deposit",
            1,
            History.ArgumentStatus.KEPT,
            ByteBuffer.allocate(8).putLong(random.nextInt(1000)).array(),
            List.of(),
            Arrays.copyOf(changed, 23));
    Row row = new Row(version, now, new byte[0], null);
    Commit.Write write =
        new Commit.Write(key(number), 1, row, List.of())
            .with(new Attachment.Records(List.of(record)));
    history.write(new Commit(1, 1, 0, List.of(write)));
  }

  /** Before each read it files what a busy shard does in so many seconds. */
  private void read(int count, int gapSeconds) {
    double[] millis = new double[count];
    for (int i = 0; i < count; i++) {
      for (int left = gapSeconds * WRITES_A_SECOND; left > 0; left--) {
        write(random.nextInt(versions.length));
      }
      HistoryQuery query = new HistoryQuery(key(random.nextInt(versions.length)), null, WRITES);
      TableHistory.Extent table = summary.history.of(SETTING.table()).extent();
      long startNanos = System.nanoTime();
      int found =
          storage
              .readFew(
                  HistorySearch.wantedForPage(table, query.key()),
                  cursor -> new HistorySearch(cursor).page(table, query))
              .join()
              .records()
              .size();
      millis[i] = (System.nanoTime() - startNanos) / 1e6;
      if (found != WRITES) {
        throw new IllegalStateException(query.key() + " has " + found + " records");
      }
    }
    Arrays.sort(millis);
    System.out.printf(
        "%d reads after %d s of writes: median %.1f ms, slowest %.1f ms%n",
        count, gapSeconds, millis[count / 2], millis[count - 1]);
  }

  private static Key key(int number) {
    return new Key(SETTING.table(), "player-" + number);
  }
}
