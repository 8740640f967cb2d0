package dev.leasehold.lab.history;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * How the hosts' wall clocks compare.
 *
 * @param corrections the nanoseconds to add to the times in each host's folder of records
 * @param skew the most that two hosts' corrected clocks differed; zero if all ran on one host
 * @param serverSkew the most that a server's clock was behind those
 */
public record Clocks(Map<Path, Long> corrections, Duration skew, Duration serverSkew) {
  /** Returns clocks that need no correction, and differ by at most so much. */
  public static Clocks within(Duration skew) {
    return new Clocks(Map.of(), skew, skew);
  }
}
