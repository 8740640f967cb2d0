package dev.leasehold.internal.api;

import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Owner;
import dev.leasehold.Page;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.internal.call.Change;
import dev.leasehold.internal.call.LocateCall;
import dev.leasehold.internal.call.PlaceCall;
import dev.leasehold.internal.call.ReadCall;
import dev.leasehold.internal.call.ScanCall;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.key.WrittenTables;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Cause;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.peer.Terms;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Sameness;
import dev.leasehold.internal.value.SentArguments;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks and encodes the calls of one table, once for both their blocking and asynchronous forms.
 */
@SuppressWarnings("NullAway") // Null stands for an absent value, and for the result of a void call.
final class TableCalls<V> {
  final OwnedTable table;
  final Codec<V> codec;

  /** The time to live that these calls give a key, or 0. */
  final long lifeMillis;

  private final Gate gate;

  TableCalls(Gate gate, OwnedTable table, Codec<V> codec, long lifeMillis) {
    this.lifeMillis = lifeMillis;
    this.gate = gate;
    this.table = table;
    this.codec = codec;
  }

  /** Returns these calls as another view of the member makes them. */
  TableCalls<V> through(Gate view) {
    return view == gate ? this : new TableCalls<>(view, table, codec, lifeMillis);
  }

  /** Returns these calls with a time to live, and sees that the table is swept from now on. */
  TableCalls<V> expiringAfter(Duration timeToLive) {
    long millis = ExpiryHeader.lifeMillis(timeToLive);
    if (!table.expires) {
      table.expires = true;
      gate.env.execute(() -> gate.entrance.router().expiry.askAbout(table.name));
    }
    return new TableCalls<>(gate, table, codec, millis);
  }

  /** Decodes the value that was read for a key. */
  V decode(String name, Value value) {
    return decode(new Key(table.name, name), value);
  }

  private V decode(Key key, Value value) {
    return decode(key, value, Source.ofKey(key.table(), key.name()));
  }

  /** Returns the source of a value that has just been fetched, and that a key had at any time. */
  PastSource pastOf(Key key) {
    return new PastSource(gate, table.schemas, table.name, key::toString);
  }

  V decode(Key key, Value value, Source source) {
    // The scans that decide whether a build is admitted read the bytes as they are.
    if (!table.mayShow(value) && !PlainCodecs.takesAnyBytes(codec)) {
      throw new NotAppliedException(
          "The value of "
              + key
              + " cannot be read until this build's fields have been checked against "
              + new Key(SchemaEntry.TABLE, table.name));
    }
    return gate.calls.decode(key, value, codec, source);
  }

  /** Encodes what a caller has given to a write. */
  <T> Value encode(Codec<T> with, @Nullable T value) {
    return counting(() -> Value.encode(with, value));
  }

  private <T> T counting(Supplier<T> encoding) {
    try {
      return encoding.get();
    } catch (CodecException e) {
      gate.calls.unwritable.add(e);
      throw e;
    }
  }

  private WriteRequest request(@Nullable RequestId id, Supplier<WriteRequest> making) {
    return counting(() -> WriteRequest.make(table, codec, id, making));
  }

  Key key(String name) {
    table.requireAdmitted();
    return new Key(table.name, Text.check("A key", name, Limits.MAX_KEY_BYTES));
  }

  /** Checks the keys of a {@code getAll}, and drops repeats. */
  List<String> distinct(Collection<String> names) {
    if (names.size() > Limits.MAX_GET_ALL_KEYS) {
      throw new IllegalArgumentException(
          "getAll takes at most " + Limits.MAX_GET_ALL_KEYS + " keys, not " + names.size());
    }
    return names.stream().distinct().map(name -> key(name).name()).toList();
  }

  PreparedCall<Value, V> get(String name) {
    Key key = key(name);
    return new PreparedCall<>(
        table.name,
        "get",
        "",
        (router, done) -> new ReadCall(router, key, table, done),
        value -> decode(key, value),
        0,
        null,
        List.of(key));
  }

  PreparedCall<Value, Void> put(String name, V value, @Nullable RequestId id) {
    Key key = key(name);
    Objects.requireNonNull(value, "A value must not be null; delete removes a key");
    List<Key> keys = List.of(key);
    if (gate.refusesAtOnce(keys, id)) {
      return PreparedCall.refused("put", "", keys);
    }
    WriteRequest put = request(id, () -> setting(key, Value.encode(codec, value), id));
    return write("put", "", put, unused -> null);
  }

  PreparedCall<Value, Void> delete(String name, @Nullable RequestId id) {
    Key key = key(name);
    return write("delete", "", request(id, () -> deleting(key, id)), unused -> null);
  }

  /** The program may have decided on this from the part of a value that it was shown. */
  private WriteRequest deleting(Key key, @Nullable RequestId id) {
    OutdatedTypes.requireNoneIn(codec);
    return setting(key, Value.ABSENT, id);
  }

  PreparedCall<Value, Void> erase(String name, @Nullable RequestId id) {
    Key key = key(name);
    Arguments arguments = new Arguments("=erase", List.of(key), codec, List.of(), List.of());
    Change change = Change.erasing(key, codec, gate.stamp(id, arguments));
    return write("erase", "", change, arguments, unused -> null);
  }

