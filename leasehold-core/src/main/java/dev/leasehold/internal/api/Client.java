package dev.leasehold.internal.api;

import dev.leasehold.CallListener;
import dev.leasehold.Codec;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Priority;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Stats;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Timers;
import dev.leasehold.Topic;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.UnwritableValues;
import dev.leasehold.internal.call.OutcomeCall;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.key.WrittenTables;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Leasehold} that a service holds. */
public final class Client implements Leasehold {
  /** What a client asks of its member as a whole. */
  public interface Lifecycle {
    boolean isReady();

    boolean isLive();

    List<String> problems();

    Optional<Instant> certificateExpiry();

    void close();
  }

  final Gate gate;
  private final OpenTables tables;
  private final Counters counters;
  private final Lifecycle lifecycle;

  public Client(Gate gate, OwnedKeys owned, Counters counters, Lifecycle lifecycle) {
    this(gate, new OpenTables(owned), counters, lifecycle);
    owned.schemas.versions.followBy(use -> new VersionWatch(gate, use).start());
  }

  private Client(Gate gate, OpenTables tables, Counters counters, Lifecycle lifecycle) {
    this.gate = gate;
    this.tables = tables;
    this.counters = counters;
    this.lifecycle = lifecycle;
  }

  /**
   * Has each table's kind of codec checked as it opens. A simulated member does without, since its
   * one thread cannot wait for the answer.
   */
  public void checkCodecs() {
    tables.checksKinds = true;
  }

  /**
   * Throws {@link dev.leasehold.CodecException} if a registered command could not read its timers.
   */
  public void checkCommands() {
    for (Procedure<?, ?> procedure : gate.settings.procedures()) {
      if (procedure instanceof Command) {
        tables.use(gate, Subject.timers(procedure), procedure.argument());
      }
    }
  }

  @Override
  public Leasehold withTimeout(Duration timeout) {
    return new Client(gate.withTimeout(timeout), tables, counters, lifecycle);
  }

  @Override
  public Leasehold withPriority(Priority priority) {
    return new Client(gate.withPriority(priority), tables, counters, lifecycle);
  }

  @Override
  public Leasehold failFast() {
    return new Client(gate.failFast(), tables, counters, lifecycle);
  }

  @Override
  @SuppressWarnings("unchecked") // The table's codec equals the one that was given.
  public <V> Table<V> table(String name, Codec<V> codec) {
    TableNames.check(name);
    OwnedTable table = tables.open(gate, name, Objects.requireNonNull(codec, "codec"));
    Codec<V> opened = (Codec<V>) Objects.requireNonNull(table.codec());
    return new BlockingTable<>(gate, new TableCalls<>(gate, table, opened, 0));
  }

  @Override
  public Map<String, Codec<?>> tables() {
    return tables.codecs();
  }

  @Override
  public List<Procedure<?, ?>> procedures() {
    return List.copyOf(gate.settings.procedures());
  }

  @Override
  public <X, Y, A, R> R transact(
      Transfer<X, Y, A, R> transfer,
      TableKey<X> first,
      TableKey<Y> second,
      A argument,
      @Nullable RequestId id) {
    return gate.await(prepare(transfer, List.of(first, second), argument, id));
  }

  @Override
  public <A, R> R transact(
      Transaction<A, R> transaction,
      List<? extends TableKey<?>> keys,
      A argument,
      @Nullable RequestId id) {
    return gate.await(prepare(transaction, keys, argument, id));
  }

  @Override
  public <X, Y, A, R> CompletableFuture<R> transactAsync(
      Transfer<X, Y, A, R> transfer,
      TableKey<X> first,
      TableKey<Y> second,
      A argument,
      @Nullable RequestId id) {
    return gate.async(prepare(transfer, List.of(first, second), argument, id));
  }

  @Override
  public <A, R> CompletableFuture<R> transactAsync(
      Transaction<A, R> transaction,
      List<? extends TableKey<?>> keys,
      A argument,
      @Nullable RequestId id) {
    return gate.async(prepare(transaction, keys, argument, id));
  }

  private <A, R> PreparedCall<Value, R> prepare(
      Procedure<A, R> procedure,
      List<? extends TableKey<?>> named,
      A argument,
      @Nullable RequestId id) {
    List<Key> keys = keys(named);
    WrittenTables tables = new WrittenTables(named.stream().map(key -> calls(key).table).toList());
    return calls(named.get(0))
        .through(gate)
        .invoke("transact", procedure, keys, tables, lives(named), argument, id);
  }

  /** Returns the time to live of each key's view, or nothing if none has one. */
  private List<Long> lives(List<? extends TableKey<?>> named) {
    for (int i = 0; i < named.size(); i++) {
      if (calls(named.get(i)).lifeMillis != 0) {
        return named.stream().map(key -> calls(key).lifeMillis).toList();
      }
    }
    return List.of();
  }

