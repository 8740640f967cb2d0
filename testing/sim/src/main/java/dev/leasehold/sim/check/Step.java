package dev.leasehold.sim.check;

import java.util.List;

/**
 * What one request saw and did, as far as its caller can tell. A key's state is the number of the
 * request that last wrote it, or {@link #ABSENT}.
 *
 * @param start with {@code end}, positions in the order of all calls and answers
 * @param certain false if the request may have had no effect
 * @param follows the requests that come before it, if they took effect at all
 */
public record Step(
    int request,
    long start,
    long end,
    boolean certain,
    List<Access> accesses,
    List<Integer> follows) {
  public static final int ABSENT = 0;

  /** Stands for a state that the request did not learn, or did not write. */
  public static final int NONE = -1;

  /**
   * One key's part.
   *
   * @param saw the state that it found
   * @param sawNot a state that it did not find
   */
  public record Access(int key, int saw, int sawNot, int wrote) {
    boolean fits(int[] states) {
      return fits(states[key]);
    }

    boolean fits(int state) {
      return (saw == NONE || saw == state) && sawNot != state;
    }
  }

  boolean fits(int[] states) {
    for (Access access : accesses) {
      if (!access.fits(states)) {
        return false;
      }
    }
    return true;
  }

  /** Whether no request made it; see {@link Expiries}. */
  boolean isExpiry() {
    return request < 0;
  }

  boolean writes() {
    for (Access access : accesses) {
      if (access.wrote != NONE) {
        return true;
      }
    }
    return false;
  }

  int[] after(int[] states) {
    int[] next = states.clone();
    for (Access access : accesses) {
      if (access.wrote != NONE) {
        next[access.key] = access.wrote;
      }
    }
    return next;
  }
}
