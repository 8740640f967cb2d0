package dev.leasehold.internal.history;

import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records, changes and events that wait for a key's next commit. They are dropped with the
 * writes that made them.
 */
public final class OpenRecords {
  final Key key;

  long version;

  /** The key's life, as its ledger has it. */
  long life;

  List<HistoryRecord> records = List.of();

  /** Whether one of its writes ran while this member knew of no history, so that it has a gap. */
  boolean lacksOne;

  @Nullable ChangeBody changes;

  /** As {@link #lacksOne}, for the table's feed of changes. */
  boolean lacksChange;

  @Nullable OpenEvents events;

  /** Whether the commit erases the key. It then has records whatever the table's setting. */
  boolean erases;

  public OpenRecords(Key key, long storedVersion, long life) {
    this.key = key;
    this.life = life;
    version = storedVersion + 1;
  }

  public boolean isEmpty() {
    return records.isEmpty() && changes == null;
  }

  /** Drops all so far, for a write that erases the key. */
  public void erase(long nextLife) {
    life = nextLife;
    clear();
    erases = true;
  }

  void add(HistoryRecord record) {
    if (records.isEmpty()) {
      records = new ArrayList<>(2);
    }
    records.add(record);
  }

  /** Starts on the commit after this one. */
  void advance() {
    version++;
    erases = false;
    clear();
  }

  private void clear() {
    records = List.of();
    lacksOne = false;
    changes = null;
    lacksChange = false;
    events = null;
  }
}
