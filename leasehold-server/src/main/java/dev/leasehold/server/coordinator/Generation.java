package dev.leasehold.server.coordinator;

import java.time.Instant;

/**
 * Where a coordinator's member ids and epochs begin. The generation is in the high bits, so all
 * that a rebuilt coordinator issues is above all that came before.
 *
 * <p>A coordinator that starts empty cannot tell a first boot from the loss of all its disks. So
 * within its generation it starts from the wall clock, which counts faster than it issues either.
 */
public record Generation(int number) {
  /** For a coordinator whose cluster id ends with it, so that no other came before. */
  public static final int ONLY = 0;

  /** Above any epoch that a coordinator can issue, and far from overflow. */
  static final long EPOCH_LIMIT = 1L << 62;

  private static final long ORIGIN_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final int MEMBER_BITS = 42;
  private static final int EPOCH_BITS = 52;
  private static final long MAX_NUMBER = EPOCH_LIMIT >> EPOCH_BITS;

  /** 69 years. The other half of the range is left for a coordinator whose clock is far ahead. */
  private static final long MAX_MILLIS = 1L << (MEMBER_BITS - 1);

  private static final long UNHEARD_MEMBERS = 1 << 20;

  public Generation {
    if (number < ONLY || number > MAX_NUMBER) {
      throw new IllegalArgumentException(
          "generation must be from 1 to " + MAX_NUMBER + ", not " + number);
    }
  }

  boolean mayHavePredecessor() {
    return number != ONLY;
  }

  /** Returns an id that is above those of all earlier generations. */
  long lowestMember() {
    return firstMember(0);
  }

  long firstMember(long wallMillis) {
    return start(wallMillis) + 1;
  }

  /**
   * Returns a first id that is also well above one which an earlier coordinator issued, in case the
   * wall clock has gone back since. Members that are dead or silent may have had a few more.
   */
  long firstMember(long wallMillis, long earlierMember) {
    boolean ofThisGeneration = mayHavePredecessor() && earlierMember < firstMember(Long.MAX_VALUE);
    long byClock = firstMember(wallMillis);
    return ofThisGeneration && earlierMember >= byClock ? earlierMember + UNHEARD_MEMBERS : byClock;
  }

  /** Returns the first id by the clock that named a history, which counts from the same origin. */
  long firstMemberOf(long history) {
    return firstMember(ORIGIN_MILLIS + history);
  }

  long firstEpoch(long wallMillis) {
    return (start(wallMillis) << (EPOCH_BITS - MEMBER_BITS)) + 1;
  }

  private long start(long wallMillis) {
    long millis = Math.min(Math.max(0, wallMillis - ORIGIN_MILLIS), MAX_MILLIS);
    return mayHavePredecessor() ? ((number - 1L) << MEMBER_BITS) + millis : 0;
  }
}
