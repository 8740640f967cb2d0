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

  /** Names this state, for a result that was computed from it and is conditional on it. */
  public long name;

  /** The batch that has its unsent writes, and the one whose commit is out. */
  @Nullable Batch open;

  @Nullable Batch sent;

  /** How much of the open batch's size is its. */
  long batchBytes;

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

  /** Whether the store has all that is known of the key. */
  boolean isClean() {
    return open == null && sent == null;
  }
}
