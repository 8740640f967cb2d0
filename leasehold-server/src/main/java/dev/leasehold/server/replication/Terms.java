package dev.leasehold.server.replication;

import dev.leasehold.internal.rpc.LogMark;
import java.time.Instant;

/**
 * A Raft term has two parts here. Its high bits name the group's history, and its low bits count
 * that history's elections. A history begins when empty replicas elect their first leader, or when
 * an operator accepts the loss of committed entries. Logs of two histories therefore never match,
 * and a replica can tell from a peer's term alone that following it would destroy data.
 */
final class Terms {
  private static final int ELECTION_BITS = LogMark.ELECTION_BITS;
  private static final long ORIGIN_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** 52 years. The rest of the range is left for what follows a clock that was far ahead. */
  private static final long MAX_MILLIS = 3L << 39;

  private Terms() {}

  /** Returns 0 for a group that has had no election, or that a release before 0.4.0 began. */
  static long history(long term) {
    return LogMark.historyOf(term);
  }

  static long elections(long term) {
    return term & ((1 << ELECTION_BITS) - 1);
  }

  /** Whether a term is of a later history, and not one that the elections have counted up to. */
  static boolean leapsPast(long term, long own) {
    return history(term) > history(own) && term - own > 1 << (ELECTION_BITS - 1);
  }

  /** Returns the first term of a new history. The clock orders it after those that nobody knows. */
  static long beginHistory(long wallMillis, long highestKnownTerm) {
    long millis = Math.min(wallMillis - ORIGIN_MILLIS, MAX_MILLIS);
    return Math.max(millis, history(highestKnownTerm) + 1) << ELECTION_BITS;
  }
}
