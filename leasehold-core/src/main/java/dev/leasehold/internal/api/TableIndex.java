package dev.leasehold.internal.api;

import dev.leasehold.Index;
import dev.leasehold.Limits;
import dev.leasehold.internal.call.HistoryCall;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.FieldCheck;
import dev.leasehold.internal.index.Selection;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Creates and drops an index, and is the query for all of it. */
final class TableIndex<V> extends TableQuery<V> implements Index<V> {
  private static final long POLL_NANOS = 20 * Timing.MILLISECOND_NANOS;

  private final Definition index;

  TableIndex(Gate gate, TableCalls<V> calls, Definition index) {
    super(gate, calls, Selection.all(index));
    this.index = index;
  }

  static <V> List<Index<V>> allOf(Gate gate, TableCalls<V> calls) {
    return existing(calls.table.name, ask(gate, calls.table.name, Store::historySettings))
        .<Index<V>>map(index -> new TableIndex<>(gate, calls, index))
        .toList();
  }

  private static Stream<Definition> existing(String table, List<HistorySetting> settings) {
    return settings.stream()
        .map(Definition::existingBy)
        .filter(Objects::nonNull)
        .filter(index -> index.table().equals(table));
  }

  @Override
  public List<String> fields() {
    return index.fieldNames();
  }

  @Override
  public Index<V> create() {
    calls.table.requireAdmitted();
    FieldCheck.require(index, calls.codec);
    set(true);
    long deadlineNanos = gate.clock.nanos() + gate.timeoutNanos;
    while (state() == IndexQuery.State.BUILDING && gate.clock.nanos() < deadlineNanos) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    return this;
  }

  @Override
  public boolean isReady() {
    return state() == IndexQuery.State.READY;
  }

  private IndexQuery.State state() {
    IndexQuery nothing = new IndexQuery(index.name(), new byte[0], new byte[0], false, 1);
    IndexQuery.Page page =
        ask(gate, index.table(), (store, reply) -> store.readIndex(nothing, reply));
    return page.state();
  }

  @Override
  public void drop() {
    set(false);
  }

  /** Listing the settings completes a change that reached only a part of the store. */
  private void set(boolean exists) {
    List<HistorySetting> all = ask(gate, index.table(), Store::historySettings);
    HistorySetting present =
        all.stream()
            .filter(setting -> setting.table().equals(index.name()))
            .findAny()
            .orElse(HistorySetting.none(index.name()));
    boolean changes = exists != (Definition.existingBy(present) != null);
    if (changes && exists && existing(index.table(), all).count() >= Limits.MAX_INDEXES) {
      throw new IllegalStateException(
          "The table %s has %s indexes already. Drop one first"
              .formatted(index.table(), Limits.MAX_INDEXES));
    }
    // One that stands is sent again, since its answer shows that the coordinator has a copy.
    HistorySetting wanted = changes ? Definition.toggled(present) : present;
    if (wanted.revision() > 0) {
      TableIndex.<HistorySetting>ask(
          gate, index.table(), (store, reply) -> store.setHistory(wanted, reply));
    }
  }

  /** One of the store's calls. */
  interface Question<T> extends BiFunction<Store, Consumer<T>, Call> {}

  private static <T> T ask(Gate gate, String table, Question<T> question) {
    return gate.await(prepare(table, question));
  }

  static <T> PreparedCall<T, T> prepare(String table, Question<T> question) {
    Key whole = new Key(Definition.PREFIX + table, "*");
    return new PreparedCall<>(
        table,
        "index",
        (router, done) -> new HistoryCall<>(router, whole, question, done),
        Function.identity());
  }

  @Override
  public String toString() {
    return index.toString();
  }
}
