package dev.leasehold.server.store;

import dev.leasehold.store.Attachment;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Measures one shard that files 100,000 entries of 600 B a second, with a reader that polls every
 * 100 ms, and then a reader that starts from the oldest. Argument: a scratch folder.
 */
final class FeedBench {
  private static final String FEED = Feeds.eventsOf("inventory");
  private static final long POLL_NANOS = 100_000_000;
  private static final int POLLS = 150;
  private static final int IN_A_POLL = 10_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final BenchShard shard;
  private final byte[][] cursors = new byte[Feeds.PARTS][];
  private final int[] versionsRead = new int[BenchShard.KEYS];
  private final LongStream.Builder lagNanos = LongStream.builder();

  private FeedBench(BenchShard shard) {
    this.shard = shard;
  }

  public static void main(String[] args) throws IOException {
    try (BenchShard shard = new BenchShard(args[0])) {
      BenchShard.measure("filed and read", new FeedBench(shard)::fileAndRead);
      shard.flush();
      shard
          .state
          .keepers
          .get(ShardFeeds.class)
          .figures()
          .forEach(f -> System.out.println("  " + f.name() + " " + f.value()));
      BenchShard.measure("read from the oldest", new FeedBench(shard)::readAll);
    }
  }

  private long fileAndRead() {
    long startNanos = System.nanoTime();
    long read = 0;
    for (int poll = 1; poll <= POLLS; poll++) {
      for (int i = 0; i < IN_A_POLL; i++) {
        file(startNanos + (poll - 1) * POLL_NANOS);
      }
      read += readAll();
      LockSupport.parkNanos(startNanos + poll * POLL_NANOS - System.nanoTime());
    }
    BenchShard.printMillis("from a commit's offer to its reading", lagNanos.build());
    return read;
  }

  /** The keys are about Zipf 0.8, and half of each body compresses. */
  private void file(long offeredNanos) {
    long rank = Math.round(Math.pow(random.nextDouble(), 5) * BenchShard.KEYS);
    byte[] noise = new byte[300];
    random.nextBytes(noise);
    byte[] body = ByteBuffer.wrap(Arrays.copyOf(noise, 600)).putLong(offeredNanos).array();
    shard.commit(
        (int) (rank * 7919 % BenchShard.KEYS),
        new Attachment.Published(FEED, System.currentTimeMillis(), body));
  }

  private long readAll() {
    long read = 0;
    for (int part = 0; part < Feeds.PARTS; part++) {
      FeedQuery.Page page;
      do {
        page =
            read(
                new FeedQuery(
                    FEED, Feeds.startOf(part), Feeds.startOf(part + 1), cursors[part], 2000));
        page.entries().forEach(this::check);
        read += page.entries().size();
        cursors[part] = page.next();
      } while (page.more());
    }
    if (!Arrays.equals(versionsRead, shard.versions)) {
      throw new IllegalStateException("An entry is missing");
    }
    return read;
  }

  private void check(FeedQuery.Entry entry) {
    if (entry.version() != ++versionsRead[BenchShard.numberOf(entry.key())]) {
      throw new IllegalStateException(entry + " is out of order");
    }
    lagNanos.add(System.nanoTime() - ByteBuffer.wrap(entry.body()).getLong());
  }

  private FeedQuery.Page read(FeedQuery query) {
    FeedSearch search = new FeedSearch(query, query.to(), shard.state.summary, false);
    return shard
        .state
        .storage
        .readSorted(
            Storage.Index.FEEDS,
            records -> {
              search.run(records);
              return search.page();
            })
        .join();
  }
}
