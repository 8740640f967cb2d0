package dev.leasehold.server.store;

import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * How a leader answers look-ups of receipts. The role's thread reads only the few that a
 * {@linkplain ReceiptProbes probe} has found.
 */
final class ReceiptLookUps {
  private final Archive archive;
  private final ReceiptProbes probes;
  private final Leading leading;

  ReceiptLookUps(Archive archive, ReceiptProbes probes, Leading leading) {
    this.archive = archive;
    this.probes = probes;
    this.leading = leading;
  }

  void add(Caller caller, FindReceipt find) {
    // Until an earlier release's receipts are indexed, one is sure to be found only by its time.
    if (archive.isPreparing() && !find.id().generated() && lookUp(find).receipt() == null) {
      caller.busy();
    } else {
      leading.time.asked(find.id());
      leading.keyQueries.add(caller, find.key(), () -> probe(caller, find));
    }
  }

  private @Nullable Message probe(Caller caller, FindReceipt find) {
    if (probes.isFull()) {
      caller.busy();
      return null;
    }
    // The probe is made in this turn, while the key is still here and the horizon is this one.
    Message none = new ReceiptFound(new Store.Lookup(null, leading.time.horizonMillis()));
    long queuedNanos = leading.queries.queuedNanos;
    probes.add(
        find.key(),
        find.id(),
        (key, id, mayExist, tookNanos) -> {
          if (!mayExist) {
            caller.reply(none, queuedNanos + tookNanos);
          } else if (leading.isCurrent.getAsBoolean()) {
            leading.keyQueries.add(caller, key, () -> new ReceiptFound(lookUp(find)));
          }
        });
    return null;
  }

  private Store.Lookup lookUp(FindReceipt find) {
    long toldMillis = leading.time.horizonMillis();
    long hiddenMillis = leading.time.hiddenMillis(find.id(), toldMillis);
    return new Store.Lookup(archive.find(find.key(), find.id(), hiddenMillis), toldMillis);
  }
}
