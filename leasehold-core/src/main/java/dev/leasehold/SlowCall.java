package dev.leasehold;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/**
 * A call that took {@link #LEAST} or longer, and where its time went. See {@link
 * CallListener#slow}.
 *
 * @param key the call's first key; empty if it has none, as a scan has not
 * @param call the method's name, as in {@link CallListener#ended}
 * @param procedure the name of the command or transaction; empty for other calls
 * @param bytes the size of its argument, its answer or its key's value, whichever is largest
 * @param phases the phases in which it spent time, the longest first. They add up to {@code took}
 * @param failure the simple name of the exception that it ended with; empty if it was answered
 */
public record SlowCall(
    Instant ended,
    String table,
    String key,
    String call,
    String procedure,
    long bytes,
    Duration took,
    Map<Phase, Duration> phases,
    String failure) {
  /** A call that takes less is not slow. */
  public static final Duration LEAST = Duration.ofMillis(10);

  /** What a call can wait for. Later releases may add more. The ordinals are sent. */
  public enum Phase {
    /** In the caller's process, for its engine's thread, or for room during an overload. */
    CALLER,
    /** With its answer, for a thread to complete its future. Other callbacks are then slow. */
    CALLBACK,
    /** For a write that the same thread made before it. */
    EARLIER_WRITE,
    /** In a pause before its next try, after an owner had turned it away. */
    RETRY_PAUSE,
    /** For an owner that never answered, so that nothing more is known of that time. */
    NO_ANSWER,
    /** Between two processes. A pause of the receiving process counts here too. */
    NETWORK,
    /** For the engine's thread at the owner, which was busy with other calls. */
    OWNER_BUSY,
    /** For its key to get an owner: for the coordinator, a silent owner's lease, or the loading. */
    TAKEOVER,
    /** For another call's function, which had the key. */
    OTHER_FUNCTION,
    /** To borrow a key for a transaction, or for a transaction elsewhere to give its key back. */
    LOAN,
    /** For other members to drop their read copies of the key. */
    READ_COPIES,
    /** For the key's previous commit, or for room that other keys' commits took. */
    EARLIER_COMMIT,
    /** For the store to say whether its request id has been used. */
    RECEIPT,
    /** In its own function, with the decoding and encoding of the values. */
    FUNCTION,
    /** For a shard's leader to get to its commit or its read, behind other requests. */
    SHARD_QUEUE,
    /**
     * For a majority of replicas to sync its commit, on each shard that the commit has a key on.
     */
    REPLICATION,
    /**
     * For the store, where no more is known: in PostgreSQL, in a scan, or while a shard had no
     * leader.
     */
    STORE
  }
}