  /** Puts stored bytes back. {@code state} says in the key's history which they were. */
  PreparedCall<Value, Boolean> restore(
      Key key, Value value, String state, long version, @Nullable RequestId id) {
    Value named = Value.of(state.getBytes(StandardCharsets.UTF_8));
    Arguments arguments =
        new Arguments("=restore", List.of(key), Codecs.bytes(), List.of(named), List.of());
    Stamp stamp = gate.stamp(id, arguments);
    Change change = Change.restoring(key, codec, new Ask.Restore(stamp, version, value, named));
    return write("restore", "", change, arguments, Puts::wasSet);
  }

  /** Puts a value that has been encoded. With an id, that was made for this very put. */
  PreparedCall<Value, Void> set(Key key, Value value, @Nullable RequestId id) {
    WriteRequest put = request(id, () -> setting(key, value, null));
    Change change = id == null ? put.change() : PreparedWrite.again(put, id);
    return write("put", "", change, put.arguments(), unused -> null);
  }

  private WriteRequest setting(Key key, Value value, @Nullable RequestId id) {
    List<Long> lives = value.bytes() == null ? List.of() : lives();
    Arguments arguments = new Arguments("=set", List.of(key), codec, List.of(value), lives);
    Stamp stamp = gate.stamp(id, arguments);
    if (value.bytes() == null || (lifeMillis == 0 && !codec.keepsUnknownFields())) {
      return new WriteRequest(Change.setting(key, codec, stamp, value), arguments);
    }
    requireRoomForExpiry(value);
    Change put = running(key, stamp, table.puts().put, value, Puts.putting(value));
    return new WriteRequest(put.resulting(Value.ABSENT, null).by(Cause.PUT), arguments);
  }

  /** Refuses a value with no room for its time now. The time itself is set when the write runs. */
  private void requireRoomForExpiry(Value value) {
    if (lifeMillis != 0) {
      var unused = value.expiringAt(0);
    }
  }

  PreparedCall<Value, Boolean> putIfAbsent(String name, V value, @Nullable RequestId id) {
    return swap(
        "putIfAbsent", name, null, Objects.requireNonNull(value, "A value must not be null"), id);
  }

  PreparedCall<Value, Boolean> compareAndSet(
      String name, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    return swap("compareAndSet", name, expected, value, id);
  }

  /** Both values are encoded now, so that what the caller does to them later has no effect. */
  private PreparedCall<Value, Boolean> swap(
      String call, String name, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    Key key = key(name);
    return write(call, "", request(id, () -> swapping(key, expected, value, id)), Puts::wasSet);
  }

  private WriteRequest swapping(
      Key key, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    Value before = Value.encode(codec, expected);
    Value after = Value.encode(codec, value);
    requireRoomForExpiry(after);
    Arguments arguments =
        new Arguments(
            "=compareAndSet",
            List.of(key),
            codec,
            List.of(before, after),
            after.bytes() == null ? List.of() : lives());
    Stamp stamp = gate.stamp(id, arguments);
    Value pair = Puts.pair(before, Sameness.hasOrder(codec, expected), after);
    Puts puts = table.puts();
    Change change = running(key, stamp, puts.compareAndSet, pair, puts.comparing(pair));
    return new WriteRequest(
        change.resulting(Puts.YES, Puts.NO).by(Cause.COMPARE_AND_SET), arguments);
  }

  PreparedCall<Value, V> update(
      String name, String change, UnaryOperator<V> update, @Nullable RequestId id) {
    Objects.requireNonNull(update, "update");
    Key key = key(name);
    Text.check("An update's change", change, Limits.MAX_KEY_BYTES);
    // The short form of the call passes this word, which says nothing of its function.
    List<Value> text =
        id == null && change.equals("update")
            ? List.of()
            : List.of(Value.of(change.getBytes(StandardCharsets.UTF_8)));
    Arguments arguments =
        new Arguments(Arguments.UPDATE, List.of(key), Codecs.string(), text, lives());
    Stamp stamp = gate.stamp(id, arguments);
    Logic logic =
        new Logic.Named(
            update.getClass().getName(),
            cells -> {
              Cell<V> cell = cells.at(0);
              cell.set(update.apply(cell.get()));
              return cells.value(0);
            });
    return write(
        "update",
        "",
        running(key, stamp, null, Value.ABSENT, logic),
        arguments,
        value -> decode(key, value, pastOf(key)));
  }

  <A, R> PreparedCall<Value, R> apply(
      String name, Procedure<A, R> command, A argument, @Nullable RequestId id) {
    return invoke(
        "apply",
        command,
        List.of(key(name)),
        new WrittenTables(List.of(table)),
        lives(),
        argument,
        id);
  }

