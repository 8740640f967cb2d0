package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.LongMap;

/**
 * The calls of the writes that have lately ended. Without it, a write that crossed the answer to
 * the one before would be turned away, and with it all that its thread had sent since.
 *
 * <p>A busy caller's numbers are close together, so each is a bit in a word.
 */
final class EndedWrites {
  private static final int MOST_WORDS = 512;

  private LongMap<long[]> newer = new LongMap<>();
  private LongMap<long[]> older = new LongMap<>();

  void add(long call) {
    long[] word = newer.get(call / Long.SIZE);
    if (word == null) {
      if (newer.size() == MOST_WORDS) {
        older = newer;
        newer = new LongMap<>();
      }
      word = new long[1];
      newer.put(call / Long.SIZE, word);
    }
    word[0] |= 1L << call;
  }

  boolean contains(long call) {
    return contains(newer, call) || contains(older, call);
  }

  private static boolean contains(LongMap<long[]> words, long call) {
    long[] word = words.get(call / Long.SIZE);
    return word != null && (word[0] & 1L << call) != 0;
  }
}
