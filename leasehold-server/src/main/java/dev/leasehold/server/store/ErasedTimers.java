package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The erased keys whose timers were too many to delete at once, each with the version that erased
 * it. A timer of such a key counts as gone unless it bears that version, as those set since do.
 *
 * <p>This is each replica's own, as its {@link TimerSweep} is. All give the same answers, since a
 * hidden timer cannot be told from a deleted one.
 */
final class ErasedTimers implements Keeper.Screen {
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

  /** The record under a timer's name tells whether it is hidden. */
  @Override
  public byte @Nullable [] markOf(byte[] recordKey) {
    return versionOf(TimerLayout.keyIn(recordKey)) == 0 ? null : TimerLayout.nameKeyOf(recordKey);
  }

  @Override
  public byte[] shown(Entry record, byte @Nullable [] named) {
    return hides(TimerLayout.keyIn(record.key()), named) ? new byte[0] : record.value();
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
