package dev.leasehold.micrometer;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.CallListener;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.SlowCall;
import dev.leasehold.UnverifiedRetryException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A histogram and a count of outcomes for each table, call and procedure. The outcome is no tag of
 * the histogram, where it would multiply the buckets.
 */
final class CallMeters implements CallListener {
  /** Names may be made at run time, so those past this many combinations share {@link #OTHER}. */
  static final int MOST_KINDS = 100;

  static final String OTHER = "(other)";

  /** The same in every member, so that they can be summed. The default timeout is 3 s. */
  static final Duration[] BUCKETS =
      LongStream.of(
              250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000,
              2_500_000, 5_000_000)
          .mapToObj(micros -> Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(micros)))
          .toArray(Duration[]::new);

  private enum Outcome {
    OK,
    REFUSED,
    FAILED,
    NOT_APPLIED,
    UNKNOWN,
    REPEATED
  }

  private record Kind(String table, String call, String procedure) {}

  private record Meters(Timer latency, Map<Outcome, Counter> outcomes) {}

  private final MeterRegistry registry;
  private final Map<Kind, Meters> kinds = new ConcurrentHashMap<>();

  private final Map<SlowCall.Phase, Counter> slowSeconds = new EnumMap<>(SlowCall.Phase.class);

  CallMeters(MeterRegistry registry) {
    this.registry = registry;
    for (SlowCall.Phase phase : SlowCall.Phase.values()) {
      slowSeconds.put(
          phase,
          Counter.builder("leasehold.slow.seconds")
              .description("Where the time of slow calls went")
              .tag("phase", phase.name().toLowerCase(Locale.ROOT).replace('_', '-'))
              .register(registry));
    }
    // A first histogram loads classes for about 20 ms, which must not fall to the engine's thread.
    kinds.computeIfAbsent(new Kind(OTHER, "get", ""), this::register);
  }

  @Override
  @SuppressWarnings("NullAway") // Every outcome has its counter.
  public void ended(
      String table, String call, String procedure, long nanos, @Nullable RuntimeException failure) {
    Kind kind = new Kind(table, call, procedure);
    Meters meters = kinds.get(kind);
    if (meters == null) {
      meters =
          kinds.computeIfAbsent(
              kinds.size() < MOST_KINDS ? kind : new Kind(OTHER, call, ""), this::register);
    }
    meters.latency.record(nanos, TimeUnit.NANOSECONDS);
    meters.outcomes.get(outcome(failure)).increment();
  }

  @Override
  @SuppressWarnings("NullAway") // Every phase has its counter.
  public void slow(SlowCall call) {
    call.phases().forEach((phase, time) -> slowSeconds.get(phase).increment(time.toNanos() / 1e9));
  }

  /** All counters start at zero, since a rate misses the first step of one that appears late. */
  private Meters register(Kind kind) {
    Tags tags = Tags.of("table", kind.table, "call", kind.call, "procedure", kind.procedure);
    Map<Outcome, Counter> outcomes = new EnumMap<>(Outcome.class);
    for (Outcome outcome : Outcome.values()) {
      outcomes.put(
          outcome,
          Counter.builder("leasehold.outcomes")
              .description("Calls that left this process's heap, by how they ended")
              .tags(tags.and("outcome", outcome.name().toLowerCase(Locale.ROOT)))
              .register(registry));
    }
    return new Meters(
        Timer.builder("leasehold.calls")
            .description("How long calls took, apart from reads that the heap answered")
            .tags(tags)
            .serviceLevelObjectives(BUCKETS)
            .register(registry),
        outcomes);
  }

  private static Outcome outcome(@Nullable RuntimeException failure) {
    if (failure == null) {
      return Outcome.OK;
    } else if (failure instanceof RefusedException) {
      return Outcome.REFUSED;
    } else if (failure instanceof NotAppliedException) {
      return Outcome.NOT_APPLIED;
    } else if (failure instanceof OutcomeUnknownException) {
      return Outcome.UNKNOWN;
    }
    return failure instanceof AlreadyAppliedException
            || failure instanceof RequestIdReusedException
            || failure instanceof UnverifiedRetryException
        ? Outcome.REPEATED
        : Outcome.FAILED;
  }

  /** A member keeps one of equal listeners, so binding a registry twice counts no call twice. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CallMeters meters && meters.registry.equals(registry);
  }

  @Override
  public int hashCode() {
    return registry.hashCode();
  }
}
