package dev.leasehold.internal.api;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A table's calls about its history. Values are rebuilt on the caller's thread. */
final class TableHistory<V> implements History<V> {
  private final Gate gate;
  private final TableCalls<V> calls;
  private final Retention retention;

  TableHistory(Gate gate, TableCalls<V> calls) {
    this.gate = gate;
    this.calls = calls;
    retention = new Retention(gate, calls.table.name, "the history of '" + calls.table.name + "'");
  }

  @Override
  public void keepFor(Duration time) {
    retention.keepFor(time);
  }

  @Override
  public void discard() {
    retention.discard();
  }

  @Override
  public Optional<Duration> keptFor() {
    return retention.keptFor();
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
        query -> retention.ask(key, (store, reply) -> store.readHistory(query, reply)),
        gate.clock.historyMillis());
  }
}
