package dev.leasehold.server.store;
import dev.leasehold.*;
import dev.leasehold.store.*;
import dev.leasehold.server.disk.Folders;
import java.nio.file.*;
import java.util.*;
/** FOLDER TABLES KEEP_MILLIS DROPS SECONDS: 50,000 records a second, and a read every 20 ms. */
public class ManyPeriods {
  public static void main(String[] a) throws Exception {
    Path folder = Files.createTempDirectory(Path.of(a[0]), "periods");
    int tables = Integer.parseInt(a[1]), seconds = Integer.parseInt(a[4]), keys = 100_000;
    Storage storage = new RocksStorage(folder, 16 << 20, 1 << 20);
    ShardState state = new ShardState(storage, new TestShards(1).env(), Audit.NONE, 4096);
    ShardHistory history = state.keepers.get(ShardHistory.class);
    for (int t = 0; t < tables; t++) history.keep(new HistorySetting("t" + t, 1, 1, Long.parseLong(a[2]), 0));
    Random random = new Random(1);
    long version = 0, start = System.nanoTime();
    List<Double> times = new ArrayList<>();
    for (int tick = 1; tick <= seconds * 50; tick++) {
      java.util.concurrent.locks.LockSupport.parkNanos(start + tick * 20_000_000L - System.nanoTime());
      long now = state.summary.timeMillis = TestShards.START_MILLIS + tick * 20;
      history.apply(new HistorySteps.Age(20, now, Boolean.parseBoolean(a[3])));
      for (int i = 0; i < 1000; i++) {
        byte[] undo = new byte[23];
        random.nextBytes(undo);
        var record = new HistoryRecord(new History.Id(++version, 0), now, History.Kind.PROCEDURE, null, "deposit", 1, History.ArgumentStatus.KEPT, new byte[8], List.of(), undo);
        Key key = new Key("t" + random.nextInt(tables), "player-" + random.nextInt(keys));
        history.write(new Commit(1, 1, 0, List.of(new Commit.Write(key, 1, new Row(version, now, new byte[0], null), List.of()).with(new Attachment.Records(List.of(record))))));
      }
      if (tick % 750 == 0) storage.snapshot();
      if (tick % 5 == 0) {
      var query = new HistoryQuery(new Key("t0", "player-" + random.nextInt(keys)), null, 100);
      var table = state.summary.history.of("t0").extent();
      long began = System.nanoTime();
      storage.readFew(HistoryLayout.ofKey(table.setting(), query.key()), c -> new HistorySearch(c).page(table, query)).join();
      times.add((System.nanoTime() - began) / 1e6);
      }
      if (tick % 500 == 0) {
        Collections.sort(times);
        var field = RocksStorage.class.getDeclaredField("database"); field.setAccessible(true);
        try (var pin = ((Database) field.get(storage)).pin()) {
        System.out.printf("%d s (%.0f late): %d families, median %.1f ms, slowest %.0f%n", tick / 50, (System.nanoTime() - start) / 1e9 - tick / 50, pin.map.all().size(), times.get(times.size() / 2), times.get(times.size() - 1)); }
        times.clear();
      }
    }
    storage.close(); Folders.delete(folder); System.exit(0);
  }
}
