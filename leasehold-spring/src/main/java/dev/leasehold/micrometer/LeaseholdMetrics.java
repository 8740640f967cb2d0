package dev.leasehold.micrometer;

import dev.leasehold.Leasehold;
import dev.leasehold.Stats;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Shows a member's {@link Stats}, and its calls' latencies and outcomes, as meters named {@code
 * leasehold.*}. It needs no Spring: {@code new LeaseholdMetrics(leasehold).bindTo(registry)}.
 *
 * <p>{@code leasehold.calls} is a histogram with the tags {@code table}, {@code call} and {@code
 * procedure}, which are those of {@link dev.leasehold.CallListener}. Each combination is 23 series
 * in Prometheus, so those past a member's first 100 count under the table {@code (other)}.
 *
 * <p>{@code leasehold.outcomes} counts the same calls, with the further tag {@code outcome}. That
 * is {@code ok}, {@code refused}, {@code failed}, {@code not_applied}, {@code unknown}, or {@code
 * repeated} for the three exceptions which say that an id has run. {@code leasehold.slow.seconds}
 * adds up the time of slow calls by {@code phase}. Each other meter is a component of {@link
 * Stats}, named with dots, as in {@code leasehold.local.reads}.
 */
public final class LeaseholdMetrics implements MeterBinder {
  private record Figure(String name, ToLongFunction<Stats> value, String description) {}

  private static final List<Figure> GAUGES =
      List.of(
          new Figure("owned.keys", Stats::ownedKeys, "Keys that this member owns"),
          new Figure("owned.bytes", Stats::ownedBytes, "Their memory, as counted against the cap"),
          new Figure("in.flight", Stats::inFlight, "Calls in flight"),
          new Figure(
              "store.stall.millis", Stats::storeStallMillis, "How long the store has not answered"),
          new Figure(
              "timers.late.millis",
              Stats::timersLateMillis,
              "How overdue the earliest timer is that this member runs"),
          new Figure("feed.lag.millis", Stats::feedLagMillis, "How far a subscription is behind"));

  private static final List<Figure> COUNTERS =
      List.of(
          new Figure("local.reads", Stats::localReads, "Reads answered from this process's heap"),
          new Figure(
              "direct.reads", Stats::directReads, "Reads sent to the store for a silent owner"),
          new Figure("writes", Stats::writes, "Writes that this process's callers made"),
          new Figure("forwards", Stats::forwards, "Calls sent to another owner"),
          new Figure("served", Stats::served, "Calls that other members sent here"),
          new Figure("lookups", Stats::lookups, "Questions to the directory"),
          new Figure("claims", Stats::claims, "Keys loaded from the store"),
          new Figure("commits", Stats::commits, "Commits to the store"),
          new Figure("history.records", Stats::historyRecords, "Records of history committed"),
          new Figure("history.bytes", Stats::historyBytes, "About how many bytes those held"),
          new Figure("feed.bytes", Stats::feedBytes, "Bytes committed to feeds"),
          new Figure("feed.handled", Stats::feedHandled, "Items that handlers have finished"),
          new Figure("feed.failed", Stats::feedFailed, "Calls in which a handler threw"),
          new Figure("feed.gaps", Stats::feedGaps, "Times that a handler may have missed items"),
          new Figure("timers.run", Stats::timersRun, "Timers that have returned or refused"),
          new Figure("timers.failed", Stats::timersFailed, "Tries of timers that have failed"),
          new Figure("timers.refused", Stats::timersRefused, "Sent commands that have refused"),
          new Figure("moves", Stats::moves, "Keys handed to another member"),
          new Figure("loans", Stats::loans, "Keys lent for a transaction"),
          new Figure("evictions", Stats::evictions, "Keys evicted"),
          new Figure("renewals", Stats::renewals, "Renewals of the lease"),
          new Figure("expiries", Stats::expiries, "Times that this member lost its lease"),
          new Figure("not.applied", Stats::notApplied, "Calls that ended as not applied"),
          new Figure("unknown", Stats::unknown, "Writes that ended with an unknown outcome"),
          new Figure("failed", Stats::failed, "Writes whose function or value was at fault"),
          new Figure(
              "undecodable", Stats::undecodable, "Reads of a value that could not be decoded"),
          new Figure("copy.reads", Stats::copyReads, "Local reads that a read copy answered"));

  private static final String PREFIX = "leasehold.";

  private final Leasehold member;

  /** Creates a binder. Meters hold the member weakly, as is usual in Micrometer. */
  public LeaseholdMetrics(Leasehold member) {
    this.member = Objects.requireNonNull(member, "member");
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    member.onCall(new CallMeters(registry));
    Gauge.builder(PREFIX + "ready", member, m -> m.isReady() ? 1 : 0)
        .description("1 while this member holds a lease")
        .register(registry);
    if (member.certificateExpiry().isPresent()) {
      Gauge.builder(
              PREFIX + "certificate.seconds.left",
              member,
              m ->
                  (double)
                      Duration.between(Instant.now(), m.certificateExpiry().orElseThrow())
                          .toSeconds())
          .description("Time until this member's TLS certificate expires")
          .register(registry);
    }
    FunctionCounter.builder(PREFIX + "unwritable", member, m -> (double) m.unwritable().writes())
        .description("Writes that a codec refused, as for a field that this build does not know")
        .register(registry);
    for (Figure gauge : GAUGES) {
      Gauge.builder(
              PREFIX + gauge.name(), member, m -> (double) gauge.value().applyAsLong(m.stats()))
          .description(gauge.description())
          .register(registry);
    }
    for (Figure counter : COUNTERS) {
      FunctionCounter.builder(
              PREFIX + counter.name(), member, m -> (double) counter.value().applyAsLong(m.stats()))
          .description(counter.description())
          .register(registry);
    }
  }
}
