package dev.leasehold.internal.api;

import dev.leasehold.Index;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.call.HistoryCall;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.FieldCheck;
import dev.leasehold.internal.index.OpenIndex;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.lease.ClusterLevel;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Creates and drops an index, and is the query for all of it. */
final class TableIndex<V> extends TableQuery<V> implements Index<V> {
  private static final long POLL_NANOS = 20 * Timing.MILLISECOND_NANOS;

  private final Definition index;

  TableIndex(Gate gate, TableCalls<V> calls, Definition index) {
    super(gate, calls, opened(gate, calls, index));
    this.index = index;
  }

  private static OpenIndex opened(Gate gate, TableCalls<?> calls, Definition index) {
    OwnedTable table = calls.table;
    OpenIndex known = table.indexes.get(index);
    if (known != null) {
      return known;
    }
    ClusterLevel level = gate.entrance.keys().clusterLevel;
    OpenIndex fresh =
        new OpenIndex(
            index,
            calls.codec,
            table.schema,
            table.versions,
            () -> level.has(Level.V0_13),
            new IndexBuilds(gate),
            gate.clock::nanos);
    known = table.indexes.putIfAbsent(index, fresh);
    if (known == null && !level.has(Level.V0_13)) {
      var unused = level.whenCurrent().thenRun(() -> gate.env.execute(() -> tend(gate, fresh)));
    }
    return known == null ? fresh : known;
  }

  private static void tend(Gate gate, OpenIndex index) {
    Context context = gate.entrance.router().context;
    if (context.hasStore() && context.store().keepsIndexes()) {
      index.tend(context.store());
    }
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
        .filter(index -> index.table().equals(table))
        .map(Definition::untyped)
        .distinct();
  }

  @Override
  public List<String> fields() {
    return index.fieldNames();
  }

  @Override
  public Index<V> create() {
    calls.table.requireAdmitted();
    FieldCheck.require(index, calls.codec);
    return SettingChange.make("create", this::store, this::create, this);
  }

  /** Listing the settings completes a change that reached only a part of the store. */
  private void create(UnaryOperator<HistorySetting> send) {
    List<HistorySetting> all = ask(gate, index.table(), Store::historySettings);
    List<HistorySetting> standing = ownIn(all).filter(TableIndex::stands).toList();
    if (standing.isEmpty() && existing(index.table(), all).count() >= Limits.MAX_INDEXES) {
      throw new IllegalStateException(
          "The table %s has %s indexes already. Drop one first"
              .formatted(index.table(), Limits.MAX_INDEXES));
    }
    // One that stands is sent again, since its answer shows that the coordinator has a copy.
    HistorySetting on =
        standing.isEmpty()
            ? Definition.toggled(ofClasses().stream().findFirst().orElse(index).in(all))
            : standing.get(0);
    var unused = send.apply(Definition.byUser(on));
    open.forget();
    long deadlineNanos = gate.clock.nanos() + gate.timeoutNanos;
    try {
      while (stateBy(open::check) == IndexQuery.State.BUILDING
          && gate.clock.nanos() < deadlineNanos) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    } catch (NotAppliedException waitIsOver) {
      // The index exists, and the caller is promised no more.
    }
  }

  /**
   * Returns the definitions that the table's classes give, the earliest version's first. A tool
   * asks the members that have one.
   */
  List<Definition> ofClasses() {
    return open.wanted.isTyped() || !gate.entrance.keys().clusterLevel.has(Level.V0_13)
        ? List.of(open.creatable())
        : new IndexBuilds(gate).await(index).wanted();
  }

  /** Returns the definition that answers its queries now. */
  Definition inUse() {
    AtomicReference<Definition> asked = new AtomicReference<>(open.wanted);
    Function<Definition, IndexQuery> noting =
        stored -> {
          asked.set(stored);
          return OpenIndex.nothingOf(stored);
        };
    var unused = stateBy((store, reply) -> open.read(store, noting, reply));
    return Objects.requireNonNull(asked.get());
  }

  @Override
  public boolean isReady() {
    return stateBy((store, reply) -> open.read(store, OpenIndex::nothingOf, reply))
        == IndexQuery.State.READY;
  }

  private IndexQuery.State stateBy(Question<IndexQuery.Page> question) {
    return ask(gate, index.table(), question).state();
  }

  @Override
  @SuppressWarnings("NullAway") // Null stands for the result of a void call.
  public void drop() {
    var unused = SettingChange.make("drop", this::store, this::drop, null);
  }

  /** A member that finds one definition gone and another still there has the first built again. */
  private void drop(UnaryOperator<HistorySetting> send) {
    for (boolean anyStood = true; anyStood; ) {
      List<HistorySetting> own = ownIn(ask(gate, index.table(), Store::historySettings)).toList();
      anyStood = own.stream().anyMatch(TableIndex::stands);
      for (HistorySetting each : own) {
        var unused = send.apply(stands(each) ? Definition.byUser(Definition.toggled(each)) : each);
      }
    }
  }

  /** Returns the settings of all the definitions that this index has had. */
  private Stream<HistorySetting> ownIn(List<HistorySetting> settings) {
    return settings.stream()
        .filter(
            setting -> {
              Definition named = Definition.named(setting.table());
              return named != null && setting.revision() > 0 && named.untyped().equals(index);
            });
  }

  private static boolean stands(HistorySetting setting) {
    return Definition.existingBy(setting) != null;
  }

  /** A retry gives way to a later call of a user, but not to a member's replacing a definition. */
  private HistorySetting store(HistorySetting setting) {
    HistorySetting newest =
        ask(gate, index.table(), (store, reply) -> store.setHistory(setting, reply));
    return Definition.isByUser(newest) ? newest : setting;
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
