package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.lease.ClusterLevel;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The keys that this member owns or is taking, by table, and the heap that they use. */
public final class OwnedKeys {
  /** The map's node and slot, the entry, and the headers of the key's string and of its ledger. */
  private static final int OVERHEAD_BYTES = 176;

  private static final int TRAFFIC_BYTES = 80;

  public final Stower stower;
  public final ClusterLevel clusterLevel = new ClusterLevel();
  public final OpenSchemas schemas = new OpenSchemas();
  private final Map<String, OwnedTable> tables = new ConcurrentHashMap<>();
  private final Counters counters;
  private final Observer observer;
  private @Nullable Alarms alarms;

  /**
   * Until when another member may show a value on the strength of this one's lease: a copy, or the
   * old value of a key that it has committed with a loan. It outlasts a failed engine.
   */
  public long vouchedUntilNanos;

  public OwnedKeys(Counters counters, Observer observer) {
    this.counters = counters;
    this.observer = observer;
    stower = new Stower(counters);
  }

  /** Sets the alarms of the present engine. */
  public void ringOnChange(Alarms present) {
    alarms = present;
  }

  /** Forgets every key without a word to anyone. The lease must have ended. */
  public void clear() {
    alarms = null;
    stower.clear();
    for (OwnedTable table : tables.values()) {
      table.copies.clear();
      table.entries.clear((name, entry) -> stop(new Key(table.name, name), entry));
    }
    counters.add(Counter.OWNED_KEYS, -size());
    counters.add(Counter.OWNED_BYTES, -bytes());
  }

  /** Fixes a table's codec. Any thread may call it. */
  public OwnedTable open(String name, Codec<?> codec) {
    OwnedTable table = table(name);
    table.open(codec);
    return table;
  }

  public OwnedTable table(String name) {
    OwnedTable table = tables.get(name);
    return table != null
        ? table
        : tables.computeIfAbsent(name, key -> new OwnedTable(key, stower, schemas));
  }

  /** Returns the names of the tables that {@linkplain OwnedTable#expires expire}. */
  public List<String> expiringTables() {
    return tables.values().stream()
        .filter(table -> table.expires)
        .map(table -> table.name)
        .toList();
  }

  /** Returns the tables on whose values this process may run code. */
  public List<String> usableTables() {
    return tables.values().stream().filter(OwnedTable::isUsable).map(table -> table.name).toList();
  }

  public @Nullable Entry get(Key key) {
    return table(key.table()).entries.get(key.name());
  }

  public boolean serves(Key key) {
    Entry entry = get(key);
    return entry != null && entry.loaded();
  }

  /** Whether this member serves the key under a lease that holds, so that no other member can. */
  public boolean owns(Key key, Clock clock) {
    Entry entry = get(key);
    return entry != null && entry.loaded() && entry.isLeased(clock);
  }

  void remove(Key key, Entry entry) {
    unload(key, entry);
    ring(key);
  }

  /** Removes a key's entry, and leaves its alarms standing. */
  void unload(Key key, Entry entry) {
    table(key.table()).entries.remove(key.name());
    stop(key, entry);
  }

  private void stop(Key key, Entry entry) {
    entry.hide();
    if (entry.state != null) {
      vouchedUntilNanos = Math.max(vouchedUntilNanos, entry.state.promisedNanos());
    }
    if (entry.loaded()) {
      counters.add(Counter.OWNED_KEYS, -1);
      counters.add(Counter.OWNED_BYTES, -entry.heapBytes);
      if (!entry.standsIn()) {
        observer.stopped(entry.member(), key, entry.epoch);
      }
    }
  }

  /** Starts serving a key. */
  void load(KeyState state, Row row) {
    Entry entry = state.entry;
    if (!entry.standsIn()) {
      observer.serving(entry.member(), state.key, entry.epoch);
    }
    counters.add(Counter.OWNED_KEYS, 1);
    entry.ledger = row.ledger();
    entry.version = row.version();
    Value value = Value.of(row.value());
    entry.publish(value);
    weigh(state, value);
    state.table.saw(value);
  }

  /** Takes up the row that a borrower has committed. */
  public void publish(KeyState state, Row row) {
    state.entry.ledger = row.ledger();
    publish(state, row.version(), Value.of(row.value()));
  }

  public void publish(KeyState state, long version, Value value) {
    state.entry.version = version;
    state.entry.publish(value);
    ring(state.key);
    weigh(state, value);
    if (value.bytes() != null && !state.table.hasSeenValue()) {
      state.table.saw(value);
    }
  }

  private void ring(Key key) {
    if (alarms != null) {
      alarms.ring(key);
    }
  }

  void setLedger(Entry entry, byte[] ledger) {
    int grownBytes = ledger.length - Objects.requireNonNull(entry.ledger).length;
    entry.ledger = ledger;
    entry.heapBytes += grownBytes;
    counters.add(Counter.OWNED_BYTES, grownBytes);
  }

  private void weigh(KeyState state, Value value) {
    Entry entry = state.entry;
    long bytes =
        OVERHEAD_BYTES
            + (entry.traffic == null ? 0 : TRAFFIC_BYTES)
            + state.key.name().length()
            + Objects.requireNonNull(entry.ledger).length
            + state.table.heapBytes(value);
    int before = entry.heapBytes;
    entry.heapBytes = (int) Math.min(Integer.MAX_VALUE / 2, bytes);
    counters.add(Counter.OWNED_BYTES, entry.heapBytes - before);
  }

  public long bytes() {
    return counters.get(Counter.OWNED_BYTES);
  }

  public long size() {
    return counters.get(Counter.OWNED_KEYS);
  }

  /** Walks over the keys, as loosely as {@link Entries#names} does. */
  public Iterator<Key> iterator() {
    Iterator<OwnedTable> remaining = tables.values().iterator();
    return new Iterator<>() {
      private String table = "";
      private Iterator<String> names = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!names.hasNext() && remaining.hasNext()) {
          OwnedTable next = remaining.next();
          table = next.name;
          names = next.entries.names();
        }
        return names.hasNext();
      }

      @Override
      public Key next() {
        return new Key(table, names.next());
      }
    };
  }
}
