package dev.leasehold.lab.process;

/**
 * What some threads have used. Linux counts the kernel's part only in whole ticks.
 *
 * @param ran the seconds on a core, the kernel's included
 * @param kernel those of them that were in the kernel, mostly to send and receive
 * @param waited the seconds for which they could have run, but had no core
 * @param switches how often they were given a core
 */
public record Use(double ran, double kernel, double waited, double switches) {
  public static final Use NONE = new Use(0, 0, 0, 0);

  public Use plus(Use other) {
    return new Use(
        ran + other.ran, kernel + other.kernel, waited + other.waited, switches + other.switches);
  }

  public Use times(double factor) {
    return new Use(ran * factor, kernel * factor, waited * factor, switches * factor);
  }
}
