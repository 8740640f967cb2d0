package dev.leasehold;

/**
 * One member's counters, since it started. The first three and those in milliseconds are gauges.
 *
 * @param ownedBytes the memory that owned keys take, as counted against the cap
 * @param localReads reads answered from this process's heap, those from read copies included
 * @param directReads reads sent to the store because the owner did not answer
 * @param writes writes that this process's callers made
 * @param forwards calls sent to another owner
 * @param served calls that other members sent here
 * @param lookups questions to the directory
 * @param claims keys loaded from the store
 * @param moves keys handed to another member
 * @param loans keys lent for a transaction
 * @param expiries how often this process lost its lease and joined again
 * @param notApplied calls that ended in {@link NotAppliedException}
 * @param unknown calls that ended in {@link OutcomeUnknownException}
 * @param failed writes that ended in {@link UpdateFailedException}
 * @param undecodable reads that ended in {@link CodecException}
 * @param copyReads reads answered from a read copy of another member's key
 * @param storeStallMillis for how long the store, or a shard of it, has left this member's calls
 *     unanswered; 0 unless an answer is overdue
 * @param historyRecords records of {@link History} that this process has committed
 * @param historyBytes about how many bytes those held
 * @param timersRun timers that this process has started, and that have returned or refused
 * @param timersFailed tries of timers that have failed, and will be repeated
 * @param timersLateMillis how overdue the earliest timer is that this process has yet to finish, or
 *     the cluster's earliest if this process runs none
 * @param feedBytes about how many bytes this process has committed to {@linkplain Feed feeds}
 * @param feedHandled items that this process's handlers have finished
 * @param feedFailed calls in which one of those handlers threw
 * @param feedGaps how often one was told that it may have {@linkplain Feed.Handler#missed missed}
 *     items
 * @param feedLagMillis how far this process's slowest subscription is behind
 * @param timersRefused {@linkplain Cell#send sent commands} that this process has started, and that
 *     have refused
 */
public record Stats(
    long ownedKeys,
    long ownedBytes,
    long inFlight,
    long localReads,
    long directReads,
    long writes,
    long forwards,
    long served,
    long lookups,
    long claims,
    long commits,
    long moves,
    long loans,
    long evictions,
    long renewals,
    long expiries,
    long notApplied,
    long unknown,
    long failed,
    long undecodable,
    long copyReads,
    long storeStallMillis,
    long historyRecords,
    long historyBytes,
    long timersRun,
    long timersFailed,
    long timersLateMillis,
    long feedBytes,
    long feedHandled,
    long feedFailed,
    long feedGaps,
    long feedLagMillis,
    long timersRefused) {
  /** The counters of a member none of whose sent commands has refused. */
  public Stats(
      long ownedKeys,
      long ownedBytes,
      long inFlight,
      long localReads,
      long directReads,
      long writes,
      long forwards,
      long served,
      long lookups,
      long claims,
      long commits,
      long moves,
      long loans,
      long evictions,
      long renewals,
      long expiries,
      long notApplied,
      long unknown,
      long failed,
      long undecodable,
      long copyReads,
      long storeStallMillis,
      long historyRecords,
      long historyBytes,
      long timersRun,
      long timersFailed,
      long timersLateMillis,
      long feedBytes,
      long feedHandled,
      long feedFailed,
      long feedGaps,
      long feedLagMillis) {
    this(
        ownedKeys,
        ownedBytes,
        inFlight,
        localReads,
        directReads,
        writes,
        forwards,
        served,
        lookups,
        claims,
        commits,
        moves,
        loans,
        evictions,
        renewals,
        expiries,
        notApplied,
        unknown,
        failed,
        undecodable,
        copyReads,
        storeStallMillis,
        historyRecords,
        historyBytes,
        timersRun,
        timersFailed,
        timersLateMillis,
        feedBytes,
        feedHandled,
        feedFailed,
        feedGaps,
        feedLagMillis,
        0);
  }

  /** The counters of a member that has used no history, timer or feed. */
  public Stats(
      long ownedKeys,
      long ownedBytes,
      long inFlight,
      long localReads,
      long directReads,
      long writes,
      long forwards,
      long served,
      long lookups,
      long claims,
      long commits,
      long moves,
      long loans,
      long evictions,
      long renewals,
      long expiries,
      long notApplied,
      long unknown,
      long failed,
      long undecodable,
      long copyReads,
      long storeStallMillis) {
    this(
        ownedKeys,
        ownedBytes,
        inFlight,
        localReads,
        directReads,
        writes,
        forwards,
        served,
        lookups,
        claims,
        commits,
        moves,
        loans,
        evictions,
        renewals,
        expiries,
        notApplied,
        unknown,
        failed,
        undecodable,
        copyReads,
        storeStallMillis,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0);
  }
}
