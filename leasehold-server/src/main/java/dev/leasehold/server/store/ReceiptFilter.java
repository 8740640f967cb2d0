package dev.leasehold.server.store;

import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter of hashes, each of which sets bits of one word. Nobody knows how many will come,
 * so it is a chain of parts. One that is full is followed by a larger one.
 */
final class ReceiptFilter {
  /** One absent hash in 200 then passes a full part. */
  static final int HASHES_IN_WORD = 4;

  private static final int BITS_OF_HASH = 5;

  private final List<PagedLongs> parts = new ArrayList<>();

  /** The last hashes, whose bits are not set yet. Many words are loaded in the time of one. */
  private final long[] unset = new long[64];

  private int unsetCount;
  private long words;
  private long count;

  long words() {
    return words;
  }

  long count() {
    return count;
  }

  boolean isFull() {
    return count >= HASHES_IN_WORD * words;
  }

  void grow(int moreWords) {
    setBits();
    parts.add(new PagedLongs(moreWords));
    words += moreWords;
  }

  void add(long hash) {
    unset[unsetCount++] = hash;
    count++;
    if (unsetCount == unset.length) {
      setBits();
    }
  }

  private void setBits() {
    while (unsetCount > 0) {
      long hash = unset[--unsetCount];
      PagedLongs last = parts.get(parts.size() - 1);
      int index = indexOf(hash, last);
      last.set(index, last.get(index) | bitsOf(hash));
    }
  }

  boolean mayContain(long hash) {
    setBits();
    long bits = bitsOf(hash);
    boolean found = false;
    for (int i = 0; i < parts.size(); i++) {
      found |= (parts.get(i).get(indexOf(hash, parts.get(i))) & bits) == bits;
    }
    return found;
  }

  private static int indexOf(long hash, PagedLongs part) {
    return (int) (((hash >>> Integer.SIZE) * part.length) >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_OF_HASH; i++) {
      // A shift takes only six bits of its distance.
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }
}
