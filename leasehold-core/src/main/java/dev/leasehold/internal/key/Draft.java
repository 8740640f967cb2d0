package dev.leasehold.internal.key;

import dev.leasehold.internal.history.OpenRecords;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;

/** A key's newest state, which may be ahead of the store: an owned key's, or a borrowed one's. */
public final class Draft {
  public final Key key;
  public final Ledger ledger;
  public final OpenRecords records;
  public Value value;

  /** Names this state of an owned key, for a lambda's result that is conditional on it. */
  public long name;

  Draft(Key key, Value value, byte[] ledger, long version) {
    records = new OpenRecords(key, version);
    this.key = key;
    this.value = value;
    this.ledger = Ledger.decode(ledger, value);
  }
}
