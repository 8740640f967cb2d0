package dev.leasehold.internal.codec.json;

/**
 * A field that only other builds have.
 *
 * @param json what it holds until one of them sets it
 */
public record Guest(String json) {
  /** One whose default is no constant. All that is known is that it is no renamed field. */
  public static final Guest NEVER_UNSET = new Guest("");
}
