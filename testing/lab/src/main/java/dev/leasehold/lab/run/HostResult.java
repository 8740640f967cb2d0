package dev.leasehold.lab.run;

import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.history.Clocks;
import dev.leasehold.lab.load.Values;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    boolean history,
    @Nullable ClockOffset clock,
    @Nullable Span span) {
  static final String FILE = "result.json";
  static final int FORMAT = 4;

  /** Each process ties its monotonic clock to the wall clock by two readings in a row. */
  private static final Duration READING_ERROR = Duration.ofNanos(100_000);

  /**
   * The lab does not run on the servers' hosts. Only a coordinator's audit file has their times.
   */
  private static final Duration SERVER_SKEW = Duration.ofMillis(100);

  /** Reads every host's result. Without one host's writes, the others' answers would look wrong. */
  static List<HostResult> readAll(Path folder) throws IOException {
    List<HostResult> results = new ArrayList<>();
    do {
      Path file = folder.resolve("host-" + results.size()).resolve(FILE);
      if (!Files.exists(file)) {
        throw new IOException(file + " is missing; the check needs every host's folder");
      }
      HostResult result = Json.read(file, HostResult.class);
      results.add(result);
      if (result.format() != FORMAT || !result.world().equals(results.get(0).world())) {
        throw new IOException(file + " is of another run or another version than host-0's");
      }
    } while (results.size() < results.get(0).host().count());
    return results;
  }

  /** Two hosts' corrected clocks differ by at most the two largest errors. */
  static Clocks clocks(List<HostResult> all, Map<Path, Long> corrections) {
    long skewNanos =
        all.stream()
            .map(each -> each.offset().errorNanos())
            .sorted(Comparator.reverseOrder())
            .limit(2)
            .mapToLong(nanos -> nanos)
            .sum();
    return new Clocks(corrections, READING_ERROR.plusNanos(skewNanos), SERVER_SKEW);
  }

  ClockOffset offset() {
    return Objects.requireNonNullElse(clock, ClockOffset.NONE);
  }

  HostResult with(ClockOffset measured, @Nullable Span done) {
    return new HostResult(format, world, host, values, tuned, history, measured, done);
  }
}
