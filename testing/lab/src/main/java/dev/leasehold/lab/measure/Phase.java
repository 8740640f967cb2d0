package dev.leasehold.lab.measure;

import java.util.Comparator;
import java.util.List;

/**
 * A part of a run that every member goes through, and how each fared.
 *
 * @param from when it began, in seconds since 1970
 * @param until when the last member had finished
 */
public record Phase(double from, double until, List<Share> shares) {
  /**
   * One member's part.
   *
   * @param millis how long it took to finish or, under steady load, its writes' p99
   * @param work how many keys or calls it had
   */
  public record Share(int member, double millis, long work) {}

  /** Adds another host's members. */
  Phase plus(Phase other) {
    return new Phase(
        Math.min(from, other.from), Math.max(until, other.until), Span.join(shares, other.shares));
  }

  /** Returns the shares, the quickest first. */
  List<Share> inOrder() {
    return shares.stream().sorted(Comparator.comparingDouble(Share::millis)).toList();
  }

  /** Returns the milliseconds within which that part of the members stayed. */
  double millisOf(double part) {
    return inOrder().get((int) Math.ceil(part * shares.size()) - 1).millis;
  }
}
