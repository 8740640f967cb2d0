package dev.leasehold.server.store;

import dev.leasehold.server.store.Storage.Entry;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some records of one write buffer, in the order of their keys. It holds only their places, so it
 * costs the garbage collector nothing. The role's thread notes places, and one other sorts and
 * reads them.
 */
final class SortedBuffer {
  /** Only the role's thread uses it. */
  final BufferedGroups groups;

  private final RecordTable table;

  private IntStream.Builder noted = IntStream.builder();

  /** A key that was written again is here again, after its older records. */
  private int[] places = {};

  private int size;

  SortedBuffer(RecordTable table) {
    this.table = table;
    this.groups = new BufferedGroups(table);
  }

  /** Writes a record to the buffer, on the role's thread. */
  void put(byte[] key, byte[] value) {
    int before = table.size();
    int place = table.putAnew(key, value);
    noted.add(place);
    byte[] group = table.size() > before ? Kinds.groupOf(key) : null;
    if (group != null) {
      groups.add(group, place);
    }
  }

  /** Returns the task by which the reading thread takes up all that has been put so far. */
  Runnable handOver() {
    IntStream.Builder handed = noted;
    noted = IntStream.builder();
    return () -> merge(table.inOrder(handed.build()));
  }

  private void merge(int[] added) {
    int unmoved = size;
    size += added.length;
    if (size > places.length) {
      places = Arrays.copyOf(places, 2 * size);
    }
    for (int i = added.length - 1; i >= 0; i--) {
      int at = search(table.keyAt(added[i]), unmoved, true);
      System.arraycopy(places, at, places, at + i + 1, unmoved - at);
      places[at + i] = added[i];
      unmoved = at;
    }
  }

  /** Returns the index of the first record that is above a key, or else not below it. */
  private int search(byte[] key, int end, boolean above) {
    int low = 0;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = table.compareAt(places[middle], key);
      if (order < 0 || (order == 0 && above)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns a key's newest value, which is empty if it was deleted. */
  byte @Nullable [] get(byte[] key) {
    int last = search(key, size, true) - 1;
    return last >= 0 && table.compareAt(places[last], key) == 0
        ? table.valueAt(places[last])
        : null;
  }

  /** Returns the newest record of each key in a range, deletions included, and then null. */
  Supplier<@Nullable Entry> range(byte[] from, byte[] to) {
    return new Supplier<>() {
      private final int end = search(to, size, false);
      private int next = search(from, size, false);

      @Override
      public @Nullable Entry get() {
        if (next >= end) {
          return null;
        }
        byte[] key = table.keyAt(places[next++]);
        while (next < end && table.compareAt(places[next], key) == 0) {
          next++;
        }
        return new Entry(key, table.valueAt(places[next - 1]));
      }
    };
  }
}
