package dev.leasehold.internal.member;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.List;

/**
 * A request's function, by its name, and what it is called on.
 *
 * @param id is the same for all tries
 * @param hasHung whether an earlier try, on any member, is known not to have returned
 */
public record Invocation(
    String function, List<Key> keys, Value argument, RequestId id, boolean hasHung) {
  private static final long NO_MEMBER = -1;

  Invocation(String function, List<Key> keys, Value argument, RequestId id) {
    this(function, keys, argument, id, false);
  }

  /** Each try of a timer is a new request, so its id here is made from what they share. */
  public static Invocation of(String function, List<Key> keys, Value argument, Stamp stamp) {
    Stamp.DueTimer timer = stamp.timer();
    if (timer == null) {
      return new Invocation(function, keys, argument, stamp.id());
    }
    long call = Integer.toUnsignedLong(function.hashCode() + Arrays.hashCode(argument.bytes()));
    RequestId id = new RequestId(timer.name(), NO_MEMBER, call, timer.setForMillis());
    return new Invocation(function, keys, argument, id, timer.hasHung());
  }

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
    return "'" + function + "' of " + RecordedIds.inMessage(id) + " on " + keys;
  }
}
