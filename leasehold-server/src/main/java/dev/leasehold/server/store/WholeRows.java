package dev.leasehold.server.store;

import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.server.store.Storage.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Folds each patch of a backup into its row, so that no replaced byte is kept, and leaves out the
 * marks of erasures, which the backup's receipts already show.
 */
final class WholeRows {
  /** A row whose patch may be the next record, which may be on the next page. */
  private @Nullable Entry held;

  /** Folds records of which the last is no row whose patch is missing. */
  static List<Entry> allOf(List<Entry> records) {
    WholeRows rows = new WholeRows();
    List<Entry> whole = rows.of(records);
    rows.releaseTo(whole);
    return whole;
  }

  /** Takes the pages in order, the last of them empty, and returns the records that are final. */
  List<Entry> of(List<Entry> page) {
    List<Entry> whole = new ArrayList<>(page.size());
    for (Entry entry : page) {
      if (Records.isPatch(entry.key())) {
        Entry row = Objects.requireNonNull(held, "The backup has a patch without its row");
        held = new Entry(row.key(), RowRecord.newest(row.value(), entry.value()).toBytes());
      }
      releaseTo(whole);
      if (Records.isRow(entry.key())) {
        held = entry;
      } else if (!Records.isPatch(entry.key()) && !Records.isErasure(entry.key())) {
        whole.add(entry);
      }
    }
    if (page.isEmpty()) {
      releaseTo(whole);
    }
    return whole;
  }

  private void releaseTo(List<Entry> whole) {
    if (held != null) {
      whole.add(held);
      held = null;
    }
  }
}
