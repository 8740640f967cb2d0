package dev.leasehold.server.store;

import java.util.ArrayDeque;
import java.util.List;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.RateLimiter;
import org.rocksdb.WriteBufferManager;

/** How RocksDB is set up, and the native objects that this takes. They outlive the database. */
final class DatabaseOptions implements AutoCloseable {
  private static final long MEGABYTE = 1 << 20;
  private static final long PACE_MICROS = 5000;
  private static final int FILES_BEFORE_COMPACTION = 8;

  /** A read after a range's deletion takes time for all those in memory, squared if they nest. */
  private static final int RANGES_BEFORE_FLUSH = 1000;

  /** New files are merged with each other, and with the oldest only once they are as large. */
  private static final int MOST_NEW_PERCENT = 100;

  private static final int LIKE_SIZE_PERCENT = 20;

  /** Two flushes and six compactions, so that new files are merged during long merges of others. */
  private static final int BACKGROUND_JOBS = 8;

  /** The cache takes no lock, and a part must have room for the largest filter. */
  private static final int CACHE_PART_BITS = 2;

  private static final int PERIOD_BLOCK_BYTES = 16 << 10;

  /** The size of the filter of unflushed receipts, as a share of the most that there can be. */
  private static final double UNFLUSHED_FILTER_SHARE = 1.0 / 256;

  private final ArrayDeque<AbstractNativeReference> owned = new ArrayDeque<>();

  final RateLimiter limiter =
      own(new RateLimiter(Backlog.LEAST_DISK_BYTES_PER_SECOND, PACE_MICROS));
  final Cache cache;
  final DBOptions whole;

  /** The options of the family that has the rows, and all else that has no family of its own. */
  final ColumnFamilyOptions shared;

  private final ColumnFamilyOptions readInRanges;
  private final ColumnFamilyOptions lookedUp;
  private final ColumnFamilyOptions readAtRandom;

  /**
   * Makes the options of a database that is given about {@code bufferBytes} between flushes.
   *
   * @param cacheBytes the memory for its filters, indexes and blocks, and for what is not flushed
   */
  DatabaseOptions(boolean create, long bufferBytes, long cacheBytes, AbstractEventListener watch) {
    cache = own(new HyperClockCache(cacheBytes, 0, CACHE_PART_BITS, false));
    whole =
        own(new DBOptions())
            .setCreateIfMissing(create)
            .setListeners(List.of(own(watch)))
            .setWriteBufferManager(own(new WriteBufferManager(cacheBytes / 2, cache)))
            .setRateLimiter(limiter)
            .setMaxBackgroundJobs(BACKGROUND_JOBS)
            .setBytesPerSync(MEGABYTE)
            .setAvoidFlushDuringShutdown(true)
            // Each snapshot copies the list of files.
            .setMaxManifestFileSize(4 * MEGABYTE)
            .setMaxLogFileSize(4 * MEGABYTE)
            .setKeepLogFileNum(2);
    BloomFilter filter = own(new BloomFilter(10));
    // These filters are in constant use, and one in a single piece is three times as quick.
    shared =
        family(bufferBytes)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(tables().setFilterPolicy(filter));
    readInRanges = period(bufferBytes, tables());
    // A query reads one or two records of an index, each as large as a block of the default size.
    readAtRandom =
        family(bufferBytes)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(tables());
    // These may outgrow the cache, so they are read in small pieces, as all indexes are.
    lookedUp =
        period(bufferBytes, tables().setFilterPolicy(filter).setPartitionFilters(true))
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(UNFLUSHED_FILTER_SHARE);
  }

  /** Returns the options of a period's family. */
  ColumnFamilyOptions of(byte[] period) {
    if (period[0] == IndexLayout.FIRST_BYTE) {
      return readAtRandom;
    }
    return Kinds.isLookedUp(period) ? lookedUp : readInRanges;
  }

  private BlockBasedTableConfig tables() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setCacheIndexAndFilterBlocks(true)
        .setIndexType(IndexType.kTwoLevelIndexSearch);
  }

  private ColumnFamilyOptions period(long bufferBytes, BlockBasedTableConfig tables) {
    return family(bufferBytes)
        .setCompressionType(CompressionType.ZSTD_COMPRESSION)
        .setCompressionOptions(own(new CompressionOptions()).setLevel(1))
        .setTargetFileSizeBase(256 * MEGABYTE)
        .setTableFormatConfig(
            tables.setBlockSize(PERIOD_BLOCK_BYTES).setMetadataBlockSize(PERIOD_BLOCK_BYTES));
  }

  private ColumnFamilyOptions family(long bufferBytes) {
    return own(new ColumnFamilyOptions())
        .setWriteBufferSize(2 * bufferBytes)
        .setMemtableMaxRangeDeletions(RANGES_BEFORE_FLUSH)
        .setLevel0FileNumCompactionTrigger(FILES_BEFORE_COMPACTION)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            own(new CompactionOptionsUniversal())
                .setMaxSizeAmplificationPercent(MOST_NEW_PERCENT)
                .setSizeRatio(LIKE_SIZE_PERCENT));
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  @Override
  public void close() {
    while (!owned.isEmpty()) {
      owned.pop().close();
    }
  }
}
