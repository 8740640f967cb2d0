package dev.leasehold.internal.key;

import dev.leasehold.internal.history.OpenRecords;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.timer.OpenTimers;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/** A key's newest state, which may be ahead of the store: an owned key's, or a borrowed one's. */
public final class Draft {
  public final Key key;
  public final Ledger ledger;
  public final OpenRecords records;
  public Value value;

  /** Null unless its next commit changes timers. */
  public @Nullable OpenTimers timers;

  /** Names this state of an owned key, for a lambda's result that is conditional on it. */
  public long name;

  Draft(Key key, Value value, byte[] ledger, long version) {
    this.key = key;
    this.value = value;
    this.ledger = Ledger.decode(ledger, value);
    records = new OpenRecords(key, version, this.ledger.life());
  }

  /** Returns its changes to timers, to which one is about to be added. */
  public OpenTimers openTimers() {
    timers = timers != null ? timers : new OpenTimers(key);
    return timers;
  }
}
