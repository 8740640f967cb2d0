package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.server.store.Steps.Purge;
import dev.leasehold.server.store.Steps.Tick;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A leader's background work: it advances the horizon, and sweeps the keys for idle ones. */
final class Upkeep {
  static final long LONGEST_TICK_MILLIS = 10_000;

  /** A sweep that purges one record in this many, or more, does not pause before its next page. */
  private static final int WORTH_HURRYING = 20;

  private final ShardState state;
  private final Proposals proposals;
  private final Env env;
  private final long retentionMillis;
  private final BooleanSupplier leading;
  private long tickedNanos;
  private byte[] cursor = Records.KEYS;
  private boolean sweeping;

  Upkeep(
      ShardState state, Proposals proposals, Env env, Duration retention, BooleanSupplier leading) {
    this.state = state;
    this.proposals = proposals;
    this.env = env;
    this.retentionMillis = retention.toMillis();
    this.leading = leading;
    this.tickedNanos = env.clock().nanos();
  }

  void run(long now) {
    if (millisSinceTick(now) >= Math.min(retentionMillis / 10, LONGEST_TICK_MILLIS)) {
      proposals.propose(tick(now));
    }
    // No key of a young shard has been idle for long enough.
    if (!sweeping && state.summary.horizonMillis >= retentionMillis) {
      sweep();
    }
  }

  /**
   * The shard's time follows the wall clock at no more than twice the real rate. Otherwise a clock
   * that was set to next year for a moment would drop every receipt, and refuse retries until then.
   */
  Tick tick(long now) {
    long time = env.clock().wallMillis();
    if (state.summary.timeMillis != 0) {
      time = Math.min(time, state.summary.timeMillis + 2 * millisSinceTick(now));
    }
    long ageMillis = state.summary.horizonMillis + millisSinceTick(now);
    tickedNanos = now;
    // The first leader's clock has nothing to be checked against. But no receipt needs dropping
    // until the shard has run for the retention time, so until then the horizon only counts its
    // age.
    long horizon = time - retentionMillis;
    return new Tick(time, ageMillis < retentionMillis ? Math.min(ageMillis, horizon) : horizon);
  }

  /**
   * Returns the horizon that members are told. In a young shard it is ahead of what has been
   * dropped, and goes back if the clock is put back.
   */
  long horizonMillis() {
    long time = Math.min(state.summary.timeMillis, env.clock().wallMillis());
    return state.summary.horizonMillis < retentionMillis
        ? Math.max(state.summary.horizonMillis, time - retentionMillis)
        : state.summary.horizonMillis;
  }

  private long millisSinceTick(long now) {
    return (now - tickedNanos) / Timing.MILLISECOND_NANOS;
  }

  private void sweep() {
    sweeping = true;
    Tasks.then(state.storage.scan(cursor, Records.RECEIPTS), env, this::swept);
  }

  private void swept(List<Entry> page) {
    sweeping = false;
    if (!leading.getAsBoolean() || state.summary.loading || proposals.isFull()) {
      return;
    }
    int purges = 0;
    for (int i = 0; i < page.size(); i++) {
      if (looksIdle(page.get(i), i + 1 < page.size() ? page.get(i + 1) : null)) {
        Key key = Records.keyOf(page.get(i).key());
        if (!state.holdings.serves(key)) {
          continue;
        }
        Store.Reading reading = state.rows.read(key);
        // A purge forgets the wait that the key's last commit asks of direct reads.
        if (state.rows.isVacant(reading.row()) && reading.waitNanos() == 0) {
          proposals.propose(new Purge(key, reading.row().version()));
          purges++;
        }
      }
    }
    cursor = page.isEmpty() ? Records.KEYS : page.get(page.size() - 1).nextKey();
    if (purges > page.size() / WORTH_HURRYING) {
      sweeping = true;
      proposals.propose(Tick.BARRIER, outcome -> sweep());
    }
  }

  private boolean looksIdle(Entry entry, @Nullable Entry next) {
    return Records.isClaim(entry.key())
        && ClaimRecord.of(entry.value()).claimedMillis() <= state.summary.horizonMillis
        && (next == null
            || !Records.isRow(next.key())
            || state.rows.isVacant(RowRecord.of(next.value()).row()));
  }
}
