package dev.leasehold;

import java.time.Duration;

/** The limits on input. A call that passes one is refused at once and changes nothing. */
public final class Limits {
  /** The most UTF-8 bytes in a key. */
  public static final int MAX_KEY_BYTES = 1024;

  /** The most UTF-8 bytes in the name of a table, a procedure or a request id. */
  public static final int MAX_NAME_BYTES = 128;

  /** The most bytes in an encoded value, argument or result. */
  public static final int MAX_VALUE_BYTES = 4 << 20;

  /** The most keys in one transaction. */
  public static final int MAX_TRANSACTION_KEYS = 64;

  /** The most bytes in one transaction's values together, with its result counted for each key. */
  public static final int MAX_TRANSACTION_BYTES = 16 << 20;

  /** The most keys in one {@code getAll}. */
  public static final int MAX_GET_ALL_KEYS = 10_000;

  /**
   * The largest result of an {@code update} that is kept for retries. See {@link
   * AlreadyAppliedException}. The results of commands and transactions are kept whole.
   */
  public static final int MAX_REMEMBERED_UPDATE_BYTES = 256;

  /** The most watches that one member has open. */
  public static final int MAX_WATCHES = 100_000;

  /** The longest time to live, which is 100 years. */
  public static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(36_525);

  private Limits() {}
}
