package dev.leasehold.internal.protocol;

import dev.leasehold.RequestId;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The library's ids as history and feeds show them. The receipt of such an id was dropped when its
 * caller had the answer. But only an applied write has a record, so the id is marked as it leaves
 * one, and then stands in for its receipt on that record's key.
 *
 * <p>On other keys it names a new request. But a transaction may have left its receipt on one of
 * those. That then stays, and the new request's is kept {@link #beside} it.
 */
public final class RecordedIds {
  /**
   * Starts the mark, in the name that the library's ids otherwise lack. A digest of the key
   * follows.
   */
  public static final String MARK = "-applied-";

  /** No member numbers its requests that high. */
  private static final long BESIDE = 1L << 62;

  // What ends a kept call under the library's id.
  private static final byte FROM_RECORD = 0;
  private static final byte ORIGINAL = 1;
  private static final byte UNPROVEN = 2;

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
    return id.generated() && !id.name().isEmpty() ? named("", id) : id;
  }

  /** Returns the id of a request's receipt on keys of which one has the recorded write's. */
  public static RequestId beside(RequestId id) {
    return new RequestId("", id.member(), id.sequence() ^ BESIDE, id.issuedAtMillis());
  }

  /**
   * Returns a call as its receipt keeps it. Under the library's id, a last byte says whether it is
   * the retry of an unknown outcome, and not a request that has the id from a record.
   *
   * @param isUnproven whether such a retry may be another call than the one that the id was made
   *     for
   */
  public static byte[] kept(byte[] call, RequestId id, boolean isUnproven) {
    if (!id.generated()) {
      return call;
    }
    byte[] longer = Arrays.copyOf(call, call.length + 1);
    longer[call.length] = isMarked(id) ? FROM_RECORD : isUnproven ? UNPROVEN : ORIGINAL;
    return longer;
  }

  /** Returns what {@link #kept} was told. */
  public static boolean isUnproven(byte @Nullable [] call, RequestId id) {
    return call != null && id.generated() && call[call.length - 1] == UNPROVEN;
  }

  /** Whether a receipt is of the very request for which the library made its id. */
  public static boolean isOriginal(@Nullable Receipt receipt) {
    if (receipt == null || !receipt.id().generated()) {
      return false;
    }
    byte[] call = receipt.call();
    return call == null ? Fingerprints.isNone(receipt) : call[call.length - 1] != FROM_RECORD;
  }

  /**
   * Whether a receipt answers for its id whatever a transaction's other keys have. One under the
   * library's id may be of a later request, which had that id from a record.
   */
  public static boolean decides(Receipt receipt) {
    return !receipt.id().generated() || isOriginal(receipt);
  }

  public static boolean isMarked(RequestId id) {
    return id.generated() && !id.name().isEmpty() && !CarriedCalls.isCarrying(id);
  }

  /** Whether the id itself shows that its write was applied to one of these keys. */
  public static boolean isAppliedTo(RequestId id, List<Key> keys) {
    return isMarked(id) && keys.stream().map(RecordedIds::markOf).anyMatch(id.name()::equals);
  }

  public static RequestId named(String name, RequestId id) {
    return new RequestId(name, id.member(), id.sequence(), id.issuedAtMillis());
  }

  private static String markOf(Key key) {
    Buffer out = new Buffer(64);
    Encodings.putKey(out, key);
    long digest = UUID.nameUUIDFromBytes(out.toArray()).getLeastSignificantBits();
    return MARK + HexFormat.of().toHexDigits(digest);
  }
}
