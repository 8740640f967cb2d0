package dev.leasehold.internal.feed;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Worker} needs of its member. Replies come on the worker's thread. A call that fails
 * has none, and the worker asks again after {@link #PATIENCE_NANOS}. A worker has few calls out,
 * and they take nothing of the limits on the game's calls in flight.
 */
public interface FeedCalls {
  /** It outlasts a dead owner's lease, for which a write of the consumer's key may have to wait. */
  long PATIENCE_NANOS = 5 * Timing.SECOND_NANOS;

  Clock clock();

  /** Returns the id under which this process last had a lease. */
  long member();

  /** Whether that lease holds now. */
  boolean isLeased();

  /** Reads a page, or goes on with a read that has no reply yet. */
  void read(PageRead read);

  /** Reads a consumer's key. */
  void load(String key, Consumer<Stored> reply);

  /** Replaces a consumer's value if it is still the one expected, and says whether it did. */
  void replace(String key, byte @Nullable [] expected, byte[] value, Consumer<Boolean> reply);

  /** Lists the members whose leases had not ended at some moment after this call. */
  void listMembers(Consumer<Set<Long>> reply);

  /**
   * Tells how this member's link to the store is for each of some parts, which it goes on watching.
   */
  void checkLinks(Set<Integer> parts, Consumer<Map<Integer, Link>> reply);

  /** What a member knows of the shards of a part. */
  enum Link {
    ANSWERING,
    UNKNOWN,
    LOST
  }

  /** A consumer's value, or null if it has none, and the cluster in which it was read. */
  record Stored(String clusterId, byte @Nullable [] value) {}
}
