package dev.leasehold.internal.member;

import dev.leasehold.MovePolicy;
import dev.leasehold.Procedure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;

/** What the engine needs of a member's settings. {@code LeaseholdBuilder} explains each. */
public record MemberSettings(
    long timeoutNanos,
    long maxMemoryBytes,
    int maxInFlight,
    MovePolicy movePolicy,
    List<Procedure<?, ?>> procedures,
    Executor callbacks,
    Executor sideThreads,
    Observer observer,
    int readsBeforeCopies,
    int waitsAtDirectory) {
  /**
   * A key gets read copies once others have read it this often, less 16 for each write. The
   * simulation asks for fewer, so that its short runs have copies too.
   */
  public static final int READS_BEFORE_COPIES = 128;

  /**
   * This many keys may wait at the directory for silent owners, before others wait in the member.
   * The simulation allows fewer, since it has few keys.
   */
  public static final int WAITS_AT_DIRECTORY = 16;

  /** A call counts against {@link #maxInFlight} once, and once more for each of these. */
  public static final int BYTES_PER_CALL = 4096;

  /** Returns a timeout that a user has given, if it is allowed. */
  public static Duration checkTimeout(Duration value) {
    if (value.compareTo(Duration.ofMillis(100)) < 0 || value.compareTo(Duration.ofMinutes(5)) > 0) {
      throw new IllegalArgumentException("timeout must be from 100 ms to 5 minutes, not " + value);
    }
    return value;
  }

  /** Returns how many bytes the waiting calls of this process may hold, and those of others. */
  public long bytesHeld() {
    return Math.min((long) maxInFlight * BYTES_PER_CALL, Math.max(maxMemoryBytes / 2, 32 << 20));
  }

  /** Returns how many bytes of one kind of work may be on their way at once. */
  public long bytesUnderWay() {
    return Math.min(bytesHeld(), Math.max(4 << 20, Math.min(maxMemoryBytes / 16, 16 << 20)));
  }
}
