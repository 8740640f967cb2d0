package dev.leasehold.lab.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * What was measured while one rate was offered. Several hosts' spans add up to one.
 *
 * @param latencies by second, counted from the start of the span
 * @param counters how much each of the backend's counters grew
 * @param steady how each member fared before any fault
 */
public record Span(
    double offeredRate,
    int seconds,
    List<Timeline.Slice> latencies,
    Map<String, Long> counters,
    Costs costs,
    Phase steady,
    List<Episode> episodes) {

  /** The counter of times that the hottest key was claimed. */
  public static final String HOTTEST_KEY_CLAIMS = "hottestKeyClaims";

  /** The counter of leases lost by members that no fault was aimed at. */
  public static final String FALSE_EXPIRIES = "falseExpiries";

  /** The counter of calls that failed in the warm-up before the span. */
  public static final String WARM_UP_ERRORS = "warmUpErrors";

  /** The counter of those that were due while the rate rose. */
  public static final String RAMP_ERRORS = "rampErrors";

  /** The counter of reads of the catalogue's keys. */
  public static final String CATALOGUE_READS = "catalogueReads";

  /** The counter of those that were answered before the call returned. */
  public static final String CATALOGUE_READS_AT_ONCE = "catalogueReadsAtOnce";

  /** The counter of the writes a second that were answered in time under an overload. */
  public static final String OVERLOAD_WRITES = "overloadWrites";

  /** The counter of the most writes that were answered in a second before that overload. */
  public static final String BEST_WRITES = "bestWrites";

  /** How long the keys of failed owners took to become writable, and the claims made for them. */
  public record Recovery(Phase phase, long claims) {
    double millis() {
      return phase.millisOf(1);
    }

    long orphans() {
      return phase.shares().stream().mapToLong(Phase.Share::work).sum();
    }

    private Recovery plus(Recovery other) {
      return new Recovery(phase.plus(other.phase), claims + other.claims);
    }
  }

  /** One fault and the calm after it, in seconds from the start of the span. */
  public record Episode(String fault, int from, int until, List<Recovery> recoveries) {
    private static final String OUT_OF_STEP = " (hosts out of step)";

    /** A host that is late harms its members after the others have asked for their keys. */
    private Episode plus(Episode other) {
      boolean inStep = from == other.from && until == other.until;
      String name = inStep || fault.endsWith(OUT_OF_STEP) ? fault : fault + OUT_OF_STEP;
      // On several hosts a fault has one recovery, of which each host has a part.
      return new Episode(
          name,
          from,
          until,
          join(recoveries, other.recoveries).stream().reduce(Recovery::plus).stream().toList());
    }
  }

  /** Makes a span of which only the latencies are known. */
  Span(double offeredRate, int seconds, List<Timeline.Slice> latencies) {
    this(
        offeredRate,
        seconds,
        latencies,
        Map.of(),
        Costs.NONE,
        new Phase(0, 0, List.of()),
        List.of());
  }

  /** Returns the latencies before the first fault. */
  Span steadyPart() {
    return new Span(
        offeredRate, episodes.isEmpty() ? seconds : Math.max(1, episodes.get(0).from), latencies);
  }

  /** Adds what another host measured over the same time. */
  public Span plus(Span other) {
    return new Span(
        offeredRate,
        Math.min(seconds, other.seconds),
        join(latencies, other.latencies),
        add(counters, other.counters, Long::sum),
        costs.plus(other.costs),
        steady.plus(other.steady),
        IntStream.range(0, episodes.size())
            .mapToObj(i -> episodes.get(i).plus(other.episodes.get(i)))
            .toList());
  }

  List<Recovery> recoveries() {
    return episodes.stream().flatMap(episode -> episode.recoveries.stream()).toList();
  }

  static <T> List<T> join(List<T> first, List<T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  static <N> Map<String, N> add(
      Map<String, N> first, Map<String, N> second, BiFunction<N, N, N> sum) {
    Map<String, N> both = new TreeMap<>(first);
    second.forEach((name, number) -> both.merge(name, number, sum));
    return both;
  }
}
