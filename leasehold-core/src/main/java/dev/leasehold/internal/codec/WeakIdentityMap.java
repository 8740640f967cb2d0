package dev.leasehold.internal.codec;

import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Attaches a note to an object's identity, for as long as that lives. Any thread may use it. */
public final class WeakIdentityMap<V> {
  /** Its thread starts only once a note has been attached. */
  private static final class Sweeper {
    static final Cleaner CLEANER = Cleaner.create();
  }

  private static final class Held extends WeakReference<Object> {
    private final int hash;

    Held(Object key) {
      super(key);
      hash = System.identityHashCode(key);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object key = get();
      return this == other || (key != null && other instanceof Held held && held.refersTo(key));
    }
  }

  /** Finds a {@link Held} in the map. Another weak reference would be work for the collector. */
  private record Sought(Object key) {
    @Override
    public int hashCode() {
      return System.identityHashCode(key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Held held && held.refersTo(key);
    }
  }

  private final Map<Object, V> notes = new ConcurrentHashMap<>();

  public @Nullable V get(Object key) {
    return notes.get(new Sought(key));
  }

  /** The note must not refer to its key. */
  public void put(Object key, V note) {
    Held held = new Held(key);
    if (notes.put(held, note) == null) {
      Sweeper.CLEANER.register(key, () -> notes.remove(held));
    }
  }
}
