package dev.leasehold.internal.member;

import dev.leasehold.RequestId;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;

/** A request's function, by its name, and what it is called on. */
public record Invocation(String function, List<Key> keys, Value argument, RequestId id) {
  /** Returns the request's first key. An id names another request on each key. */
  Key key() {
    return keys.get(0);
  }

  /** The table counts as part of the function, since its codec may be what does not return. */
  boolean hasFunctionOf(Invocation other) {
    return function.equals(other.function) && key().table().equals(other.key().table());
  }

  @Override
  public String toString() {
    return "'" + function + "' of request " + id + " on " + keys;
  }
}
