package dev.leasehold.internal.api;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codec;
import dev.leasehold.Command;
import dev.leasehold.Owner;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.owner.Entry;
import dev.leasehold.internal.value.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A table's blocking calls, and the read path that every local read takes. */
final class BlockingTable<V> implements Table<V> {
  final Orders<V> orders;

  private final Gate gate;
  private final Clock clock;
  private final Codec<V> codec;
  private final Map<String, Entry> owned;
  private final AsyncTable<V> async;

  BlockingTable(Gate gate, String name, Codec<V> codec, Map<String, Entry> owned) {
    this.gate = gate;
    this.codec = codec;
    this.owned = owned;
    clock = gate.clock;
    orders = new Orders<>(gate, name, codec);
    async = new FutureTable<>(gate, orders, this::local);
  }

  /** Returns a key's value or {@link Entry#HIDDEN}, with no lock and no allocation. */
  @SuppressWarnings("unchecked") // A process has one codec for each table.
  private @Nullable V local(String key) {
    Entry entry = owned.get(key);
    Object value = entry == null ? Entry.HIDDEN : entry.read(clock, codec);
    if (value != Entry.HIDDEN) {
      gate.localReads.increment();
    }
    return (V) value;
  }

  @Override
  public @Nullable V get(String key) {
    gate.requireMayBlock();
    V value = local(key);
    return value != Entry.HIDDEN ? value : gate.await(orders.get(key));
  }

  @Override
  public Map<String, V> getAll(Collection<String> keys) {
    gate.requireMayBlock();
    Map<String, V> found = new LinkedHashMap<>();
    FutureTable.parts(gate, orders, keys).forEach(part -> read(part, found));
    return found;
  }

  private void read(List<String> keys, Map<String, V> found) {
    List<Supplier<@Nullable V>> reads = new ArrayList<>(keys.size());
    for (String key : keys) {
      V value = local(key);
      Pending<Value, Value> pending = value == Entry.HIDDEN ? gate.begin(orders.get(key)) : null;
      reads.add(() -> pending == null ? value : gate.await(pending).decode(codec));
    }
    FutureTable.addPresent(found, keys, i -> reads.get(i).get());
  }

  @Override
  public String name() {
    return orders.table;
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
    gate.await(orders.put(key, value, id));
  }

  @Override
  public boolean putIfAbsent(String key, V value, @Nullable RequestId id) {
    return gate.await(orders.putIfAbsent(key, value, id));
  }

  @Override
  public void delete(String key, @Nullable RequestId id) {
    gate.await(orders.delete(key, id));
  }

  @Override
  public void erase(String key, @Nullable RequestId id) {
    gate.await(orders.erase(key, id));
  }

  @Override
  public boolean compareAndSet(
      String key, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    return gate.await(orders.compareAndSet(key, expected, value, id));
  }

  @Override
  public @Nullable V update(String key, UnaryOperator<@Nullable V> update, @Nullable RequestId id) {
    return gate.await(orders.update(key, update, id));
  }

  @Override
  public <A, R> R apply(String key, Command<V, A, R> command, A argument, @Nullable RequestId id) {
    return gate.await(orders.invoke(command, List.of(orders.key(key)), argument, id));
  }

  @Override
  public void prefer(String key) {
    gate.await(orders.place(key, true));
  }

  @Override
  public void release(String key) {
    gate.await(orders.place(key, false));
  }

  @Override
  public Optional<Owner> owner(String key) {
    return gate.await(orders.owner(key));
  }

  boolean isOf(Gate other) {
    return gate == other;
  }
}