  @Override
  public RequestOutcome outcomeOf(RequestId id, TableKey<?>... keys) {
    return gate.await(prepareOutcome(id, keys));
  }

  @Override
  public CompletableFuture<RequestOutcome> outcomeOfAsync(RequestId id, TableKey<?>... keys) {
    return gate.async(prepareOutcome(id, keys));
  }

  private PreparedCall<RequestOutcome, RequestOutcome> prepareOutcome(
      RequestId id, TableKey<?>[] named) {
    Objects.requireNonNull(id, "id");
    if (named.length == 0) {
      throw new IllegalArgumentException("A request id is scoped to its keys, so name them");
    }
    List<Key> keys = keys(List.of(named));
    return new PreparedCall<>(
        keys.get(0).table(),
        "outcomeOf",
        (router, done) -> new OutcomeCall(router, id, keys, done),
        Function.identity());
  }

  private List<Key> keys(List<? extends TableKey<?>> named) {
    if (named.isEmpty() || named.size() > Limits.MAX_TRANSACTION_KEYS) {
      throw new IllegalArgumentException(
          "A transaction takes 1 to " + Limits.MAX_TRANSACTION_KEYS + " keys, not " + named.size());
    }
    List<Key> keys = new ArrayList<>(named.size());
    for (TableKey<?> tableKey : named) {
      Key key = calls(tableKey).key(tableKey.key());
      if (keys.contains(key)) {
        throw new IllegalArgumentException("The key " + key + " is in the transaction twice");
      }
      keys.add(key);
    }
    return keys;
  }

  private TableCalls<?> calls(TableKey<?> key) {
    if (key.table() instanceof BlockingTable<?> table && table.isOf(gate)) {
      return table.calls;
    }
    throw new IllegalArgumentException(
        "Table '" + key.table().name() + "' was not opened by this member");
  }

  @Override
  public boolean isReady() {
    return lifecycle.isReady();
  }

  @Override
  public boolean isLive() {
    return lifecycle.isLive();
  }

  @Override
  public List<String> problems() {
    return lifecycle.problems();
  }

  @Override
  public Optional<Instant> certificateExpiry() {
    return lifecycle.certificateExpiry();
  }

  @Override
  public <E> Feed<Feed.Event<E>> events(Topic<E> topic) {
    tables.use(gate, Subject.topic(topic.name()), topic.codec());
    return StoredFeed.eventsOf(gate, tables.schemas(), topic);
  }

  @Override
  public Timers timers() {
    return new ClusterTimers(gate, tables.schemas());
  }

  @Override
  public Stats stats() {
    long copyReads = gate.calls.copyReads.sum();
    return new Stats(
        counters.get(Counter.OWNED_KEYS),
        counters.get(Counter.OWNED_BYTES),
        gate.calls.inFlight(),
        gate.calls.localReads.sum() + copyReads,
        counters.get(Counter.DIRECT_READS),
        counters.get(Counter.WRITES),
        counters.get(Counter.FORWARDS),
        counters.get(Counter.SERVED),
        counters.get(Counter.LOOKUPS),
        counters.get(Counter.CLAIMS),
        counters.get(Counter.COMMITS),
        counters.get(Counter.MOVES),
        counters.get(Counter.LOANS),
        counters.get(Counter.EVICTIONS),
        counters.get(Counter.RENEWALS),
        counters.get(Counter.EXPIRIES),
        gate.calls.notApplied.sum(),
        gate.calls.unknown.sum(),
        gate.calls.updatesFailed.sum(),
        gate.calls.undecodable.sum(),
        copyReads,
        counters.get(Counter.STORE_STALL_MILLIS),
        counters.get(Counter.HISTORY_RECORDS),
        counters.get(Counter.HISTORY_BYTES),
        counters.get(Counter.TIMERS_RUN),
        counters.get(Counter.TIMERS_FAILED),
        counters.get(Counter.TIMERS_LATE_MILLIS),
        counters.get(Counter.FEED_BYTES),
        counters.get(Counter.FEED_HANDLED),
        counters.get(Counter.FEED_FAILED),
        counters.get(Counter.FEED_GAPS),
        counters.get(Counter.FEED_LAG_MILLIS),
        counters.get(Counter.TIMERS_REFUSED));
  }

  @Override
  public UnwritableValues unwritable() {
    return gate.calls.unwritable.summary();
  }

  @Override
  public void onCall(CallListener listener) {
    gate.calls.reports.add(Objects.requireNonNull(listener, "listener"));
  }

  @Override
  public void close() {
    lifecycle.close();
  }
}
