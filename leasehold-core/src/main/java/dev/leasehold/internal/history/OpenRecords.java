package dev.leasehold.internal.history;

import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that wait for a key's next commit. They are dropped with the writes that made them.
 */
public final class OpenRecords {
  final Key key;

  long version;

  List<HistoryRecord> records = List.of();

  /** Whether one of its writes ran while this member knew of no history, so that it has a gap. */
  boolean lacksOne;

  /** Whether the commit erases the key. It then has records whatever the table's setting. */
  boolean erases;

  public OpenRecords(Key key, long storedVersion) {
    this.key = key;
    version = storedVersion + 1;
  }

  /** Returns the version that the commit will give the key. */
  public long version() {
    return version;
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  /** Drops the records so far, for a write that erases the key. */
  public void erase() {
    records = List.of();
    lacksOne = false;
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
    records = List.of();
    lacksOne = false;
  }
}
