package dev.leasehold.server.index;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a replica keeps the blocks of its indexes. Its snapshots hold them. */
public interface Shelf {
  /** A block's place. */
  record Place(long run, int number) {}

  /** Returns the size at which a block is full. */
  int blockBytes();

  /** Returns a number that no run has had. */
  long newRun();

  void put(Place place, byte[] block);

  byte[] get(Place place);

  /** Returns a block if that takes no I/O, and otherwise null. */
  default byte @Nullable [] atHand(Place place) {
    return null;
  }

  /** Runs a task later, on the role's thread, when these blocks can be got without I/O. */
  void fetch(List<Place> places, Runnable task);

  void drop(long run);
}
