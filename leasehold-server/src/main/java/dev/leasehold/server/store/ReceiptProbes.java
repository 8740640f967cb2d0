package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds out for a leader which ids may have receipts. Nearly all are new. Where the {@link
 * ReceiptFilters} cannot show that, it takes a filter of each of the database's sorted runs. Other
 * threads ask those, a batch at a time.
 */
final class ReceiptProbes {
  private static final int MOST_IN_BATCH = 256;
  private static final int MOST_UNDER_WAY = 20_000;

  /** Hears on the role's thread, in a later turn, and maybe after the leader has resigned. */
  @FunctionalInterface
  interface Listener {
    void probed(Key key, RequestId id, boolean mayExist, long tookNanos);
  }

  private record Asked(Key key, RequestId id, Listener listener) {}

  private final Archive archive;
  private final Storage storage;
  private final Env env;
  private List<Asked> batch = new ArrayList<>();
  private int underWay;

  ReceiptProbes(Archive archive, Storage storage, Env env) {
    this.archive = archive;
    this.storage = storage;
    this.env = env;
  }

  boolean isFull() {
    return underWay >= MOST_UNDER_WAY;
  }

  /** The probe sees the records of some moment from now to the next {@link #flush}. */
  void add(Key key, RequestId id, Listener listener) {
    underWay++;
    batch.add(new Asked(key, id, listener));
    if (batch.size() == MOST_IN_BATCH) {
      flush();
    }
  }

  void flush() {
    if (batch.isEmpty()) {
      return;
    }
    List<Asked> all = batch;
    batch = new ArrayList<>();
    List<byte[]> places = new ArrayList<>();
    int[] starts = new int[all.size() + 1];
    for (int i = 0; i < all.size(); i++) {
      places.addAll(archive.placesOf(all.get(i).key, all.get(i).id));
      starts[i + 1] = places.size();
    }
    long beganNanos = env.clock().nanos();
    List<Integer> unsure = archive.filters.candidates(places);
    Tasks.then(
        storage.whichMayExist(unsure.stream().map(places::get).toList()),
        env,
        found -> {
          BitSet existing = new BitSet();
          found.stream().forEach(i -> existing.set(unsure.get(i)));
          underWay -= all.size();
          long tookNanos = env.clock().nanos() - beganNanos;
          for (int i = 0; i < all.size(); i++) {
            Asked asked = all.get(i);
            int next = existing.nextSetBit(starts[i]);
            asked.listener.probed(
                asked.key, asked.id, next >= 0 && next < starts[i + 1], tookNanos);
          }
        });
  }
}
