package dev.leasehold.internal.api;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.History;
import dev.leasehold.Index;
import dev.leasehold.Mirror;
import dev.leasehold.Owner;
import dev.leasehold.Page;
import dev.leasehold.Priority;
import dev.leasehold.Ranking;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Watch;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.key.Entries;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.migrate.Clearing;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A table's blocking calls, and the read path that every local read takes. */
final class BlockingTable<V> implements Table<V> {
  final TableCalls<V> calls;

  final Gate gate;
  private final Clock clock;
  private final Codec<V> codec;
  private final Entries owned;
  private final Map<String, Entry> copies;
  private final LongAdder localReads;
  private final AsyncTable<V> async;

  /** Threads may race to set it, since a table that is usable stays so. */
  private boolean usable;

  BlockingTable(Gate gate, TableCalls<V> calls) {
    this.gate = gate;
    this.calls = calls;
    codec = calls.codec;
    owned = calls.table.entries;
    copies = calls.table.copies;
    localReads = gate.calls.localReads;
    clock = gate.clock;

    async = new FutureTable<>(gate, calls, this::local);
  }

  /** Returns a key's value or {@link Entry#HIDDEN}, with no lock. */
  @SuppressWarnings("unchecked") // A process has one codec for each table.
  private @Nullable V local(String key) {
    if (!usable) {
      usable = calls.table.staysUsable();
      calls.table.requireAdmitted();
      if (!calls.table.isUsable()) {
        return (V) Entry.HIDDEN;
      }
    }
    try {
      Object value = owned.read(calls.table.name, key, clock, codec);
      if (value != Entry.HIDDEN) {
        localReads.increment();
        return (V) value;
      }
      Entry copy = copies.get(key);
      value = copy == null ? Entry.HIDDEN : copy.read(calls.table.name, key, clock, codec);
      if (value != Entry.HIDDEN) {
        gate.calls.copyReads.increment();
      }
      return (V) value;
    } catch (CodecException e) {
      throw gate.calls.undecodable(calls.key(key), e);
    }
  }

  @Override
  public @Nullable V get(String key) {
    gate.requireMayBlock();
    V value = local(key);
    return value != Entry.HIDDEN ? value : gate.await(calls.get(key));
  }

  @Override
  public Map<String, V> getAll(Collection<String> keys) {
    return BulkGet.await(gate, calls, keys, this::local);
  }

  @Override
  public long clear() {
    return Clearing.of(List.of(this), deleted -> {});
  }

  @Override
  public String name() {
    return calls.table.name;
  }

  @Override
  public Table<V> withTimeout(Duration timeout) {
    return through(gate.withTimeout(timeout));
  }

  @Override
  public Table<V> failFast() {
    return through(gate.failFast());
  }

  @Override
  public Table<V> withPriority(Priority priority) {
    return through(gate.withPriority(priority));
  }

  private Table<V> through(Gate view) {
    return new BlockingTable<>(view, calls.through(view));
  }

  @Override
  public Table<V> expiringAfter(Duration timeToLive) {
    return new BlockingTable<>(gate, calls.expiringAfter(timeToLive));
  }

  @Override
  public TableKey<V> key(String key) {
    return new TableKey<>(this, key);
  }

  @Override
  public AsyncTable<V> async() {
    return async;
  }

  @Override
  public void put(String key, V value, @Nullable RequestId id) {
    gate.await(calls.put(key, value, id));
  }

  @Override
  public boolean putIfAbsent(String key, V value, @Nullable RequestId id) {
    return gate.await(calls.putIfAbsent(key, value, id));
  }

  @Override
  public void delete(String key, @Nullable RequestId id) {
    gate.await(calls.delete(key, id));
  }

  @Override
  public void erase(String key, @Nullable RequestId id) {
    gate.await(calls.erase(key, id));
  }

  @Override
  public boolean compareAndSet(
      String key, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    return gate.await(calls.compareAndSet(key, expected, value, id));
  }

  @Override
  public @Nullable V update(
      String key, String change, UnaryOperator<@Nullable V> update, @Nullable RequestId id) {
    return gate.await(calls.update(key, change, update, id));
  }

  @Override
  public <A, R> R apply(String key, Command<V, A, R> command, A argument, @Nullable RequestId id) {
    return gate.await(calls.apply(key, command, argument, id));
  }

  @Override
  public void putAll(Map<String, ? extends V> values) {
    BulkPut.await(gate, calls, values);
  }

  @Override
  public Page<Page.Item<V>> scan(String prefix, @Nullable String after, int limit) {
    return gate.await(calls.scan(prefix, after, limit, true));
  }

  @Override
  public Page<String> keys(String prefix, @Nullable String after, int limit) {
    return gate.await(calls.keys(prefix, after, limit));
  }

  @Override
  public Index<V> index(String... fields) {
    return new TableIndex<>(gate, calls, Definition.of(name(), fields));
  }

  @Override
  public List<Index<V>> indexes() {
    return TableIndex.allOf(gate, calls);
  }

  @Override
  public History<V> history() {
    return new TableHistory<>(gate, calls);
  }

  @Override
  public Feed<Feed.Change<V>> changes() {
    return StoredFeed.changesOf(gate, calls);
  }

  @Override
  public Mirror mirror(Mirror.Handler<V> handler) {
    return new TableMirror(
        gate, calls, TableMirror.sinkOf(calls, Objects.requireNonNull(handler, "handler")));
  }

  @Override
  public Ranking ranking(String... fields) {
    return new TableRanking(gate, calls, Definition.of(name(), fields));
  }

  @Override
  public void prefer(String key) {
    gate.await(calls.place(key, true));
  }

  @Override
  public void release(String key) {
    gate.await(calls.place(key, false));
  }

  @Override
  public Optional<Owner> owner(String key) {
    return gate.await(calls.owner(key));
  }

  @Override
  public Watch<V> watch(String key) {
    KeyWatch<V> watch = new KeyWatch<>(gate, calls.key(key), codec);
    gate.watches.add(watch);
    return watch;
  }

  boolean isOf(Gate other) {
    return gate.calls == other.calls;
  }
}
