package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Stats;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.internal.caller.OutcomeOp;
import dev.leasehold.internal.owner.Entries;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Leasehold} that a service holds. */
public final class Client implements Leasehold {
  private final Gate gate;
  private final Entries entries;
  private final BooleanSupplier ready;
  private final Runnable closer;

  public Client(Gate gate, Entries entries, BooleanSupplier ready, Runnable closer) {
    this.gate = gate;
    this.entries = entries;
    this.ready = ready;
    this.closer = closer;
  }

  @Override
  public <V> Table<V> table(String name, Codec<V> codec) {
    Text.check("A table's name", name, Limits.MAX_NAME_BYTES);
    return new BlockingTable<>(
        gate, name, codec, entries.open(name, Objects.requireNonNull(codec, "codec")));
  }

  @Override
  public <X, Y, A, R> R transact(
      Transfer<X, Y, A, R> transfer,
      TableKey<X> first,
      TableKey<Y> second,
      A argument,
      @Nullable RequestId id) {
    return gate.await(order(transfer, List.of(first, second), argument, id));
  }

  @Override
  public <A, R> R transact(
      Transaction<A, R> transaction,
      List<? extends TableKey<?>> keys,
      A argument,
      @Nullable RequestId id) {
    return gate.await(order(transaction, keys, argument, id));
  }

  @Override
  public <X, Y, A, R> CompletableFuture<R> transactAsync(
      Transfer<X, Y, A, R> transfer,
      TableKey<X> first,
      TableKey<Y> second,
      A argument,
      @Nullable RequestId id) {
    return gate.async(order(transfer, List.of(first, second), argument, id));
  }

  @Override
  public <A, R> CompletableFuture<R> transactAsync(
      Transaction<A, R> transaction,
      List<? extends TableKey<?>> keys,
      A argument,
      @Nullable RequestId id) {
    return gate.async(order(transaction, keys, argument, id));
  }

  private <A, R> Order<Value, R> order(
      Procedure<A, R> procedure,
      List<? extends TableKey<?>> named,
      A argument,
      @Nullable RequestId id) {
    List<Key> keys = keys(named);
    return orders(named.get(0)).invoke(procedure, keys, argument, id);
  }

  @Override
  public RequestOutcome outcomeOf(RequestId id, TableKey<?>... keys) {
    return gate.await(outcomeOrder(id, keys));
  }

  @Override
  public CompletableFuture<RequestOutcome> outcomeOfAsync(RequestId id, TableKey<?>... keys) {
    return gate.async(outcomeOrder(id, keys));
  }

  private Order<RequestOutcome, RequestOutcome> outcomeOrder(RequestId id, TableKey<?>[] named) {
    Objects.requireNonNull(id, "id");
    if (named.length == 0) {
      throw new IllegalArgumentException("A request id is scoped to its keys, so name them");
    }
    List<Key> keys = keys(List.of(named));
    return new Order<>(done -> new OutcomeOp(id, keys, done), Function.identity(), 0, null);
  }

  private List<Key> keys(List<? extends TableKey<?>> named) {
    if (named.isEmpty() || named.size() > Limits.MAX_TRANSACTION_KEYS) {
      throw new IllegalArgumentException(
          "A transaction takes 1 to " + Limits.MAX_TRANSACTION_KEYS + " keys, not " + named.size());
    }
    List<Key> keys = new ArrayList<>(named.size());
    for (TableKey<?> tableKey : named) {
      Key key = orders(tableKey).key(tableKey.key());
      if (keys.contains(key)) {
        throw new IllegalArgumentException("The key " + key + " is in the transaction twice");
      }
      keys.add(key);
    }
    return keys;
  }

  private Orders<?> orders(TableKey<?> key) {
    if (key.table() instanceof BlockingTable<?> table && table.isOf(gate)) {
      return table.orders;
    }
    throw new IllegalArgumentException(
        "Table '" + key.table().name() + "' was not opened by this member");
  }

  @Override
  public boolean isReady() {
    return ready.getAsBoolean();
  }

  @Override
  public Stats stats() {
    return gate.stats();
  }

  @Override
  public void close() {
    closer.run();
  }
}
