package dev.leasehold.lab.measure;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** A span's figures, under the names that the JSON gives them. docs/lab.md defines each. */
public final class Figures {
  private static final int WINDOW_SECONDS = 5;

  private final Map<String, Object> fields = new LinkedHashMap<>();
  private final Map<String, double[]> bySecond = new LinkedHashMap<>();
  private final Span span;

  public Figures(Span span) {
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
    putSplit("read", timeline, Series.READ, Series.AFFECTED_READ, Series.RECONNECT_READ);
    putSplit("write", timeline, Series.WRITE, Series.AFFECTED_WRITE, Series.RECONNECT_WRITE);
    putUsage("cores", span.cpuSeconds(), seconds);
    putUsage("memory_mib", span.memoryMib(), 1);
    put("local_read_share", ratio(counter("localReads"), counter("reads")));
    for (String name : List.of("moves", "loans", "renewals", "forwards", "claims", "commits")) {
      put(name + "_per_s", ratio(counter(name), seconds));
    }
    put("hottest_key_moves_per_s", ratio(counter(Span.HOTTEST_KEY_CLAIMS), seconds));
    fields.put("false_expiries", counter(Span.FALSE_EXPIRIES));
    List<Span.Recovery> recoveries = span.recoveries();
    long orphans = recoveries.stream().mapToLong(Span.Recovery::orphans).sum();
    fields.put("orphaned_keys", orphans);
    put("recovery_ms", recoveries.stream().mapToDouble(Span.Recovery::millis).max().orElse(0));
    put(
        "claims_per_orphaned_key",
        ratio(recoveries.stream().mapToLong(Span.Recovery::claims).sum(), orphans));
    fields.put("counters", new TreeMap<>(span.counters()));

    bySecond.put("errors", each(s -> (double) timeline.sum(s, s + 1, Series.values()).failed()));
    bySecond.put("read_p99_ms", each(s -> timeline.reads(s, s + 1).percentileMillis(99)));
    bySecond.put("write_p99_ms", each(s -> timeline.writes(s, s + 1).percentileMillis(99)));
    fields.put("by_second", bySecond);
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

  private void putSplit(String kind, Timeline timeline, Series others, Series... affected) {
    Latencies other = timeline.sum(0, span.seconds(), others);
    double longestAffected = timeline.sum(0, span.seconds(), affected).longestMillis();
    put("longest_" + kind + "_ms", Math.max(longestAffected, other.longestMillis()));
    put("longest_affected_" + kind + "_ms", longestAffected);
    put("longest_other_" + kind + "_ms", other.longestMillis());
    put("other_" + kind + "_p99_ms", other.percentileMillis(99));
  }

  private void putUsage(String name, Map<String, Double> byKind, int divisor) {
    put(name, byKind.values().stream().mapToDouble(amount -> amount / divisor).sum());
    Map<String, Double> parts = new TreeMap<>();
    byKind.forEach((kind, amount) -> parts.put(kind, rounded(amount / divisor)));
    fields.put(name + "_by_kind", parts);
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
        "{offered_rate}/s: achieved {achieved_rate}/s, {errors} errors, read p99 {read_p99_ms} ms,"
            + " write p99 {write_p99_ms} ms, {cores} cores");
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
        cores   {cores} {cores_by_kind}
        memory  {memory_mib} MiB {memory_mib_by_kind}
        keys    {moves_per_s} moves/s (hottest key {hottest_key_moves_per_s}), {loans_per_s} \
        loans/s, {renewals_per_s} renewals/s, {false_expiries} false expiries""";
    String afterFaults =
        """

        orphans {orphaned_keys} keys, writable after {recovery_ms} ms, {claims_per_orphaned_key} \
        claims each; longest read {longest_affected_read_ms}, write {longest_affected_write_ms} ms
        others  read p99 {other_read_p99_ms}, longest {longest_other_read_ms} ms; write p99 \
        {other_write_p99_ms}, longest {longest_other_write_ms} ms""";
    return fill(span.recoveries().isEmpty() ? text : text + afterFaults);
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
