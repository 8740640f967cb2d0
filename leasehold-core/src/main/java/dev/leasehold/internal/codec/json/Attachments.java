package dev.leasehold.internal.codec.json;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Ties unknown fields to decoded objects, for as long as those live. It is empty unless another
 * build's values have been read. It serves the whole process, so that fields follow an object from
 * one table, argument or result to another.
 */
final class Attachments {
  /** By the object that has the fields. */
  static final Attachments OBJECTS = new Attachments();

  /** By each string, collection or other object that it holds. */
  static final Attachments HELD = new Attachments();

  private final Map<Key, UnknownFields> byObject = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  private Attachments() {}

  static boolean areEmpty() {
    OBJECTS.forgetCollected();
    HELD.forgetCollected();
    return OBJECTS.byObject.isEmpty() && HELD.byObject.isEmpty();
  }

  void put(Object holder, UnknownFields fields) {
    forgetCollected();
    byObject.put(new Key(holder, collected), fields);
  }

  @Nullable UnknownFields of(@Nullable Object holder) {
    return holder == null ? null : byObject.get(new Key(holder, null));
  }

  private void forgetCollected() {
    for (Object key = collected.poll(); key != null; key = collected.poll()) {
      byObject.remove(key);
    }
  }

  /** Compares by identity: two swords that are equal to this build may differ to the next. */
  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object holder, @Nullable ReferenceQueue<Object> queue) {
      super(holder, queue);
      hash = System.identityHashCode(holder);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object holder = get();
      return this == other || (other instanceof Key key && holder != null && key.refersTo(holder));
    }
  }
}
