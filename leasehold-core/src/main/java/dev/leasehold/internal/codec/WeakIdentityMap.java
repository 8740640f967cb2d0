package dev.leasehold.internal.codec;

import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Attaches a note to an object's identity, for as long as that lives. Any thread may use it. */
final class WeakIdentityMap<V> {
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

  private final Map<Held, V> notes = new ConcurrentHashMap<>();

  @Nullable V get(Object key) {
    return notes.get(new Held(key));
  }

  /** The note must not refer to its key. */
  void put(Object key, V note) {
    Held held = new Held(key);
    if (notes.put(held, note) == null) {
      Sweeper.CLEANER.register(key, () -> notes.remove(held));
    }
  }
}
