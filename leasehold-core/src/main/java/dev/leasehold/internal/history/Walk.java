package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.internal.history.KeyPast.Write;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Goes through a key's records from the newer to the older, and undoes each one's write. */
final class Walk {
  private final Key key;
  private final Function<History.Id, HistoryQuery.Page> pageBefore;
  private HistoryQuery.Page page;
  private int passed;

  /** What the next record's write left. It is null until a row or a whole value has been met. */
  private @Nullable Value value;

  private boolean cutShort;

  Walk(Key key, HistoryQuery.Page first, Function<History.Id, HistoryQuery.Page> pageBefore) {
    this.key = key;
    this.pageBefore = pageBefore;
    page = first;
    value = first.reading() == null ? null : Value.of(first.reading().row().value());
  }

  /** Returns the next record, or null at the end. */
  @Nullable HistoryRecord peek() {
    if (passed == page.records().size() && page.more()) {
      page = pageBefore.apply(page.records().get(passed - 1).id());
      passed = 0;
      cutShort = page.records().isEmpty();
    }
    HistoryRecord next = passed < page.records().size() ? page.records().get(passed) : null;
    return next == null || isLeftOver(next) ? null : next;
  }

  /** Beyond the horizon a gap is no damage: a move may show some of what was being dropped. */
  private boolean isLeftOver(HistoryRecord record) {
    return record.timeMillis() <= page.horizonMillis()
        && value != null
        && !Undo.left(record.undo(), value.bytes());
  }

  /** Whether there was another record when the store was last asked. */
  boolean hasMore() {
    return passed < page.records().size() || page.more();
  }

  /** Whether it has ended because records were erased or dropped while it went. */
  boolean wasCutShort() {
    return cutShort;
  }

  /** Passes all records from this id up, and returns whether it knows the value there. */
  boolean skipTo(History.Id before) {
    for (HistoryRecord next = peek();
        next != null && next.id().compareTo(before) >= 0;
        next = peek()) {
      pass(next);
    }
    return value != null;
  }

  /** Passes the next record. There must be one, and the value must be known. */
  Write next() {
    HistoryRecord record = Objects.requireNonNull(peek());
    Value after = Objects.requireNonNull(value);
    pass(record);
    return new Write(record, Objects.requireNonNull(value), after);
  }

  private void pass(HistoryRecord record) {
    passed++;
    if (value == null) {
      value = Undo.standsAlone(record.undo()) ? Value.of(Undo.apply(record.undo(), null)) : null;
    } else if (Undo.left(record.undo(), value.bytes())) {
      value = Value.of(Undo.apply(record.undo(), value.bytes()));
    } else {
      throw new IllegalStateException(
          "The history of %s lacks a write after %s, so older values cannot be rebuilt. Has the store's data been changed by hand?"
              .formatted(key, record.id()));
    }
  }
}
