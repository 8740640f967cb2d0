import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import org.rocksdb.*;

/** Compares ways to keep periods in RocksDB: PeriodOptions FOLDER families|lookups|writes */
public class PeriodOptions {
  static final SplittableRandom RANDOM = new SplittableRandom(1);
  static final WriteOptions UNLOGGED;
  static { RocksDB.loadLibrary(); UNLOGGED = new WriteOptions().setDisableWAL(true); }

  static byte[] key() {
    byte[] name = ("player-" + RANDOM.nextInt(1_000_000)).getBytes();
    return ByteBuffer.allocate(33 + name.length).put((byte) 10).putLong(7).put("\tinventory".getBytes()).put((byte) name.length).put(name)
        .put((byte) -1).putLong(RANDOM.nextLong()).putInt(RANDOM.nextInt()).array();
  }
  static byte[] value() {
    return ByteBuffer.allocate(58).putInt(RANDOM.nextInt(1 << 20)).put((byte) RANDOM.nextInt(50)).putLong(RANDOM.nextLong()).put(20, (byte) 9).putLong(32, RANDOM.nextLong()).array();
  }
  static List<byte[]> sorted(int n) {
    List<byte[]> keys = new ArrayList<>();
    while (keys.size() < n) keys.add(key());
    keys.sort(Arrays::compareUnsigned);
    return keys;
  }
  static long cpu() { return ProcessHandle.current().info().totalCpuDuration().get().toNanos(); }
  static long own() { return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }
  static BlockBasedTableConfig table(String cache) {
    BlockBasedTableConfig t = new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10));
    if (cache.equals("none")) return t.setNoBlockCache(true);
    return t.setIndexType(IndexType.kTwoLevelIndexSearch).setPartitionFilters(true).setMetadataBlockSize(cache.endsWith("16") ? 16384 : 4096)
        .setBlockCache(cache.startsWith("lru") ? new LRUCache(cache.contains("small") ? 4 << 20 : 1 << 30, 4) : new HyperClockCache(cache.contains("small") ? 4 << 20 : 1 << 30, 0, -1, false));
  }
  static void fill(RocksDB db, ColumnFamilyHandle f, List<byte[]> keys, byte[][] values) throws Exception {
    try (WriteBatch batch = new WriteBatch()) {
      for (int i = 0; i < keys.size(); i++) {
        batch.put(f, keys.get(i), values[i % values.length]);
        if (i % 2000 == 1999) { db.write(UNLOGGED, batch); batch.clear(); }
      }
    }
    db.flush(new FlushOptions().setWaitForFlush(true), f);
  }

  public static void main(String[] args) throws Exception {
    Path dir = Files.createDirectories(Path.of(args[0]));
    byte[][] values = new byte[500_000][];
    Arrays.setAll(values, i -> value());
    if (args[1].equals("families")) {
      try (RocksDB db = RocksDB.open(new Options().setCreateIfMissing(true), dir + "/f")) {
        ColumnFamilyOptions o = new ColumnFamilyOptions();
        int have = 0;
        for (int n : new int[] {20, 100, 300, 700}) {
          List<byte[]> names = new ArrayList<>();
          while (have < n) names.add(("p" + have++).getBytes());
          db.createColumnFamilies(o, names);
          long t = System.nanoTime(), c = own();
          for (int i = 0; i < 5; i++) db.dropColumnFamily(db.createColumnFamily(new ColumnFamilyDescriptor(("x" + n + i).getBytes(), o)));
          System.out.printf("%d families: create or drop %.0f ms, %.0f of CPU%n", n, (System.nanoTime() - t) / 1e7, (own() - c) / 1e7);
        }
      }
    } else if (args[1].equals("writes")) {
      List<byte[]> keys = sorted(1_000_000);
      for (int round = 0; round < 2; round++)
        for (String how : new String[] {"lz4 4096", "lz4 16384", "zstd1 4096", "zstd1 16384", "zstd3 16384", "zstd-1 16384"}) {
          String[] p = how.split(" ");
          Options o = new Options().setCreateIfMissing(true).setWriteBufferSize(1 << 30).setTableFormatConfig(table("clock").setBlockSize(Integer.parseInt(p[1])))
              .setCompressionType(p[0].equals("lz4") ? CompressionType.LZ4_COMPRESSION : CompressionType.ZSTD_COMPRESSION);
          if (!p[0].equals("lz4")) o.setCompressionOptions(new CompressionOptions().setLevel(Integer.parseInt(p[0].substring(4))));
          try (RocksDB db = RocksDB.open(o, dir + "/w" + round + p[0] + p[1])) {
            long c = cpu();
            fill(db, db.getDefaultColumnFamily(), keys, values);
            long c2 = cpu();
            try (SstFileWriter w = new SstFileWriter(new EnvOptions(), o)) {
              w.open(dir + "/x.sst");
              for (int i = 0; i < keys.size(); i++) w.put(keys.get(i), values[i % values.length]);
              w.finish();
            }
            if (round == 1) System.out.printf("%-13s memtable %.2f us, %.1f B; file %.2f us, %.1f B%n", how, (c2 - c) / 1e9, db.getLongProperty("rocksdb.live-sst-files-size") / 1e6,
                (cpu() - c2) / 1e9, Files.size(dir.resolve("x.sst")) / 1e6);
          }
        }
    } else {
      List<List<byte[]>> runs = new ArrayList<>();
      for (int n : new int[] {2000, 2000, 2000, 2000, 1000, 500, 500, 500, 500}) runs.add(sorted(n * 1000));
      for (String cache : new String[] {"none", "lru", "clock", "clock16", "clocksmall"}) {
        try (RocksDB db = RocksDB.open(new Options().setCreateIfMissing(true), dir + "/l" + cache)) {
          ColumnFamilyOptions o = new ColumnFamilyOptions().setTableFormatConfig(table(cache)).setDisableAutoCompactions(true).setWriteBufferSize(1 << 30).setCompressionType(CompressionType.LZ4_COMPRESSION);
          List<ColumnFamilyHandle> all = new ArrayList<>();
          for (int r = 0; r < runs.size(); r++) {
            if (r < 5) all.add(db.createColumnFamily(new ColumnFamilyDescriptor(("p" + r).getBytes(), o)));
            fill(db, all.get(Math.min(r, 4)), runs.get(r), values);
          }
          ReadOptions ro = new ReadOptions();
          StringBuilder line = new StringBuilder(cache);
          for (int round = 0; round < 2; round++)
            for (String how : new String[] {"get5", "get3", "getOpen", "multi5"}) {
              List<ColumnFamilyHandle> fs = all.subList(how.equals("get3") ? 2 : how.equals("getOpen") ? 4 : 0, 5);
              byte[][] asked = new byte[128_000][];
              Arrays.setAll(asked, i -> key());
              long c = own();
              for (int at = 0; at < asked.length; at += 64)
                for (ColumnFamilyHandle f : fs)
                  if (how.startsWith("get")) for (int i = at; i < at + 64; i++) db.get(f, ro, asked[i]);
                  else db.multiGetAsList(ro, Collections.nCopies(64, f), Arrays.asList(asked).subList(at, at + 64));
              if (round == 1) line.append(String.format("  %s %.1f us", how, (own() - c) / 1e3 / asked.length));
            }
          System.out.println(line);
        }
      }
    }
  }
}
