package dev.leasehold.internal.api;

import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.Owner;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.internal.caller.LocateOp;
import dev.leasehold.internal.caller.PlaceOp;
import dev.leasehold.internal.caller.ReadOp;
import dev.leasehold.internal.caller.WriteOp;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks and encodes the calls of one table, once for both their blocking and asynchronous forms.
 */
@SuppressWarnings("NullAway") // Null stands for an absent value, and for the result of a void call.
final class Orders<V> {
  private static final Value YES = Value.of(new byte[] {1});
  private static final Value NO = Value.of(new byte[] {0});

  final String table;
  final Codec<V> codec;

  private final Gate gate;

  Orders(Gate gate, String table, Codec<V> codec) {
    this.gate = gate;
    this.table = table;
    this.codec = codec;
  }

  Key key(String name) {
    return new Key(table, Text.check("A key", name, Limits.MAX_KEY_BYTES));
  }

  Order<Value, V> get(String name) {
    Key key = key(name);
    return new Order<>(done -> new ReadOp(key, done), value -> value.decode(codec), 0, null);
  }

  Order<Value, Void> put(String name, V value, @Nullable RequestId id) {
    return set(
        key(name),
        Value.encode(
            codec, Objects.requireNonNull(value, "A value must not be null; delete removes a key")),
        id);
  }

  Order<Value, Void> delete(String name, @Nullable RequestId id) {
    return set(key(name), Value.ABSENT, id);
  }

  Order<Value, Void> erase(String name, @Nullable RequestId id) {
    Key key = key(name);
    Stamp stamp = gate.stamp(id, "=erase", List.of(key), codec);
    return new Order<>(done -> WriteOp.erasing(key, codec, stamp, done), unused -> null, 0, stamp);
  }

  private Order<Value, Void> set(Key key, Value value, @Nullable RequestId id) {
    Stamp stamp = gate.stamp(id, "=set", List.of(key), codec, value);
    if (value.bytes() != null && codec.keepsUnknownFields()) {
      return run(
          key,
          stamp,
          value.size(),
          unused -> null,
          cells -> {
            cells.at(0).set(value.decode(codec));
            return Value.ABSENT;
          });
    }
    return new Order<>(
        done -> WriteOp.setting(key, codec, value, stamp, done),
        unused -> null,
        value.size(),
        stamp);
  }

  Order<Value, Boolean> putIfAbsent(String name, V value, @Nullable RequestId id) {
    return compareAndSet(name, null, Objects.requireNonNull(value, "A value must not be null"), id);
  }

  /** Both values are encoded now, so that what the caller does to them later has no effect. */
  Order<Value, Boolean> compareAndSet(
      String name, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    Key key = key(name);
    Value before = Value.encode(codec, expected);
    Value after = Value.encode(codec, value);
    Stamp stamp = gate.stamp(id, "=compareAndSet", List.of(key), codec, before, after);
    return run(
        key,
        stamp,
        before.size() + after.size(),
        result -> Arrays.equals(result.bytes(), YES.bytes()),
        cells -> {
          if (!same(cells.value(0), before)) {
            return NO;
          }
          cells.at(0).set(after.decode(codec));
          return YES;
        });
  }

  /** Equal values can differ in their bytes, and a type with no {@code equals} in nothing else. */
  private boolean same(Value stored, Value expected) {
    if (stored.bytes() == null || expected.bytes() == null) {
      return stored.bytes() == expected.bytes();
    }
    return Arrays.equals(stored.bytes(), expected.bytes())
        || Objects.deepEquals(stored.decode(codec), expected.decode(codec))
        || Arrays.equals(Value.encode(codec, stored.decode(codec)).bytes(), expected.bytes());
  }

  Order<Value, V> update(String name, UnaryOperator<V> update, @Nullable RequestId id) {
    Objects.requireNonNull(update, "update");
    Key key = key(name);
    return run(
        key,
        gate.stamp(id, "=update", List.of(key), codec),
        0,
        value -> value.decode(codec),
        cells -> {
          Cell<V> cell = cells.at(0);
          cell.set(update.apply(cell.get()));
          return cells.value(0);
        });
  }

  /** Calls a procedure whose first key is in this table. */
  <A, R> Order<Value, R> invoke(
      Procedure<A, R> procedure, List<Key> keys, A argument, @Nullable RequestId id) {
    Text.check("A procedure's name", procedure.name(), Limits.MAX_NAME_BYTES);
    Value encoded = Value.encode(procedure.argument(), argument);
    Stamp stamp = gate.stamp(id, procedure.name(), keys, procedure.argument(), encoded);
    WriteOp.Invocation invocation = new WriteOp.Invocation(procedure, encoded, keys);
    boolean here = gate.hasNamesakeOf(procedure);
    return new Order<>(
        done ->
            here
                ? WriteOp.invokingHere(invocation, codec, stamp, done)
                : WriteOp.invoking(invocation, codec, stamp, done),
        result -> result.decode(procedure.result()),
        encoded.size(),
        stamp);
  }

  Order<Value, Void> place(String name, boolean here) {
    Key key = key(name);
    return new Order<>(done -> new PlaceOp(key, here, done), unused -> null, 0, null);
  }

  Order<Optional<Owner>, Optional<Owner>> owner(String name) {
    Key key = key(name);
    return new Order<>(done -> new LocateOp(key, done), Function.identity(), 0, null);
  }

  private <T> Order<Value, T> run(
      Key key, Stamp stamp, int bytes, Function<Value, T> decode, Logic logic) {
    return new Order<>(
        done -> WriteOp.running(key, codec, logic, bytes, stamp, done), decode, bytes, stamp);
  }
}
