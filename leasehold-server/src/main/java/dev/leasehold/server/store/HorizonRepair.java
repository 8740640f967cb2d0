package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.store.Steps.LowerHorizon;
import dev.leasehold.server.store.Steps.WatchDates;
import dev.leasehold.server.store.Storage.Entry;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back a horizon that is ahead of the clocks, and so refuses every request. It goes no
 * further back than the latest request in any row or to any purged key, since that one's receipt
 * may be gone. So no request can run twice, even if it is the clocks that are wrong now.
 */
final class HorizonRepair {
  private static final Logger LOG = LoggerFactory.getLogger(HorizonRepair.class);
  private static final long GAP_NANOS = 10 * Timing.SECOND_NANOS;

  private final ShardState state;
  private final Proposals proposals;
  private final Env env;
  private final BooleanSupplier leading;
  private long nextNanos = Long.MIN_VALUE;

  /** What the last search has found. Another would find no less. */
  private long foundMillis;

  HorizonRepair(ShardState state, Proposals proposals, Env env, BooleanSupplier leading) {
    this.state = state;
    this.proposals = proposals;
    this.env = env;
    this.leading = leading;
  }

  /**
   * Lowers the horizon as far as it may, but not below the first time.
   *
   * @param mostMillis the present, with some slack. If a row is dated later, lowering would help
   *     nobody yet, and it is probably the clocks that are behind.
   */
  void begin(long leastMillis, LongSupplier mostMillis) {
    if (env.clock().nanos() >= nextNanos
        && Math.max(foundMillis, state.summary.purgedRequestMillis) <= mostMillis.getAsLong()
        && !state.summary.loading) {
      nextNanos = Long.MAX_VALUE;
      proposals.propose(new WatchDates(), outcome -> search(Records.KEYS, leastMillis, mostMillis));
    }
  }

  private void search(byte[] from, long soFarMillis, LongSupplier mostMillis) {
    Tasks.then(
        state.storage.read(cursor -> rowsFrom(cursor, from)),
        env,
        page -> {
          if (!leading.getAsBoolean()) {
            return;
          }
          if (page.isEmpty()) {
            // This also covers the keys that were purged before the search came to them.
            foundMillis = Math.max(soFarMillis, state.summary.purgedRequestMillis);
            nextNanos = env.clock().nanos() + GAP_NANOS;
            if (foundMillis <= mostMillis.getAsLong()) {
              lowerTo(foundMillis);
            }
          } else {
            search(
                page.get(page.size() - 1).nextKey(),
                page.stream().mapToLong(Records::requestMillisOf).reduce(soFarMillis, Math::max),
                mostMillis);
          }
        });
  }

  private static List<Entry> rowsFrom(Storage.Cursor cursor, byte[] from) {
    cursor.seek(from);
    return Entry.page(
        () -> {
          byte[] key = cursor.key();
          if (key == null || Arrays.compareUnsigned(key, Records.RECEIPTS) >= 0) {
            return null;
          }
          Entry entry = new Entry(key, cursor.value());
          cursor.next();
          return entry;
        });
  }

  private void lowerTo(long millis) {
    nextNanos = Long.MAX_VALUE;
    long beforeMillis = state.summary.horizonMillis;
    proposals.propose(
        new LowerHorizon(millis),
        outcome -> {
          nextNanos = env.clock().nanos() + GAP_NANOS;
          LOG.warn(
              "This shard's horizon, {}, was ahead of the clocks. It takes requests that are dated after {}",
              Instant.ofEpochMilli(beforeMillis),
              Instant.ofEpochMilli(state.summary.horizonMillis));
        });
  }
}
