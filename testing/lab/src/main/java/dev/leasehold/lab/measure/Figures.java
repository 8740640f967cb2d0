package dev.leasehold.lab.measure;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A span's figures, under the names that the JSON gives them. docs/internals/lab.md defines each.
 */
public final class Figures {
  private static final int WINDOW_SECONDS = 5;
  private static final double LOOSE_MILLIS = 25;
  private static final double LEAST_ANSWERED_SHARE = 0.1;

  /** Threads that use less of a core are left out of the summary. */
  private static final double NOTABLE_CORES = 0.02;

  private static final String PART_LINE =
      """

      {fault}, {seconds} s: {errors} errors, none after {errors_until_s} s; median second's p99 \
      {median_second_read_p99_ms}, {median_second_write_p99_ms} ms; longest read {longest_read_ms}, write \
      {longest_write_ms} ms; unaffected keys' p99 {other_read_p99_ms}, {other_write_p99_ms} ms, \
      {other_errors} of their {other_calls} calls failed; \
      {orphaned_keys} orphans, {recovery_ms} ms, {claims_per_orphaned_key} claims each""";

  private static final String QUIET_LINE =
      "{quiet_errors} of {quiet_calls} quiet calls failed, write p99 {quiet_write_p99_ms} ms";

  private final Map<String, Object> fields = new LinkedHashMap<>();
  private final Map<String, double[]> bySecond = new LinkedHashMap<>();
  private final List<Figures> parts = new ArrayList<>();
  private final Span span;

  public Figures(Span span) {
    this(span, span.recoveries());
  }

