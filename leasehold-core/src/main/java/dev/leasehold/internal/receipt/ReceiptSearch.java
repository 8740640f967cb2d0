package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Asks the store what became of a request, on the engine's thread. It needs no owner. */
public final class ReceiptSearch implements Call {
  /** Hears the result of a search. */
  @FunctionalInterface
  public interface Listener {
    /**
     * Takes the outcome.
     *
     * @param waitNanos how long to hold it back, since an owner may show the older value till then
     */
    void found(RequestOutcome outcome, long waitNanos);
  }

  private final Store store;
  private final RequestId id;
  private final Listener listener;
  private final List<Call> calls = new ArrayList<>();
  private int keysLeft;
  private boolean pastHorizon;

  private ReceiptSearch(Store store, RequestId id, int keys, Listener listener) {
    this.store = store;
    this.id = id;
    this.listener = listener;
    keysLeft = keys;
  }

  /** Looks on all keys, since a transaction under one of the library's ids marks only one. */
  public static Call start(Store store, RequestId id, List<Key> keys, Listener listener) {
    ReceiptSearch search = new ReceiptSearch(store, id, keys.size(), listener);
    keys.forEach(search::lookInRow);
    return search;
  }

  /** A receipt moves from the row to the archive and never back, so this order cannot miss it. */
  private void lookInRow(Key key) {
    calls.add(
        store.read(
            key,
            reading -> {
              Receipt receipt = Receipts.inRow(reading.row(), id);
              if (receipt != null) {
                found(receipt, reading);
              } else {
                calls.add(store.findReceipt(key, id, lookup -> lookedInArchive(key, lookup)));
              }
            }));
  }

  private void lookedInArchive(Key key, Store.Lookup lookup) {
    Receipt receipt = lookup.receipt();
    if (receipt != null) {
      // Its commit may be newer than the row that was read, and only a read tells how new.
      calls.add(store.read(key, reading -> found(receipt, reading)));
      return;
    }
    pastHorizon |= Receipts.mayBeForgotten(id, lookup);
    if (--keysLeft == 0) {
      listener.found(pastHorizon ? RequestOutcome.UNKNOWN : RequestOutcome.NOT_SO_FAR, 0);
    }
  }

  private void found(Receipt receipt, Store.Reading reading) {
    cancel();
    listener.found(
        Receipts.outcome(receipt.effect()), Math.max(0, Timing.surelyAfter(reading.waitNanos())));
  }

  @Override
  public void cancel() {
    calls.forEach(Call::cancel);
  }
}
