package dev.leasehold.micrometer;

import dev.leasehold.http.LeaseholdHttp;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Times HTTP requests in the histogram {@code leasehold.http.requests}, by {@code call} and {@code
 * status}. It needs no Spring: {@code builder.onAnswer(new HttpMeters(registry))}.
 */
public final class HttpMeters implements LeaseholdHttp.Listener {
  private record Kind(String call, int status) {}

  private final MeterRegistry registry;
  private final Map<Kind, Timer> timers = new ConcurrentHashMap<>();

  /** Creates a listener for one server. */
  public HttpMeters(MeterRegistry registry) {
    this.registry = Objects.requireNonNull(registry, "registry");
  }

  @Override
  public void answered(String call, int status, long nanos) {
    timers
        .computeIfAbsent(new Kind(call, status), this::register)
        .record(nanos, TimeUnit.NANOSECONDS);
  }

  private Timer register(Kind kind) {
    return Timer.builder("leasehold.http.requests")
        .description("How long HTTP requests took, from their head to their answer")
        .tags("call", kind.call, "status", Integer.toString(kind.status))
        .serviceLevelObjectives(CallMeters.BUCKETS)
        .register(registry);
  }
}
