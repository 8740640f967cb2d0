package dev.leasehold.lab.cluster;

import dev.leasehold.AsyncTable;
import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Stats;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Change;
import dev.leasehold.lab.load.Moved;
import dev.leasehold.lab.load.Value;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The lab's operations as calls of Leasehold's public API. */
final class LeaseholdBackend implements Backend {
  static final String TABLE = "lab";

  static final Command<Value, Change, State> ADD =
      new Command<>(
          "add", 1, Change.BINARY, Value.STATE, (cell, c) -> add(cell, c.id(), c.amount()));

  static final Transfer<Value, Value, Change, Moved> PAY =
      new Transfer<>(
          "pay",
          1,
          Change.BINARY,
          Moved.BINARY,
          (from, to, c) -> new Moved(add(from, c.id(), -c.amount()), add(to, c.id(), c.amount())));

  /** False on the jars of a release before 0.12.0, where a command stands in for a lambda. */
  private static final boolean UPDATES_ARE_NAMED =
      Arrays.stream(Table.class.getMethods())
          .anyMatch(method -> method.getName().equals("update") && method.getParameterCount() == 4);

  private final Leasehold leasehold;
  private final Table<Value> table;
  private final AsyncTable<Value> async;
  private final boolean keepsLoaded;
  private final LongAdder reads = new LongAdder();

  /** The threads that make blocking calls, or null to make asynchronous ones. */
  private final @Nullable Executor callers;

  LeaseholdBackend(
      Leasehold leasehold, Codec<Value> codec, @Nullable Executor callers, boolean keepsLoaded) {
    this.keepsLoaded = keepsLoaded;
    this.callers = callers;
    this.leasehold = leasehold;
    table = leasehold.table(TABLE, codec);
    async = table.async();
  }

  private static State add(Cell<Value> cell, long writeId, long amount) {
    Value next = plus(cell.get(), writeId, amount);
    cell.set(next);
    return next.state();
  }

  /** Every key was loaded, so the checker takes a refusal that saw none for a violation. */
  private static Value plus(@Nullable Value value, long writeId, long amount) {
    if (value == null) {
      throw new RefusedException(State.ABSENT.toString());
    }
    return value.plus(writeId, amount);
  }

  @Override
  public CompletableFuture<Void> load(int key, Value value) {
    String name = Integer.toString(key);
    CompletableFuture<?> placed =
        keepsLoaded ? async.prefer(name) : CompletableFuture.completedFuture(name);
    // Not a put: a late copy of one that timed out would undo the writes that followed its retry.
    return placed.thenCompose(unused -> async.putIfAbsent(name, value)).thenApply(absent -> null);
  }

  @Override
  public CompletableFuture<@Nullable Value> read(int key) {
    reads.increment();
    String name = Integer.toString(key);
    return callers == null
        ? async.get(name)
        : CompletableFuture.<@Nullable Value>supplyAsync(() -> table.get(name), callers);
  }

  @Override
  public CompletableFuture<State> command(int key, Change change, @Nullable RequestId id) {
    String name = Integer.toString(key);
    return callers == null
        ? async.apply(name, ADD, change, id)
        : CompletableFuture.supplyAsync(() -> table.apply(name, ADD, change, id), callers);
  }

  @Override
  public CompletableFuture<State> lambda(int key, Change change, @Nullable RequestId id) {
    if (!UPDATES_ARE_NAMED) {
      return command(key, change, id);
    }
    String name = Integer.toString(key);
    UnaryOperator<@Nullable Value> update = value -> plus(value, change.id(), change.amount());
    return callers == null
        ? async.update(name, "write", update, id).thenApply(LeaseholdBackend::state)
        : CompletableFuture.supplyAsync(
            () -> state(table.update(name, "write", update, id)), callers);
  }

  static State state(@Nullable Value value) {
    return value == null ? State.ABSENT : value.state();
  }

  @Override
  public CompletableFuture<Moved> transfer(
      int from, int to, Change change, @Nullable RequestId id) {
    var payer = table.key(Integer.toString(from));
    var payee = table.key(Integer.toString(to));
    return callers == null
        ? leasehold.transactAsync(PAY, payer, payee, change, id)
        : CompletableFuture.supplyAsync(
            () -> leasehold.transact(PAY, payer, payee, change, id), callers);
  }

  @Override
  public Map<String, Long> counters() {
    Stats stats = leasehold.stats();
    Map<String, Long> counters = new HashMap<>(Map.of("reads", reads.sum()));
    try {
      for (RecordComponent counter : Stats.class.getRecordComponents()) {
        if (counter.getAccessor().invoke(stats) instanceof Long count) {
          counters.put(counter.getName(), count);
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Stats is a public record", e);
    }
    return counters;
  }

  @Override
  public void close() {
    leasehold.close();
  }
}
