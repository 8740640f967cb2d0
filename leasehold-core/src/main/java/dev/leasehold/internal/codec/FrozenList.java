package dev.leasehold.internal.codec;

import java.io.Serializable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A decoded list. Nothing else holds its array, so unlike a wrapper it is known never to change,
 * and a value that is built around it need not copy or walk it again.
 */
public final class FrozenList<E> extends AbstractList<E> implements RandomAccess, Serializable {
  private static final long serialVersionUID = 1;

  private final @Nullable Object[] elements;

  /** Set once its elements are known to be immutable too. Threads may race to find that. */
  transient boolean deeplyImmutable;

  /** Takes the array over. */
  public FrozenList(@Nullable Object[] elements) {
    this.elements = elements;
  }

  public boolean isDeeplyImmutable() {
    return deeplyImmutable;
  }

  @Override
  @SuppressWarnings({"unchecked", "NullAway"}) // It holds whatever the declared type says.
  public E get(int index) {
    return (E) elements[index];
  }

  @Override
  public int size() {
    return elements.length;
  }

  /** Another process that deserializes it need not have this library. */
  private Object writeReplace() {
    return Collections.unmodifiableList(new ArrayList<>(this));
  }
}
