package dev.leasehold.lab.run;

import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.load.Values;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Span;
import org.jspecify.annotations.Nullable;

/**
 * What one host leaves beside its records.
 *
 * @param clock null if the load never began
 * @param span null if the host did not finish
 */
record HostResult(
    int format,
    World world,
    Host host,
    Values values,
    boolean tuned,
    @Nullable ClockOffset clock,
    @Nullable Span span) {
  static final String FILE = "result.json";
  static final int FORMAT = 3;

  HostResult with(ClockOffset measured, @Nullable Span done) {
    return new HostResult(format, world, host, values, tuned, measured, done);
  }
}
