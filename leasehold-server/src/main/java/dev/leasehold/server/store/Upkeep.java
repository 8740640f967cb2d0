package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.server.store.Steps.Purge;
import dev.leasehold.server.store.Steps.Tick;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A leader's background work: it sweeps the keys for idle ones. */
final class Upkeep {
  /** A sweep that purges one record in this many, or more, does not pause before its next page. */
  private static final int WORTH_HURRYING = 20;

  private final ShardState state;
  private final Proposals proposals;
  private final Env env;
  private final BooleanSupplier leading;
  private byte[] cursor = Records.KEYS;
  private boolean sweeping;

  Upkeep(ShardState state, Proposals proposals, Env env, BooleanSupplier leading) {
    this.state = state;
    this.proposals = proposals;
    this.env = env;
    this.leading = leading;
  }

  void run() {
    if (!sweeping) {
      sweep();
    }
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
