package dev.leasehold.lab.member;

import java.io.Serializable;
import java.util.List;

/**
 * What came of calling each of some keys until it answered.
 *
 * @param unserved how many keys never did
 * @param lastServedNanos the {@link System#nanoTime()} of the last answer
 */
public record Visit(int keys, int unserved, long lastServedNanos) implements Serializable {
  /** Adds up several members' visits. */
  public static Visit sum(List<Visit> visits) {
    return new Visit(
        visits.stream().mapToInt(Visit::keys).sum(),
        visits.stream().mapToInt(Visit::unserved).sum(),
        visits.stream().mapToLong(Visit::lastServedNanos).max().orElse(Long.MIN_VALUE));
  }
}