  private Figures(Span span, List<Span.Recovery> recoveries) {
    this.span = span;
    int seconds = span.seconds();
    Timeline timeline = new Timeline();
    timeline.add(span.latencies());
    Latencies reads = timeline.reads(0, seconds);
    Latencies writes = timeline.writes(0, seconds);
    fields.put("seconds", seconds);
    fields.put("offered_rate", Math.round(span.offeredRate()));
    fields.put(
        "achieved_rate", Math.round((reads.answered() + writes.answered()) / (double) seconds));
    fields.put("errors", timeline.sum(0, seconds, Series.values()).failed());
    putLatencies("read", reads, s -> timeline.reads(s, s + WINDOW_SECONDS).percentileMillis(99));
    putLatencies("write", writes, s -> timeline.writes(s, s + WINDOW_SECONDS).percentileMillis(99));
    putSplit(
        "read",
        timeline.sum(0, seconds, Series.READ, Series.FIRST_READ),
        timeline.sum(0, seconds, Series.AFFECTED_READ, Series.RECONNECT_READ));
    putSplit(
        "write",
        timeline.sum(0, seconds, Series.WRITE, Series.FIRST_WRITE),
        timeline.sum(0, seconds, Series.AFFECTED_WRITE, Series.RECONNECT_WRITE));
    putCounts(
        "other",
        timeline.sum(0, seconds, Series.READ, Series.FIRST_READ, Series.WRITE, Series.FIRST_WRITE));
    putCounts("quiet", timeline.sum(0, seconds, Series.QUIET_READ, Series.QUIET_WRITE));
    put("quiet_write_p99_ms", timeline.sum(0, seconds, Series.QUIET_WRITE).percentileMillis(99));
    if (span.counters().containsKey(Span.BEST_WRITES)) {
      put("overload_goodput", ratio(counter(Span.OVERLOAD_WRITES), counter(Span.BEST_WRITES)));
    }
    putFirst("read", timeline.sum(0, seconds, Series.FIRST_READ));
    putFirst("write", timeline.sum(0, seconds, Series.FIRST_WRITE));
    put("warm_write_p50_ms", timeline.sum(0, seconds, Series.WRITE).percentileMillis(50));
    putCosts(span.costs(), seconds);
    put(
        "catalogue_local_share",
        ratio(counter(Span.CATALOGUE_READS_AT_ONCE), counter(Span.CATALOGUE_READS)));
    put("local_read_share", ratio(counter("localReads"), counter("reads")));
    for (String name : List.of("moves", "loans", "renewals", "forwards", "claims", "commits")) {
      put(name + "_per_s", ratio(counter(name), seconds));
    }
    put("hottest_key_moves_per_s", ratio(counter(Span.HOTTEST_KEY_CLAIMS), seconds));
    fields.put("false_expiries", counter(Span.FALSE_EXPIRIES));
    long orphans = recoveries.stream().mapToLong(Span.Recovery::orphans).sum();
    fields.put("orphaned_keys", orphans);
    put("recovery_ms", recoveries.stream().mapToDouble(Span.Recovery::millis).max().orElse(0));
    put(
        "claims_per_orphaned_key",
        ratio(recoveries.stream().mapToLong(Span.Recovery::claims).sum(), orphans));
    fields.put("counters", new TreeMap<>(span.counters()));

    bySecond.put(
        "answered",
        each(
            s ->
                (double)
                    (timeline.reads(s, s + 1).answered() + timeline.writes(s, s + 1).answered())));
    bySecond.put("errors", each(s -> (double) timeline.sum(s, s + 1, Series.values()).failed()));
    bySecond.put("read_p99_ms", each(s -> timeline.reads(s, s + 1).percentileMillis(99)));
    bySecond.put("write_p99_ms", each(s -> timeline.writes(s, s + 1).percentileMillis(99)));
    for (String name : List.of("read_p99_ms", "write_p99_ms")) {
      double[] values = Objects.requireNonNull(bySecond.get(name));
      put(
          "median_second_" + name,
          Arrays.stream(values).sorted().skip(seconds / 2).findFirst().orElse(0));
    }
    fields.put("warm_up_errors", counter(Span.WARM_UP_ERRORS));
    fields.put("ramp_errors", counter(Span.RAMP_ERRORS));
    fields.put("errors_until_s", afterLast("errors", 0));
    fields.put(
        "loose_from_s",
        Math.max(afterLast("read_p99_ms", LOOSE_MILLIS), afterLast("write_p99_ms", LOOSE_MILLIS)));
    fields.put("by_second", bySecond);
    if (!span.episodes().isEmpty()) {
      addPart(new Span.Episode("steady", 0, span.episodes().get(0).from(), List.of()), timeline);
      span.episodes().forEach(episode -> addPart(episode, timeline));
      fields.put("by_fault", parts.stream().map(Figures::partFields).toList());
    }
  }

  private void addPart(Span.Episode episode, Timeline timeline) {
    int until = Math.min(episode.until(), span.seconds());
    if (until > episode.from()) {
      List<Timeline.Slice> slices = timeline.slices(episode.from(), until, 0);
      Span seconds = new Span(span.offeredRate(), until - episode.from(), slices);
      Figures part = new Figures(seconds, episode.recoveries());
      part.fields.put("fault", episode.fault());
      parts.add(part);
    }
  }

  /** Counters and usage are known only for a whole span, so a part has just those of its line. */
  private Map<String, Object> partFields() {
    Map<String, Object> named = new LinkedHashMap<>(fields);
    named.keySet().removeIf(name -> !(PART_LINE + QUIET_LINE).contains("{" + name + "}"));
    return named;
  }

  private double[] each(IntToDoubleFunction ofSecond) {
    return IntStream.range(0, span.seconds()).mapToDouble(ofSecond).map(Figures::rounded).toArray();
  }

  private void putLatencies(String kind, Latencies latencies, IntToDoubleFunction windowP99) {
    put(kind + "_p50_ms", latencies.percentileMillis(50));
    put(kind + "_p99_ms", latencies.percentileMillis(99));
    put(kind + "_p999_ms", latencies.percentileMillis(99.9));
    IntStream starts = IntStream.rangeClosed(0, Math.max(0, span.seconds() - WINDOW_SECONDS));
    put("worst_5s_" + kind + "_p99_ms", starts.mapToDouble(windowP99).max().orElseThrow());
  }

