package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the store what became of a request, on the engine's thread. It needs no owner. */
public final class ReceiptSearch implements Call {
  /**
   * The result of a search.
   *
   * @param present the value of the key that has the receipt
   * @param waitNanos how long to hold it back, since an owner may show the older value till then
   */
  public record Found(
      RequestOutcome outcome, @Nullable Receipt receipt, Value present, long waitNanos) {}

  private final Store store;
  private final Clock clock;
  private final long retentionMillis;
  private final RequestId id;
  private final boolean isFromRecord;
  private final List<Key> keys;
  private final Consumer<Found> listener;
  private final List<Call> calls = new ArrayList<>();
  private int keysLeft;
  private boolean pastHorizon;
  private @Nullable Found best;

  private ReceiptSearch(
      Store store,
      Clock clock,
      long retentionMillis,
      RequestId id,
      List<Key> keys,
      Consumer<Found> listener) {
    this.clock = clock;
    this.retentionMillis = retentionMillis;
    this.store = store;
    this.id = RecordedIds.unmarked(id);
    this.keys = keys;
    isFromRecord = RecordedIds.isMarked(id);
    this.listener = listener;
    keysLeft = keys.size();
  }

  /**
   * Looks on all keys, since a transaction under one of the library's ids marks only one. For an id
   * from a record it finds a later request's receipt, and never the recorded write's.
   */
  public static Call start(
      Store store,
      Clock clock,
      long retentionMillis,
      RequestId id,
      List<Key> keys,
      Consumer<Found> listener) {
    ReceiptSearch search = new ReceiptSearch(store, clock, retentionMillis, id, keys, listener);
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
    Finding finding = Finding.of(id, lookup, clock.wallMillis(), retentionMillis);
    Receipt receipt = finding.receipt();
    if (receipt != null) {
      // Its commit may be newer than the row that was read, and only a read tells how new.
      calls.add(store.read(key, reading -> found(receipt, reading)));
      return;
    }
    pastHorizon |= finding.mayBeForgotten();
    endKey();
  }

  private void endKey() {
    if (--keysLeft == 0) {
      RequestOutcome none = pastHorizon ? RequestOutcome.UNKNOWN : RequestOutcome.NOT_SO_FAR;
      listener.accept(best != null ? best : new Found(none, null, Value.ABSENT, 0));
    }
  }

  private void found(Receipt receipt, Store.Reading reading) {
    best =
        new Found(
            Receipts.outcome(receipt.effect()),
            receipt,
            Value.of(reading.row().value()),
            Math.max(0, Timing.surelyAfter(reading.waitNanos())));
    if (!RecordedIds.decides(receipt)) {
      endKey();
      return;
    }
    cancel();
    if (isFromRecord) {
      calls.add(start(store, clock, retentionMillis, RecordedIds.beside(id), keys, listener));
    } else {
      listener.accept(best);
    }
  }

  @Override
  public void cancel() {
    calls.forEach(Call::cancel);
  }
}
