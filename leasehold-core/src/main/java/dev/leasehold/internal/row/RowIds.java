package dev.leasehold.internal.row;

import dev.leasehold.RequestId;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.store.Row;
import java.util.Set;

/** The part of a row's ledger that the store on PostgreSQL reads. */
public final class RowIds {
  private RowIds() {}

  /**
   * Returns the ids of a row's receipts. A store takes any bytes as a ledger, and one that no owner
   * can read answers for no request.
   */
  public static Set<RequestId> of(Row row) {
    try {
      return Receipts.idsInRow(row);
    } catch (MalformedException e) {
      return Set.of();
    }
  }
}