  /** Returns the second that follows the last one in which a figure was over a limit, or 0. */
  private int afterLast(String name, double limit) {
    double[] values = Objects.requireNonNull(bySecond.get(name));
    return IntStream.range(0, values.length).filter(s -> values[s] > limit).max().orElse(-1) + 1;
  }

  private void putCounts(String kind, Latencies calls) {
    fields.put(kind + "_calls", calls.answered() + calls.failed());
    fields.put(kind + "_errors", calls.failed());
  }

  private void putFirst(String kind, Latencies first) {
    fields.put("first_" + kind + "s", first.answered() + first.failed());
    put("first_" + kind + "_p50_ms", first.percentileMillis(50));
    put("first_" + kind + "_p99_ms", first.percentileMillis(99));
  }

  private void putCosts(Costs costs, int seconds) {
    putUsage("cores", "kind", costs.cpuSeconds(), seconds);
    put("database_cores", costs.cpuSeconds().getOrDefault("postgres", 0.0) / seconds);
    putShares("cores_by_thread", costs.everyThreadSeconds(), seconds);
    putUsage("switches_per_s", "thread", costs.switches(), seconds);
    putUsage("memory_mib", "kind", costs.memoryMib(), 1);
  }

  private void putSplit(String kind, Latencies other, Latencies affected) {
    double longestAffected = affected.longestMillis();
    put("longest_" + kind + "_ms", Math.max(longestAffected, other.longestMillis()));
    put("longest_affected_" + kind + "_ms", longestAffected);
    put("longest_other_" + kind + "_ms", other.longestMillis());
    put("other_" + kind + "_p99_ms", other.percentileMillis(99));
  }

  private void putUsage(String name, String by, Map<String, Double> amounts, int divisor) {
    put(name, amounts.values().stream().mapToDouble(amount -> amount / divisor).sum());
    putShares(name + "_by_" + by, amounts, divisor);
  }

  private void putShares(String name, Map<String, Double> amounts, int divisor) {
    Map<String, Double> shares = new TreeMap<>();
    amounts.forEach((kind, amount) -> shares.put(kind, rounded(amount / divisor)));
    shares.values().removeIf(share -> share == 0);
    fields.put(name, shares);
  }

  /** Returns the busiest kinds of thread, each with its cores and its switches a second. */
  private String threads() {
    double seconds = span.seconds();
    Map<String, Double> switches = span.costs().switches();
    return span.costs().everyThreadSeconds().entrySet().stream()
        .filter(thread -> thread.getValue() / seconds >= NOTABLE_CORES)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(
            thread ->
                "%n        %5.2f cores %,8.0f switches/s  %s"
                    .formatted(
                        thread.getValue() / seconds,
                        switches.getOrDefault(thread.getKey(), 0.0) / seconds,
                        thread.getKey()))
        .collect(Collectors.joining());
  }

  private long counter(String name) {
    return span.counters().getOrDefault(name, 0L);
  }

  private static double ratio(long part, long whole) {
    return whole == 0 ? 0 : (double) part / whole;
  }

  private void put(String name, double value) {
    fields.put(name, rounded(value));
  }

  private static double rounded(double value) {
    return value >= 100
        ? Math.rint(value)
        : new BigDecimal(value, new MathContext(3)).doubleValue();
  }

  /**
   * Says so if nearly every call failed. With no faults, writes are also judged alone, since reads
   * from the heap would hide their failure.
   */
  public Optional<String> collapse() {
    Timeline timeline = new Timeline();
    timeline.add(span.latencies());
    Optional<String> all = collapse("calls", timeline.sum(0, span.seconds(), Series.values()));
    return span.episodes().isEmpty()
        ? all.or(() -> collapse("writes", timeline.writes(0, span.seconds())))
        : all;
  }

