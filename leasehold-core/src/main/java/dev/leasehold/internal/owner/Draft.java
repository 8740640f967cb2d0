package dev.leasehold.internal.owner;

import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;

/** A key's newest state, which may be ahead of the store: an owned key's, or a borrowed one's. */
final class Draft {
  final Key key;
  final Ledger ledger;
  Value value;

  Draft(Key key, Value value, byte[] ledger) {
    this.key = key;
    this.value = value;
    this.ledger = Ledger.decode(ledger, value);
  }
}
