package dev.leasehold;

/**
 * One member's counters, since it started. The first three are gauges.
 *
 * @param ownedBytes the memory that owned keys take, as counted against the cap
 * @param localReads reads answered from this process's heap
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
    long unknown) {}
