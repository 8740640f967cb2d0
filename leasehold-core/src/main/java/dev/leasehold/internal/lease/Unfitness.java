package dev.leasehold.internal.lease;

import static dev.leasehold.internal.lease.TimerMessages.SECTORS;

/**
 * How badly a member would run each sector's timers, in grades from 0 to {@link #WORST}. Its number
 * holds one set of sectors for each grade above 0: those that have at least that grade. The first
 * set is in the lowest bits, which are all that releases before 0.11.0 write or read.
 */
public final class Unfitness {
  /** The grade of a member that would run none at all. */
  public static final int WORST = 7;

  private Unfitness() {}

  /** Returns the number for one sector. Those of several are joined by a bitwise or. */
  public static int of(int sector, int grade) {
    int bits = 0;
    for (int set = 0; set < grade; set++) {
      bits |= 1 << (set * SECTORS + sector);
    }
    return bits;
  }

  public static int gradeIn(int unfitness, int sector) {
    return Integer.bitCount(unfitness & of(sector, WORST));
  }
}
