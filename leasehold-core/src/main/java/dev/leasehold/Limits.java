package dev.leasehold;

import java.time.Duration;

/** The limits on input. A call that passes one is refused at once and changes nothing. */
public final class Limits {
  /** The most UTF-8 bytes in a key. */
  public static final int MAX_KEY_BYTES = 1024;

  /** The most UTF-8 bytes in the name of a table, a procedure, a timer or a request id. */
  public static final int MAX_NAME_BYTES = 128;

  /**
   * The most bytes in an encoded value, argument or result, or in a refusal.
   *
   * <p>A value with a time to live may have 20 bytes less. No value may start with the bytes that
   * mark a time to live or a declared version, which {@code docs/formats.md} lists.
   */
  public static final int MAX_VALUE_BYTES = 4 << 20;

  /** The most keys in one transaction. */
  public static final int MAX_TRANSACTION_KEYS = 64;

  /**
   * The most bytes in one transaction's values together, with its result counted for each key. Its
   * refusal counts for each key too.
   */
  public static final int MAX_TRANSACTION_BYTES = 16 << 20;

  /** The most keys in one {@code getAll}. */
  public static final int MAX_GET_ALL_KEYS = 10_000;

  /**
   * The largest result of an {@code update} that is kept for retries. See {@link
   * AlreadyAppliedException}. The results of commands and transactions are kept whole.
   */
  public static final int MAX_REMEMBERED_UPDATE_BYTES = 256;

  /** The most tables that one member opens. Each stays open until the member closes. */
  public static final int MAX_TABLES = 4096;

  /** The most watches that one member has open. */
  public static final int MAX_WATCHES = 100_000;

  /** The longest time to live, which is 100 years. */
  public static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(36_525);

  /** The most bytes in the encoded argument of a command that is scheduled or sent. */
  public static final int MAX_TIMER_ARGUMENT_BYTES = 64 << 10;

  /** How often one run of a procedure may schedule, cancel, send and emit, in all. */
  public static final int MAX_EFFECTS = 10_000;

  /** The most bytes that those may hold together, with their names and about 100 for each. */
  public static final int MAX_EFFECT_BYTES = 4 << 20;

  /** The most {@linkplain Index indexes} of one table. */
  public static final int MAX_INDEXES = 8;

  /** The most fields of one index. */
  public static final int MAX_INDEX_FIELDS = 4;

  /** How many bytes of UTF-8 at the start of a text an index sorts by, and a query may name. */
  public static final int MAX_INDEXED_TEXT_BYTES = 255;

  /** The most keys in one page of a {@link Query}. */
  public static final int MAX_INDEX_PAGE = 1000;

  private Limits() {}
}
