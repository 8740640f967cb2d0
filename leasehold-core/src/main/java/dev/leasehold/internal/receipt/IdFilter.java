package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;
import java.util.BitSet;

/**
 * Tells most request ids from those that it was given, at two bytes each: a Bloom filter in two
 * generations, of which the older is forgotten when the newer is full.
 */
final class IdFilter {
  static final int GENERATION_IDS = 1 << 16;

  private static final int INDEX_BITS = 20;
  private static final int PROBES = 3;

  private BitSet newer = new BitSet(0);
  private BitSet older = new BitSet(0);
  private int newerIds;
  private long newestMillis;
  private long olderUpToMillis;
  private long forgottenUpToMillis;

  void add(RequestId id) {
    if (newerIds++ == GENERATION_IDS) {
      forgottenUpToMillis = olderUpToMillis;
      olderUpToMillis = newestMillis;
      older = newer;
      newer = new BitSet(0);
      newerIds = 1;
    }
    newestMillis = Math.max(newestMillis, id.issuedAtMillis());
    long hash = hash(id);
    for (int probe = 0; probe < PROBES; probe++) {
      newer.set(index(hash, probe));
    }
  }

  /**
   * Returns true for every id that it was ever given, and for few others of the same age. Callers'
   * ids are told apart by their names alone.
   *
   * @param fromMillis ids that were issued before this do not count
   */
  boolean mayHave(RequestId id, long fromMillis) {
    return fromMillis <= forgottenUpToMillis
        || (fromMillis <= newestMillis && (has(newer, hash(id)) || has(older, hash(id))));
  }

  private static boolean has(BitSet bits, long hash) {
    for (int probe = 0; probe < PROBES; probe++) {
      if (!bits.get(index(hash, probe))) {
        return false;
      }
    }
    return true;
  }

  private static int index(long hash, int probe) {
    return (int) (hash >>> (probe * INDEX_BITS)) & ((1 << INDEX_BITS) - 1);
  }

  private static long hash(RequestId id) {
    return mix(mix(mix(id.name().hashCode() + id.member()) + id.sequence()));
  }

  private static long mix(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