  /** Calls a procedure whose first key is in this table. {@code lives} is as in {@link Change}. */
  <A, R> PreparedCall<Value, R> invoke(
      String call,
      Procedure<A, R> procedure,
      List<Key> keys,
      WrittenTables tables,
      List<Long> lives,
      A argument,
      @Nullable RequestId id) {
    Text.check("A procedure's name", procedure.name(), Limits.MAX_NAME_BYTES);
    if (gate.refusesAtOnce(keys, id)) {
      return PreparedCall.refused(call, procedure.name(), keys);
    }
    WriteRequest request = request(id, () -> calling(procedure, keys, tables, lives, argument, id));
    return write(
        call,
        procedure.name(),
        lives.isEmpty() ? request.change() : request.change().living(lives),
        request.arguments(),
        result -> Results.decode(gate, table.schemas, keys, result, procedure.result()));
  }

  private <A, R> WriteRequest calling(
      Procedure<A, R> procedure,
      List<Key> keys,
      WrittenTables tables,
      List<Long> lives,
      A argument,
      @Nullable RequestId id) {
    Value encoded = Value.encode(procedure.argument(), argument);
    String text = id == null ? null : SentArguments.textOf(argument);
    Codec<?> compared = text == null ? procedure.argument() : Codecs.string();
    Value identity = text == null ? encoded : Value.encode(Codecs.string(), text);
    boolean keepsForm = gate.entrance.keys().clusterLevel.has(Level.V0_13);
    Arguments arguments =
        new Arguments(
            procedure.name(),
            keys,
            compared,
            List.of(identity),
            lives,
            keepsForm ? procedure : null);
    Stamp stamp = gate.stamp(id, arguments);
    OwnProcedures.Standing standing = gate.procedures.standingOf(procedure);
    Terms terms = standing.hasNamesake() ? null : Terms.of(procedure, tables.codecs());
    Signature signature = terms == null ? null : standing.signature().on(terms);
    Value sent = Arguments.asPayload(procedure.argument(), () -> argument, encoded);
    Logic logic =
        standing.isRegistered() ? Logic.ofRegistered(procedure, sent) : Logic.of(procedure, sent);
    return new WriteRequest(
        Change.running(keys, codec, stamp, signature, sent, tables.settingNoHeldField(logic))
            .by(Cause.calling(standing.signature(), sent)),
        arguments);
  }

  PreparedCall<Scan.Page, Page<Page.Item<V>>> scan(
      String prefix, @Nullable String after, int limit, boolean holdsBack) {
    return page(
        prefix,
        after,
        limit,
        true,
        holdsBack,
        item -> new ScannedItem<>(item.name(), item.row().value(), this));
  }

  PreparedCall<Scan.Page, Page<String>> keys(String prefix, @Nullable String after, int limit) {
    return page(prefix, after, limit, false, true, Scan.Item::name);
  }

  private <T> PreparedCall<Scan.Page, Page<T>> page(
      String prefix,
      @Nullable String after,
      int limit,
      boolean values,
      boolean holdsBack,
      Function<Scan.Item, T> shown) {
    table.requireAdmitted();
    Scan scan =
        new Scan(
            table.name,
            prefix.isEmpty() ? prefix : Text.check("A prefix", prefix, Limits.MAX_KEY_BYTES),
            after == null
                ? null
                : Text.check("The key to go on after", after, Limits.MAX_KEY_BYTES),
            limit,
            // Only a value says whether its key is due.
            values || table.expires);
    return new PreparedCall<>(
        table.name,
        values ? "scan" : "keys",
        (router, done) -> new ScanCall(router, scan, holdsBack, done),
        page ->
            new Page<>(
                page.items().stream().filter(this::isListed).map(shown).toList(), page.next()));
  }

  private boolean isListed(Scan.Item item) {
    return !table.name.equals(Scan.TABLES) || !LocalTables.contains(item.name());
  }

  PreparedCall<Value, Void> place(String name, boolean here) {
    Key key = key(name);
    return new PreparedCall<>(
        table.name,
        here ? "prefer" : "release",
        (router, done) -> new PlaceCall(router, key, here, done),
        unused -> null);
  }

  PreparedCall<Optional<Owner>, Optional<Owner>> owner(String name) {
    Key key = key(name);
    return new PreparedCall<>(
        table.name,
        "owner",
        (router, done) -> new LocateCall(router, key, done),
        Function.identity());
  }

  private List<Long> lives() {
    return lifeMillis == 0 ? List.of() : List.of(lifeMillis);
  }

  private Change running(
      Key key, Stamp stamp, @Nullable Signature procedure, Value argument, Logic logic) {
    Logic checked = new WrittenTables(List.of(table)).settingNoHeldField(logic);
    Change change = Change.running(List.of(key), codec, stamp, procedure, argument, checked);
    return lifeMillis == 0 ? change : change.living(List.of(lifeMillis));
  }

  private <T> PreparedCall<Value, T> write(
      String name, String procedure, WriteRequest request, Function<Value, T> decode) {
    return write(name, procedure, request.change(), request.arguments(), decode);
  }

  private <T> PreparedCall<Value, T> write(
      String name,
      String procedure,
      Change change,
      Arguments arguments,
      Function<Value, T> decode) {
    return PreparedWrite.of(gate, name, procedure, change, arguments, decode);
  }
}
