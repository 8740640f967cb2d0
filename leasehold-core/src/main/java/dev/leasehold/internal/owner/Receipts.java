package dev.leasehold.internal.owner;

import dev.leasehold.RequestId;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import org.jspecify.annotations.Nullable;

/** Reads a row's receipts for an operator's command, which has no key of its own to run on. */
public final class Receipts {
  private Receipts() {}

  /** Returns a request's receipt if the row holds it. The store's archive may have it otherwise. */
  public static @Nullable Receipt inRow(Row row, RequestId id) {
    return row.ledger().length == 0
        ? null
        : Ledger.decode(row.ledger(), Value.of(row.value())).find(id);
  }
}
