package dev.leasehold.lab.process;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The seconds that the cores which this process may use have spent in each state, whoever used
 * them.
 *
 * @param kernel in system calls and interrupts, which is where the network's work is done
 * @param disk idle, while a thread waited for the disk
 * @param stolen taken by other tenants of the host
 */
public record Cores(double computing, double kernel, double disk, double stolen, double idle) {
  public static final Cores NONE = new Cores(0, 0, 0, 0, 0);

  static final double TICK_SECONDS = 0.01;

  /** Returns the sums since the machine started, or {@link #NONE} on a system other than Linux. */
  static Cores now() {
    try {
      return parse(
          Files.readAllLines(Path.of("/proc/stat")),
          Files.readAllLines(Path.of("/proc/self/status")));
    } catch (IOException notLinux) {
      return NONE;
    }
  }

  static Cores parse(List<String> stat, List<String> status) {
    BigInteger allowed =
        status.stream()
            .filter(line -> line.startsWith("Cpus_allowed:"))
            .map(line -> new BigInteger(line.replaceAll(".*\\s|,", ""), 16))
            .findFirst()
            .orElseThrow();
    Cores sum = NONE;
    for (String line : stat) {
      if (line.matches("cpu\\d.*")) {
        // The core's number, then user, nice, system, idle, iowait, irq, softirq and steal.
        double[] n =
            Stream.of(line.substring("cpu".length()).split(" +", -1))
                .mapToDouble(Double::parseDouble)
                .toArray();
        if (allowed.testBit((int) n[0])) {
          sum = sum.plus(new Cores(n[1] + n[2], n[3] + n[6] + n[7], n[5], n[8], n[4]));
        }
      }
    }
    return sum.times(TICK_SECONDS);
  }

  public Cores plus(Cores other) {
    return new Cores(
        computing + other.computing,
        kernel + other.kernel,
        disk + other.disk,
        stolen + other.stolen,
        idle + other.idle);
  }

  public Cores times(double factor) {
    return new Cores(
        computing * factor, kernel * factor, disk * factor, stolen * factor, idle * factor);
  }

  /** Returns each state's share of the whole. */
  public Cores shares() {
    double all = computing + kernel + disk + stolen + idle;
    return all == 0 ? NONE : times(1 / all);
  }
}
