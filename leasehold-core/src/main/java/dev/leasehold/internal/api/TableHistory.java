package dev.leasehold.internal.api;

import dev.leasehold.History;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.internal.call.OutcomeCall;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.history.OtherSides;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A table's calls about its history. Values are rebuilt on the caller's thread. */
public final class TableHistory<V> implements History<V> {
  private static final long NO_VERSION = Long.MAX_VALUE;
  private static final int MOST_LISTED = 10;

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
  public void shortenTo(Duration time) {
    retention.shortenTo(time);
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
    long expiresMillis = moment.value().expiresMillis();
    boolean expired = expiresMillis <= millis;
    // As for any read, the key's present value counts as expired only once its removal is
    // committed.
    if (expired && Arrays.equals(row(newestPage(key)).value(), moment.value().bytes())) {
      expired = expiresMillis <= gate.clock.expiryMillis();
      if (expired && gate.await(gate.begin(calls.get(name))).bytes() != null) {
        return at(name, time);
      }
    }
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
    return restore(checked(name, state), version, id, false);
  }

  @Override
  public boolean restoreOneSided(
      String name, State<V> state, long version, @Nullable RequestId id) {
    return restore(checked(name, state), version, id, true);
  }

  private boolean restore(
      PastState<V> state, long version, @Nullable RequestId id, boolean oneSided) {
    SharedTimeout time = new SharedTimeout(gate);
    HistoryQuery.Page newest = newestPage(time.gate(), state.key());
    if (isPurged(newest) && isAt(newest, version)) {
      // A new claim stops its version from rising further. An owner may not have seen the purge.
      time.gate().await(calls.place(state.key().name(), false));
      time.gate().await(calls.place(state.key().name(), true));
      newest = newestPage(time.gate(), state.key());
    }
    // A call that must not run still goes to the owner, which gives a retry its first outcome.
    boolean mayRun = isAt(newest, version) && !hasRun(time.gate(), state.key(), id);
    if (mayRun && !oneSided) {
      HistoryQuery.Page looked = newest;
      List<String> staying = time.apart(() -> otherSides(state, looked)).describe(Key::toString);
      if (!staying.isEmpty()) {
        throw new IllegalStateException(
            "Restoring %s would not undo %s%s. Nothing was changed; restoreOneSided does it all the same"
                .formatted(
                    state,
                    String.join("; ", staying.subList(0, Math.min(staying.size(), MOST_LISTED))),
                    staying.size() > MOST_LISTED ? "; and more" : ""));
      }
    }
    RepairCheck check = new RepairCheck(time::gate, calls);
    try (check.versions) {
      Value value = mayRun ? fitted(check, state.stored(), row(newest)) : state.stored();
      long expected = mayRun ? row(newest).version() : NO_VERSION;
      return time.gate().await(calls.restore(state.key(), value, state.name(), expected, id));
    }
  }

  private static Value fitted(RepairCheck check, Value past, Row present) {
    try {
      Value value = check.inStoredVersion(past);
      check.require(value, Value.of(present.value()), false);
      return value;
    } catch (OutcomeUnknownException ofTheEntry) {
      // Its retry would end a field's hold, and restore nothing.
      throw new NotAppliedException("The table's entry could not be changed in time");
    }
  }

  /**
   * Stores an operator's checked bytes, or deletes the key, if that is still at a version. Its
   * owner compares the version, as for a restore, and so it needs no history.
   */
  public boolean replaceAt(String name, long version, Value value) {
    return gate.await(calls.restore(calls.key(name), value, "an operator's value", version, null));
  }

  /** Whether a key is known not to have been written since it was at this version. */
  public boolean isAt(String name, long version) {
    return isAt(newestPage(calls.key(name)), version);
  }

  /**
   * A purged key has the store's floor for its version, which other keys' purges raise. Records
   * leave a history only from its old end, so its newest one is the key's last write.
   */
  private static boolean isAt(HistoryQuery.Page newest, long version) {
    return version == row(newest).version()
        || (isPurged(newest)
            && version < row(newest).version()
            && !newest.records().isEmpty()
            && newest.records().get(0).id().version() <= version);
  }

  private static boolean isPurged(HistoryQuery.Page newest) {
    return row(newest).value() == null && row(newest).ledger().length == 0;
  }

  private static boolean hasRun(Gate gate, Key key, @Nullable RequestId id) {
    return id != null
        && gate.await(
            new PreparedCall<RequestOutcome, Boolean>(
                key.table(),
                "outcomeOf",
                (router, done) -> new OutcomeCall(router, id, List.of(key), done),
                outcome ->
                    outcome != RequestOutcome.NOT_SO_FAR && outcome != RequestOutcome.UNKNOWN));
  }

  /** Whether a key has any record. A table that keeps no history has none. */
  public boolean hasRecords(String name) {
    return !newestPage(calls.key(name)).records().isEmpty();
  }

  /** Returns what a restore of this state would not undo. */
  public OtherSides otherSides(String name, State<V> state) {
    PastState<V> past = checked(name, state);
    return otherSides(past, newestPage(past.key()));
  }

  private OtherSides otherSides(PastState<V> state, HistoryQuery.Page newest) {
    return newest.setting().isOn()
        ? OtherSides.after(
            new KeyPast.Moment(state.stored(), state.end()),
            Value.of(row(newest).value()),
            past(state.key()))
        : OtherSides.unrecorded();
  }

  private PastState<V> checked(String name, State<V> state) {
    Key key = calls.key(name);
    if (!(state instanceof PastState<V> past) || !past.key().equals(key)) {
      throw new IllegalArgumentException(state + " is not from the history of " + key);
    }
    return past;
  }

  private static Row row(HistoryQuery.Page newest) {
    return Objects.requireNonNull(newest.reading()).row();
  }

  private HistoryQuery.Page newestPage(Gate timed, Key key) {
    return new TableHistory<>(timed, calls).newestPage(key);
  }

  private HistoryQuery.Page newestPage(Key key) {
    return read(new HistoryQuery(key, null, 1));
  }

  private HistoryQuery.Page read(HistoryQuery query) {
    return retention.ask(query.key(), (store, reply) -> store.readHistory(query, reply));
  }

  private KeyPast past(Key key) {
    return new KeyPast(key, this::read, gate.clock.historyMillis());
  }
}
