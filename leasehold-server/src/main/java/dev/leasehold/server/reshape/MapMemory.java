package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What a server knows of a tier's map apart from its group's log. A group that has lost its disks,
 * or had them rolled back, cannot tell from its own state that keys have moved since. Any thread
 * may call.
 */
@FunctionalInterface
public interface MapMemory {
  /** Knows nothing, for a group whose log cannot be lost. */
  MapMemory NONE = () -> null;

  /** Returns the newest map that is known, or null if none is newer than the cluster file's. */
  @Nullable RangeMap newest();

  /** Takes a map that the group has logged. */
  default void saw(RangeMap map) {}

  /** Whether the servers that would know of a newer map have been heard from. */
  default boolean isInformed() {
    return true;
  }

  /**
   * Whether every map of the group's own coordinator comes to be known here. A newer one in a
   * message may then be that of a coordinator from before a rebuild, and must wait.
   */
  default boolean isComplete() {
    return false;
  }

  /**
   * Returns the generation of the coordinator of which the group is a part, which is 0 until it is
   * known. A group that outlives its coordinator has none.
   */
  default OptionalInt generation() {
    return OptionalInt.empty();
  }

  /** Whether the group may delete what it holds of keys that a newer map gives to others. */
  default boolean mayDiscard() {
    return true;
  }
}
