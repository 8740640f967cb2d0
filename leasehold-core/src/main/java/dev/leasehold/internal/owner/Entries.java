package dev.leasehold.internal.owner;

import dev.leasehold.Codec;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The keys that this member owns or is taking, by table, and the memory that they use. */
public final class Entries {
  /** The map's node, the key's string, the entry, and the headers of its ledger and value. */
  private static final int OVERHEAD_BYTES = 250;

  private final Map<String, Map<String, Entry>> tables = new ConcurrentHashMap<>();
  private final Map<String, Codec<?>> codecs = new ConcurrentHashMap<>();
  private final Context context;

  public Entries(Context context) {
    this.context = context;
  }

  /** Fixes a table's codec, and returns its entries for the read path. Any thread may call it. */
  public Map<String, Entry> open(String table, Codec<?> codec) {
    Codec<?> earlier = codecs.putIfAbsent(table, codec);
    if (earlier != null && !earlier.equals(codec)) {
      throw new IllegalArgumentException(
          "Table '" + table + "' is already open with another codec");
    }
    return table(table);
  }

  @Nullable Codec<?> codec(String table) {
    return codecs.get(table);
  }

  @Nullable Entry get(Key key) {
    Map<String, Entry> table = tables.get(key.table());
    return table == null ? null : table.get(key.name());
  }

  void add(Key key, Entry entry) {
    table(key.table()).put(key.name(), entry);
  }

  void remove(Key key, Entry entry) {
    entry.hide();
    table(key.table()).remove(key.name());
    if (entry.loaded()) {
      account(key, entry, -1);
      context.settings.observer().stopped(entry.lease().member().id(), key, entry.epoch);
    }
  }

  /** Starts serving a key that has just been claimed. */
  void load(Key key, Entry entry, Row row) {
    context.settings.observer().serving(entry.lease().member().id(), key, entry.epoch);
    account(key, entry, 1);
    setLedger(entry, row.ledger());
    publish(entry, row.version(), Value.of(row.value()));
  }

  void setLedger(Entry entry, byte[] ledger) {
    context.counters.add(Counters.Counter.OWNED_BYTES, ledger.length - ledgerBytes(entry));
    entry.ledger = ledger;
  }

  void publish(Entry entry, long version, Value value) {
    context.counters.add(Counters.Counter.OWNED_BYTES, weight(value) - weight(entry.committed()));
    entry.version = version;
    entry.publish(value);
  }

  long bytes() {
    return context.counters.get(Counters.Counter.OWNED_BYTES);
  }

  long size() {
    return context.counters.get(Counters.Counter.OWNED_KEYS);
  }

  /** Walks over the keys, tolerating changes along the way. */
  Iterator<Key> keys() {
    Iterator<Map.Entry<String, Map<String, Entry>>> remaining = tables.entrySet().iterator();
    return new Iterator<>() {
      private String table = "";
      private Iterator<String> names = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!names.hasNext() && remaining.hasNext()) {
          Map.Entry<String, Map<String, Entry>> next = remaining.next();
          table = next.getKey();
          names = next.getValue().keySet().iterator();
        }
        return names.hasNext();
      }

      @Override
      public Key next() {
        return new Key(table, names.next());
      }
    };
  }

  private void account(Key key, Entry entry, int sign) {
    context.counters.add(Counters.Counter.OWNED_KEYS, sign);
    context.counters.add(
        Counters.Counter.OWNED_BYTES,
        sign
            * (OVERHEAD_BYTES
                + key.name().length()
                + weight(entry.committed())
                + ledgerBytes(entry)));
  }

  private static int ledgerBytes(Entry entry) {
    return entry.ledger == null ? 0 : entry.ledger.length;
  }

  /** A value counts twice: as bytes, and decoded. */
  private static long weight(Value value) {
    return 2L * value.size();
  }

  private Map<String, Entry> table(String name) {
    return tables.computeIfAbsent(name, unused -> new ConcurrentHashMap<>());
  }
}
