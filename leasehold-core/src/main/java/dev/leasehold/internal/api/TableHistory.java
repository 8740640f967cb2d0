package dev.leasehold.internal.api;

import dev.leasehold.History;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.HistoryCall;
import dev.leasehold.internal.call.HistoryPermitCall;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.history.Settings;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table's calls about its history. Values are rebuilt on the caller's thread. */
final class TableHistory<V> implements History<V> {
  private final Gate gate;
  private final TableCalls<V> calls;
  private final String table;

  TableHistory(Gate gate, TableCalls<V> calls) {
    this.gate = gate;
    this.calls = calls;
    table = calls.table.name;
  }

  @Override
  public void keepFor(Duration time) {
    long keepMillis = Settings.keepMillis(time);
    // This comes first, so that a store which cannot keep history shuts no member out.
    requireWholeStoreRecords();
    requireEveryMemberRecords();
    change(keepMillis);
  }

  /** This setting changes nothing, but only a store that could keep another one answers it. */
  private void requireWholeStoreRecords() {
    try {
      set(HistorySetting.none(table));
    } catch (NotAppliedException e) {
      throw new NotAppliedException(
          e.getMessage() + ". To keep a history, all of the store must be up, at 0.9.0 or later");
    }
  }

  private void requireEveryMemberRecords() {
    List<Address> old =
        gate.await(
            new PreparedCall<List<Address>, List<Address>>(
                table,
                "history",
                (router, done) -> new HistoryPermitCall(router, wholeTable(), done),
                Function.identity()));
    if (!old.isEmpty()) {
      throw new IllegalStateException(
          "Table '%s' cannot keep its history until every member runs 0.9.0 or later. The one at %s does not%s"
              .formatted(
                  table,
                  old.get(0),
                  old.size() == 1 ? "" : ", nor do " + (old.size() - 1) + " more"));
    }
  }

  @Override
  public void discard() {
    change(0);
  }

  private void change(long keepMillis) {
    HistorySetting present = setting();
    while (true) {
      HistorySetting next = Settings.next(present, keepMillis, gate.clock.historyMillis());
      if (next.equals(present)) {
        return;
      }
      HistorySetting newest = set(next);
      // Another caller's setting may have reached only a part of the store.
      present = newest.equals(next) ? next : setting();
    }
  }

  private HistorySetting set(HistorySetting setting) {
    return ask(wholeTable(), (store, reply) -> store.setHistory(setting, reply));
  }

  @Override
  public Optional<Duration> keptFor() {
    return Optional.of(setting())
        .filter(HistorySetting::isOn)
        .map(setting -> Duration.ofMillis(setting.keepMillis()));
  }

  private HistorySetting setting() {
    List<HistorySetting> all = ask(wholeTable(), Store::historySettings);
    return all.stream()
        .filter(setting -> setting.table().equals(table))
        .findAny()
        .orElse(HistorySetting.none(table));
  }

  @Override
  public Listing<V> list(String name, @Nullable Id before, int limit) {
    if (limit < 1 || limit > HistoryQuery.MOST_RECORDS) {
      throw new IllegalArgumentException(
          "A page holds 1 to " + HistoryQuery.MOST_RECORDS + " writes, not " + limit);
    }
    Key key = calls.key(name);
    KeyPast.Writes found = past(key).list(before, limit);
    return new Listing<>(
        found.writes().stream().<Entry<V>>map(write -> new PastWrite<>(calls, key, write)).toList(),
        found.version(),
        Instant.ofEpochMilli(found.sinceMillis()),
        found.next());
  }

  @Override
  public Optional<Entry<V>> entry(String name, Id id) {
    Id next = new Id(id.version(), (int) Math.min(Integer.MAX_VALUE, id.index() + 1L));
    return list(name, next, 1).entries().stream().filter(entry -> entry.id().equals(id)).findAny();
  }

  @Override
  public State<V> at(String name, Instant time) {
    Key key = calls.key(name);
    long millis = millis(time);
    KeyPast.Moment moment = past(key).at(millis);
    boolean expired = moment.value().expiresMillis() <= Math.min(millis, gate.clock.expiryMillis());
    return new PastState<>(
        calls, key, expired ? Value.ABSENT : moment.value(), moment.end(), "at " + time);
  }

  private static long millis(Instant time) {
    try {
      return time.toEpochMilli();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("No history reaches " + time, e);
    }
  }

  @Override
  public boolean restore(String name, State<V> state, long version, @Nullable RequestId id) {
    Key key = calls.key(name);
    if (!(state instanceof PastState<V> past) || !past.key().equals(key)) {
      throw new IllegalArgumentException(state + " is not from the history of " + key);
    }
    return gate.await(calls.restore(key, past.stored(), past.name(), version, id));
  }

  private KeyPast past(Key key) {
    return new KeyPast(
        key,
        query -> ask(key, (store, reply) -> store.readHistory(query, reply)),
        gate.clock.historyMillis());
  }

  private Key wholeTable() {
    return new Key(table, "*");
  }

  private <T> T ask(Key key, BiFunction<Store, Consumer<T>, Call> question) {
    return gate.await(
        new PreparedCall<T, T>(
            table,
            "history",
            (router, done) -> new HistoryCall<>(router, key, question, done),
            Function.identity()));
  }
}