  private static Optional<String> collapse(String kind, Latencies calls) {
    long made = calls.answered() + calls.failed();
    return calls.answered() < LEAST_ANSWERED_SHARE * made
        ? Optional.of("Only %,d of %,d %s were answered.".formatted(calls.answered(), made, kind))
        : Optional.empty();
  }

  public Map<String, Object> fields() {
    return Collections.unmodifiableMap(fields);
  }

  public double number(String name) {
    return ((Number) Objects.requireNonNull(fields.get(name), name)).doubleValue();
  }

  /** Returns a figure of the last second alone. */
  public double lastSecond(String name) {
    return Objects.requireNonNull(bySecond.get(name), name)[span.seconds() - 1];
  }

  /** Returns the main figures in one line. */
  public String line() {
    return fill(
        """
        {offered_rate}/s: achieved {achieved_rate}/s, {errors} errors; p50 and p99 of reads \
        {read_p50_ms}, {read_p99_ms}, of writes {write_p50_ms}, {write_p99_ms} ms; {cores} cores""");
  }

  /** Returns the figures in a few lines. */
  public String summary() {
    String text =
        """
        rate    {achieved_rate}/s of {offered_rate}/s for {seconds} s, {errors} errors
        reads   p50 {read_p50_ms}, p99 {read_p99_ms}, p99.9 {read_p999_ms}, worst 5 s p99 \
        {worst_5s_read_p99_ms}, longest {longest_read_ms} ms; local share {local_read_share}
        writes  p50 {write_p50_ms}, p99 {write_p99_ms}, p99.9 {write_p999_ms}, worst 5 s p99 \
        {worst_5s_write_p99_ms}, longest {longest_write_ms} ms
        median  second's p99: reads {median_second_read_p99_ms}, writes \
        {median_second_write_p99_ms} ms
        warm-up {warm_up_errors} errors, {ramp_errors} of them while the rate rose
        first   {first_reads} reads: p50 {first_read_p50_ms}, p99 {first_read_p99_ms} ms; \
        {first_writes} writes: p50 {first_write_p50_ms}, p99 {first_write_p99_ms} ms
        settled no error after {errors_until_s} s; within the loose limits from {loose_from_s} s
        cores   {cores} {cores_by_kind}; {switches_per_s} switches/s{threads}
        memory  {memory_mib} MiB {memory_mib_by_kind}
        keys    {moves_per_s} moves/s (hottest key {hottest_key_moves_per_s}), {loans_per_s} \
        loans/s, {renewals_per_s} renewals/s, {false_expiries} false expiries""";
    String afterFaults =
        """

        orphans {orphaned_keys} keys, writable after {recovery_ms} ms, {claims_per_orphaned_key} \
        claims each; longest read {longest_affected_read_ms}, write {longest_affected_write_ms} ms
        others  read p99 {other_read_p99_ms}, longest {longest_other_read_ms} ms; write p99 \
        {other_write_p99_ms}, longest {longest_other_write_ms} ms""";
    return fill(span.recoveries().isEmpty() ? text : text + afterFaults)
            .replace("{threads}", threads())
        + (counter(Span.CATALOGUE_READS) == 0
            ? ""
            : fill("\ncatalogue: local share {catalogue_local_share}"))
        + quietLine("\nquiet   ")
        + (fields.containsKey("overload_goodput")
            ? fill("\noverload: {overload_goodput} of the best rate of writes was answered in time")
            : "")
        + parts.stream()
            .map(part -> part.fill(PART_LINE) + part.quietLine("; "))
            .collect(Collectors.joining());
  }

  private String quietLine(String prefix) {
    return number("quiet_calls") == 0 ? "" : prefix + fill(QUIET_LINE);
  }

  /** Puts the figures into a text that names them in braces. */
  public String fill(String template) {
    String text = template;
    for (Map.Entry<String, Object> field : fields.entrySet()) {
      String value = field.getValue().toString().replaceAll("\\.0\\b", "");
      text = text.replace("{" + field.getKey() + "}", value);
    }
    return text;
  }
}
