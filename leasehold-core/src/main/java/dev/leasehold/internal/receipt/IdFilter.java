package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;

/**
 * Tells nearly all request ids from those that it was given lately. It keeps their hashes in two
 * generations, and forgets the older when the newer is full. A question costs one cache line of
 * each. Callers' ids are told apart by their names alone.
 */
final class IdFilter {
  /** So many fill a generation, and the lesser number does once they span this time. */
  static final int GENERATION_IDS = 3 << 14;

  private static final int LEAST_GENERATION_IDS = 3 << 9;
  private static final long GENERATION_MILLIS = 2000;

  private static final int[] NONE = new int[1];

  /** Open addressing with linear probing, and 0 for a free slot. There is always one. */
  private int[] newer = NONE;

  private int[] older = NONE;
  private int newerIds;

  // How many ids it was given up to the end of the older generation, and of those before it.
  private long olderEnd;
  private long forgottenEnd;

  // The latest issue times: of all, up to the end of the older generation, and of those before it.
  private long newestMillis;
  private long olderUpToMillis;
  private long forgottenUpToMillis;
  private long newerFromMillis;

  /** Never returns 0. */
  static int hash(RequestId id) {
    int hash = (int) mix(mix(mix(id.name().hashCode() + id.member()) + id.sequence()));
    return hash == 0 ? 1 : hash;
  }

  private static long mix(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }

  void add(int hash, long issuedAtMillis) {
    newestMillis = Math.max(newestMillis, issuedAtMillis);
    newerFromMillis = newerIds == 0 ? issuedAtMillis : newerFromMillis;
    if (++newerIds > newer.length / 4 * 3) {
      int[] smaller = newer;
      newer = new int[4 * smaller.length];
      for (int each : smaller) {
        if (each != 0) {
          newer[slotOf(newer, each)] = each;
        }
      }
    }
    newer[slotOf(newer, hash)] = hash;
  }

  /** Begins a generation if one is due, but forgets no more than the first so many ids. */
  void age(long mostForgotten) {
    boolean isLong = newestMillis - newerFromMillis >= GENERATION_MILLIS;
    // It looks only now and then, and should be in time before the table grows.
    int most = (isLong ? LEAST_GENERATION_IDS : GENERATION_IDS) / 8 * 7;
    if (newerIds >= most && olderEnd <= mostForgotten) {
      forgottenEnd = olderEnd;
      forgottenUpToMillis = olderUpToMillis;
      olderEnd += newerIds;
      olderUpToMillis = newestMillis;
      older = newer;
      newer = new int[Math.max(4, Integer.highestOneBit(isLong ? newerIds : older.length))];
      newerIds = 0;
    }
  }

  /** Returns how many of the first ids it has forgotten. */
  long forgotten() {
    return forgottenEnd;
  }

  /** Whether it may have forgotten an id that was issued at this time or later. */
  boolean hasForgottenFrom(long millis) {
    return millis <= forgottenUpToMillis;
  }

  /**
   * Returns true for each id that it has not forgotten, and for hardly any other.
   *
   * @param skipped how many of the first ids need not count
   * @param fromMillis nor need those that were issued before this
   */
  boolean mayHave(int hash, long skipped, long fromMillis) {
    return newer[slotOf(newer, hash)] != 0
        || (skipped < olderEnd && fromMillis <= olderUpToMillis && older[slotOf(older, hash)] != 0);
  }

  /** Returns the slot that has a hash, or the free one where it would go. */
  private static int slotOf(int[] slots, int hash) {
    int at = hash & (slots.length - 1);
    while (slots[at] != 0 && slots[at] != hash) {
      at = (at + 1) & (slots.length - 1);
    }
    return at;
  }
}
