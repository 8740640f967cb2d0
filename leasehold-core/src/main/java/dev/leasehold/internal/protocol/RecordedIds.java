package dev.leasehold.internal.protocol;

import dev.leasehold.RequestId;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * The library's ids as history and feeds show them. The receipt of such an id was dropped when its
 * caller had the answer. But only an applied write has a record, so the id is marked as it leaves
 * one, and then stands in for its receipt on that record's key.
 */
public final class RecordedIds {
  /**
   * Starts the mark, in the name that the library's ids otherwise lack. A digest of the key
   * follows.
   */
  public static final String MARK = "-applied-";

  private RecordedIds() {}

  /** Returns the id of a write that was applied to a key, as users may have it. */
  public static RequestId shown(RequestId id, Key key) {
    return id.generated() ? named(markOf(key), id) : id;
  }

  /**
   * Names a request that has not ended. The library's id is left out: its receipt goes once the
   * call is answered, so a retry under it would run again.
   */
  public static String inMessage(RequestId id) {
    return id.generated()
        ? "a request of " + Instant.ofEpochMilli(id.issuedAtMillis())
        : "request " + id;
  }

  /** Returns an id as it is sent and stored. */
  public static RequestId unmarked(RequestId id) {
    return isMarked(id) ? named("", id) : id;
  }

  public static boolean isMarked(RequestId id) {
    return id.generated() && !id.name().isEmpty();
  }

  /** Whether the id itself shows that its write was applied to one of these keys. */
  public static boolean isAppliedTo(RequestId id, List<Key> keys) {
    return isMarked(id) && keys.stream().map(RecordedIds::markOf).anyMatch(id.name()::equals);
  }

  private static RequestId named(String name, RequestId id) {
    return new RequestId(name, id.member(), id.sequence(), id.issuedAtMillis());
  }

  private static String markOf(Key key) {
    Buffer out = new Buffer(64);
    Encodings.putKey(out, key);
    long digest = UUID.nameUUIDFromBytes(out.toArray()).getLeastSignificantBits();
    return MARK + HexFormat.of().toHexDigits(digest);
  }
}
