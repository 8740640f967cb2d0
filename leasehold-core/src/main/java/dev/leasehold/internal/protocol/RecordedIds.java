package dev.leasehold.internal.protocol;

import dev.leasehold.RequestId;

/**
 * The library's ids as history and feeds show them. The receipt of such an id was dropped when its
 * caller had the answer. But only an applied write has a record, so the id is marked as it leaves
 * one, and then stands in for its receipt.
 */
public final class RecordedIds {
  /** The mark, in the name that the library's ids otherwise lack. It is never stored or sent. */
  public static final String NAME = "applied";

  private RecordedIds() {}

  /** Returns the id of an applied write, as users may have it. */
  public static RequestId shown(RequestId id) {
    return id.generated()
        ? new RequestId(NAME, id.member(), id.sequence(), id.issuedAtMillis())
        : id;
  }

  /** Whether the id itself shows that its write was applied. */
  public static boolean isApplied(RequestId id) {
    return id.generated() && id.name().equals(NAME);
  }
}
