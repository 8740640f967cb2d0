package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The erased keys whose timers were too many to delete at once, each with the version that erased
 * it. A timer of such a key counts as gone unless it bears that version, as those set since do.
 *
 * <p>This is each replica's own, as its {@link TimerSweep} is. All give the same answers, since a
 * hidden timer cannot be told from a deleted one.
 */
final class ErasedTimers {
  private final Map<Key, Long> versions = new LinkedHashMap<>();

  void add(Key key, long version) {
    versions.put(key, version);
  }

  void remove(Key key) {
    versions.remove(key);
  }

  /** Returns the keys, with the one that has waited longest first. */
  Set<Key> keys() {
    return versions.keySet();
  }

  /** Returns the version that erased a key, or 0 if it has no hidden timers. */
  long versionOf(Key key) {
    return versions.isEmpty() ? 0 : versions.getOrDefault(key, 0L);
  }

  /** Whether the timer with this record under its name is gone. */
  boolean hides(Key key, byte @Nullable [] named) {
    long version = versionOf(key);
    return named == null || (version != 0 && TimerLayout.Named.of(named).erasure() < version);
  }

  /** Returns the keys of the records that tell which of a page's are hidden. */
  List<byte[]> namesFor(List<Entry> page) {
    return page.stream().map(Entry::key).filter(this::mayHide).map(TimerLayout::nameKeyOf).toList();
  }

  /** Returns a page with an empty value for each hidden record, given its {@link #namesFor}. */
  List<Entry> withoutHidden(List<Entry> page, List<Entry> names) {
    Map<byte[], byte[]> named = new TreeMap<>(Arrays::compareUnsigned);
    names.forEach(name -> named.put(name.key(), name.value()));
    return page.stream()
        .map(
            entry -> {
              byte[] key = entry.key();
              return mayHide(key)
                      && hides(TimerLayout.keyIn(key), named.get(TimerLayout.nameKeyOf(key)))
                  ? new Entry(key, new byte[0])
                  : entry;
            })
        .toList();
  }

  private boolean mayHide(byte[] recordKey) {
    return !versions.isEmpty()
        && TimerLayout.holds(recordKey)
        && versions.containsKey(TimerLayout.keyIn(recordKey));
  }

  /** Returns these as they are now, for a search on another thread or of a view. */
  ErasedTimers copy() {
    ErasedTimers copy = new ErasedTimers();
    copy.versions.putAll(versions);
    return copy;
  }

  void write(Buffer out) {
    Wire.putNumber(out, versions.size());
    versions.forEach(
        (key, version) -> {
          Encodings.putKey(out, key);
          Wire.putNumber(out, version);
        });
  }

  void read(Buffer in) {
    for (int left = Wire.getCount(in); left > 0; left--) {
      versions.put(Encodings.getKey(in), Wire.getNumber(in));
    }
  }
}
