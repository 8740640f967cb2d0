package dev.leasehold.server.store;

import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a leader answers look-ups of receipts. Nearly all are of new names, and to show that a name
 * is new takes a filter of each of the database's sorted runs. Other threads ask those, a batch at
 * a time. The role's thread reads only the few receipts that exist.
 */
final class ReceiptLookUps {
  private static final int MOST_IN_BATCH = 256;
  private static final int MOST_UNDER_WAY = 20_000;

  private final Archive archive;
  private final Storage storage;
  private final Leading leading;
  private List<Asked> batch = new ArrayList<>();
  private int underWay;

  private record Asked(Caller caller, FindReceipt find, long queuedNanos) {}

  ReceiptLookUps(Archive archive, Storage storage, Leading leading) {
    this.archive = archive;
    this.storage = storage;
    this.leading = leading;
  }

  void add(Caller caller, FindReceipt find) {
    // Until an earlier release's receipts are indexed, one is sure to be found only by its time.
    if (archive.isPreparing() && !find.id().generated() && lookUp(find).receipt() == null) {
      caller.busy();
    } else {
      leading.time.asked(find.id());
      leading.keyQueries.add(caller, find.key(), () -> join(caller, find));
    }
  }

  private @Nullable Message join(Caller caller, FindReceipt find) {
    if (underWay >= MOST_UNDER_WAY) {
      caller.busy();
    } else {
      underWay++;
      batch.add(new Asked(caller, find, leading.queries.queuedNanos));
      if (batch.size() == MOST_IN_BATCH) {
        endTurn();
      }
    }
    return null;
  }

  /** The batch sees the records and the horizon of this moment. Its keys are still here. */
  void endTurn() {
    if (batch.isEmpty()) {
      return;
    }
    List<Asked> all = batch;
    batch = new ArrayList<>();
    List<byte[]> places = new ArrayList<>();
    int[] starts = new int[all.size() + 1];
    for (int i = 0; i < all.size(); i++) {
      places.addAll(archive.placesOf(all.get(i).find.key(), all.get(i).find.id()));
      starts[i + 1] = places.size();
    }
    Message none = new ReceiptFound(new Store.Lookup(null, leading.time.horizonMillis()));
    long beganNanos = leading.env.clock().nanos();
    Tasks.then(
        storage.whichMayExist(places),
        leading.env,
        existing -> {
          underWay -= all.size();
          long tookNanos = leading.env.clock().nanos() - beganNanos;
          for (int i = 0; i < all.size(); i++) {
            Asked asked = all.get(i);
            int next = existing.nextSetBit(starts[i]);
            if (next < 0 || next >= starts[i + 1]) {
              asked.caller.reply(none, asked.queuedNanos + tookNanos);
            } else if (leading.isCurrent.getAsBoolean()) {
              leading.keyQueries.add(
                  asked.caller, asked.find.key(), () -> new ReceiptFound(lookUp(asked.find)));
            }
          }
        });
  }

  private Store.Lookup lookUp(FindReceipt find) {
    long toldMillis = leading.time.horizonMillis();
    long hiddenMillis = leading.time.hiddenMillis(find.id(), toldMillis);
    return new Store.Lookup(archive.find(find.key(), find.id(), hiddenMillis), toldMillis);
  }
}
