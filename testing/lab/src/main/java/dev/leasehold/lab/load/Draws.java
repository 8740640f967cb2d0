package dev.leasehold.lab.load;

import java.util.Set;

/** Draws some of a member's operations. One thread draws; any may call {@link #setAway}. */
public interface Draws {
  /** Takes the operations that are drawn. */
  interface Sink {
    void read(int key);

    void write(Write write, boolean withRequestId);
  }

  /** Draws an operation. */
  void draw(Sink sink);

  /** Returns a seed for the times of this member's operations. */
  long arrivalSeed();

  /** Returns how many draws this member makes for each operation that the fleet is offered. */
  double drawsPerOperation();

  /** Names the members whose players have gone to the others. */
  default void setAway(Set<Integer> away) {}

  /** Lets players roam, as they have by this time since the traffic began. */
  default void advanceTo(long elapsedNanos) {}
}
