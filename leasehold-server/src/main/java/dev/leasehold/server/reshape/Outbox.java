package dev.leasehold.server.reshape;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/** The records that wait to be sent to a move's target, in the order in which they must arrive. */
final class Outbox {
  private static final long PARCEL_BYTES = 1 << 20;

  /**
   * A shipment costs a synced round at the target, and holds its commits up while it is applied.
   */
  static final long SHIPMENT_BYTES = 4 << 20;

  private static final long LARGEST_SHIPMENT_BYTES = 16 << 20;

  /** Changes are packed only when they are sent, so that no turn has to pack a whole round's. */
  private record Waiting(long bytes, Supplier<Parcel> parcel) {}

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long bytes;
  private long added;

  void add(Parcel parcel) {
    if (parcel.count() > 0) {
      add(new Waiting(parcel.plainBytes(), () -> parcel));
    }
  }

  void add(List<Item> changes) {
    for (int start = 0, end = 0; start < changes.size(); start = end) {
      long partBytes = 0;
      while (end < changes.size() && partBytes < PARCEL_BYTES) {
        partBytes += changes.get(end++).bytes();
      }
      List<Item> part = List.copyOf(changes.subList(start, end));
      add(new Waiting(partBytes, () -> Parcel.of(part)));
    }
  }

  private void add(Waiting next) {
    waiting.add(next);
    bytes += next.bytes;
    added++;
  }

  /** Removes the next shipment. It is larger while the target is falling behind. */
  List<Parcel> take() {
    List<Parcel> taken = new ArrayList<>();
    long left = Math.max(SHIPMENT_BYTES, Math.min(bytes / 4, LARGEST_SHIPMENT_BYTES));
    while (left > 0 && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      taken.add(next.parcel.get());
      left -= next.bytes;
      bytes -= next.bytes;
    }
    return taken;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** Returns how many parcels have ever been added. */
  long added() {
    return added;
  }

  /** Returns how many have ever been taken. */
  long taken() {
    return added - waiting.size();
  }
}
