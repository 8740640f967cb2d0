package dev.leasehold.internal.codec.json;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The unknown fields of every decoded object that has some, for as long as the object lives. It is
 * empty unless another build's values have been read. There is one for the process, so that fields
 * follow an object from one table, argument or result to another.
 */
final class Attachments {
  /**
   * The unknown fields of one object.
   *
   * @param stored the bytes that it was decoded from
   * @param index its number among the objects of those bytes that have unknown fields
   * @param unset the class's fields that the stored object lacked, and that an unknown one could be
   *     under another name
   */
  record Attachment(byte[] stored, int index, List<Node> fields, List<String> unset) {}

  private static final Map<Key, Attachment> BY_OBJECT = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private Attachments() {}

  static boolean isEmpty() {
    if (BY_OBJECT.isEmpty()) {
      return true;
    }
    forgetCollected();
    return false;
  }

  static void put(Object holder, Attachment attachment) {
    forgetCollected();
    BY_OBJECT.put(new Key(holder, COLLECTED), attachment);
  }

  static @Nullable Attachment of(@Nullable Object holder) {
    return holder == null ? null : BY_OBJECT.get(new Key(holder, null));
  }

  private static void forgetCollected() {
    for (Object key = COLLECTED.poll(); key != null; key = COLLECTED.poll()) {
      BY_OBJECT.remove(key);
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
