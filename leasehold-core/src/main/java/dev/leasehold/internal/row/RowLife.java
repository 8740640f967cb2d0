package dev.leasehold.internal.row;

import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.store.Row;

/** Tells a store which transactions came before a key's last erasure. */
public final class RowLife {
  private RowLife() {}

  /** Returns the last life of a row's key that has been erased, or -1 if none has. */
  public static long lastErased(Row row) {
    return Ledger.lifeOf(row) - 1;
  }
}
