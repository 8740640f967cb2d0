package dev.leasehold.lab.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Finds each key's calls. It holds four bytes for each call and leaves the rest in the mapped
 * files, so a long run needs little heap.
 */
final class CallsByKey {
  private interface Visitor {
    void visit(int key, int number);
  }

  private final List<Call> segmentStarts = new ArrayList<>();
  private final int keys;

  /** Numbers of calls, grouped by key. A transfer is there twice. */
  private final int[] numbers;

  private final int[] firstOfKey;
  private final long calls;

  CallsByKey(List<Tape> tapes, int keys) {
    this.keys = keys;
    for (Tape tape : tapes) {
      for (int row = 0; row < tape.rows(); row += Tape.SEGMENT_ROWS) {
        segmentStarts.add(new Call(tape, row));
      }
    }
    if (segmentStarts.size() > Integer.MAX_VALUE >> Tape.SEGMENT_BITS) {
      throw new IllegalArgumentException("The checker takes at most 2 billion calls");
    }
    var next = new AtomicIntegerArray(keys);
    calls = scan((key, number) -> next.getAndIncrement(key));
    firstOfKey = new int[keys + 1];
    for (int key = 0; key < keys; key++) {
      firstOfKey[key + 1] = Math.addExact(firstOfKey[key], next.getAndSet(key, firstOfKey[key]));
    }
    int[] sorted = new int[firstOfKey[keys]];
    scan((key, number) -> sorted[next.getAndIncrement(key)] = number);
    numbers = sorted;
  }

  long calls() {
    return calls;
  }

  /** The key's calls, in the order of their files and rows. */
  Iterable<Call> of(int key) {
    int from = firstOfKey[key];
    int to = firstOfKey[key + 1];
    Arrays.sort(numbers, from, to);
    return () -> Arrays.stream(numbers, from, to).mapToObj(this::call).iterator();
  }

  private Call call(int number) {
    Call start = segmentStarts.get(number >>> Tape.SEGMENT_BITS);
    return new Call(start.tape(), start.row() + (number & (Tape.SEGMENT_ROWS - 1)));
  }

  /** Gives each call's number to the visitor, once for each of its keys, and counts the calls. */
  private long scan(Visitor visitor) {
    return IntStream.range(0, segmentStarts.size())
        .parallel()
        .mapToLong(segment -> scan(segment, visitor))
        .sum();
  }

  private long scan(int segment, Visitor visitor) {
    long found = 0;
    for (int i = 0; i < Tape.SEGMENT_ROWS; i++) {
      int number = segment << Tape.SEGMENT_BITS | i;
      Call call = call(number);
      if (call.tape().get(call.row(), 0) != 0) {
        found++;
        visitor.visit(inRange(call.key()), number);
        if (call.isTransfer()) {
          visitor.visit(inRange(call.toKey()), number);
        }
      }
    }
    return found;
  }

  private int inRange(int key) {
    if (key < 0 || key >= keys) {
      throw new IllegalArgumentException(
          "The records name key " + key + ", but the run is said to have " + keys + " keys");
    }
    return key;
  }
}
