package dev.leasehold.server.index;

import java.util.List;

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

  /** Runs a task later, on the role's thread, when these blocks can be got without I/O. */
  void fetch(List<Place> places, Runnable task);

  void drop(long run);
}
