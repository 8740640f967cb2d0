package dev.leasehold.internal.index;

import java.util.Arrays;

/**
 * Children in order, each with the lowest entry that it may hold. The first also holds all that is
 * lower still.
 *
 * <p>A search would miss the cache at each border that it compared. So it compares numbers in one
 * array: the eight bytes of each border that follow what they all start with.
 */
class Borders<T> {
  private static final int FIRST_ROOM = 4;

  private Object[] children = new Object[FIRST_ROOM];
  private byte[][] lows = new byte[FIRST_ROOM][];
  private long[] digests = new long[FIRST_ROOM];
  private int size;

  /** What all borders but the first start with. */
  private byte[] shared = {};

  final int size() {
    return size;
  }

  @SuppressWarnings("unchecked") // Only add puts a child there.
  final T get(int position) {
    return (T) children[position];
  }

  final byte[] low(int position) {
    return lows[position];
  }

  final void setLow(int position, byte[] low) {
    lows[position] = low;
    digest(position);
  }

  final int positionOf(T child) {
    int position = 0;
    while (!child.equals(children[position])) {
      position++;
    }
    return position;
  }

  /** Reads each cache line of what a search compares. */
  final int touch() {
    long sum = (long) shared.length + children.length;
    for (int i = 0; i < size; i += Long.BYTES) {
      sum += digests[i];
    }
    return (int) sum;
  }

  /** Returns the position of the child that holds these bytes, or would. */
  final int search(byte[] bytes) {
    int order =
        Arrays.compareUnsigned(
            bytes, 0, Math.min(bytes.length, shared.length), shared, 0, shared.length);
    if (order != 0) {
      return order < 0 ? 0 : size - 1;
    }
    long digest = digestOf(bytes);
    int low = 1;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (digests[middle] < digest
          || (digests[middle] == digest && Arrays.compareUnsigned(lows[middle], bytes) <= 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  final void add(int position, byte[] low, T child) {
    if (size == children.length) {
      children = Arrays.copyOf(children, 2 * size);
      lows = Arrays.copyOf(lows, 2 * size);
      digests = Arrays.copyOf(digests, 2 * size);
    }
    shift(position, position + 1, size++ - position);
    children[position] = child;
    setLow(position, low);
  }

  @SuppressWarnings("NullAway") // Nothing reads beyond the size.
  final void remove(int position) {
    shift(position + 1, position, --size - position);
    children[size] = null;
    lows[size] = null;
  }

  private void shift(int from, int to, int count) {
    System.arraycopy(children, from, children, to, count);
    System.arraycopy(lows, from, lows, to, count);
    System.arraycopy(digests, from, digests, to, count);
  }

  /** Brings the digests up to date after a change of one border. */
  private void digest(int changed) {
    if (size < 2) {
      return;
    }
    int differs = Arrays.mismatch(lows[1], lows[size - 1]);
    int length = differs < 0 ? lows[1].length : differs;
    if (Arrays.equals(lows[1], 0, length, shared, 0, shared.length)) {
      digests[changed] = digestOf(lows[changed]);
    } else {
      shared = Arrays.copyOf(lows[1], length);
      for (int i = 1; i < size; i++) {
        digests[i] = digestOf(lows[i]);
      }
    }
  }

  private long digestOf(byte[] bytes) {
    long digest = 0;
    for (int at = shared.length; at < shared.length + Long.BYTES; at++) {
      digest = digest << Byte.SIZE | (at < bytes.length ? Byte.toUnsignedInt(bytes[at]) : 0);
    }
    return digest ^ Long.MIN_VALUE;
  }
}
