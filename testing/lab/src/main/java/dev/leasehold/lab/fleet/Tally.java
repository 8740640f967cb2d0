package dev.leasehold.lab.fleet;

import dev.leasehold.lab.measure.Latencies;
import dev.leasehold.lab.measure.Phase;
import dev.leasehold.lab.measure.Series;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.measure.Timeline;
import dev.leasehold.lab.member.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The sum of the members' reports. Any thread may call it. */
public final class Tally {
  private final Timeline timeline = new Timeline();
  private final Map<String, Long> counters = new TreeMap<>();
  private final List<String> missedBars = new ArrayList<>();
  private final Map<Integer, Latencies> steadyWrites = new TreeMap<>();
  private Timeline recent = new Timeline();
  private int steadyFrom;
  private int steadyUntil;

  /**
   * Adds a report.
   *
   * @param harmed whether a fault was aimed at the member, which excuses the loss of its lease
   */
  synchronized void add(int member, Worker.Report report, boolean harmed) {
    for (Timeline.Slice slice : report.latencies()) {
      if (slice.series().isOfferedWrite()
          && slice.second() >= steadyFrom
          && slice.second() < steadyUntil) {
        steadyWrites.computeIfAbsent(member, unused -> new Latencies()).add(slice.latencies());
      }
    }
    timeline.add(report.latencies());
    recent.add(report.latencies());
    report.counters().forEach((name, growth) -> counters.merge(name, growth, Long::sum));
    if (!harmed) {
      counters.merge(
          Span.FALSE_EXPIRIES, report.counters().getOrDefault("expiries", 0L), Long::sum);
    }
  }

  /**
   * Begins to keep each member's writes apart, in the seconds from {@code from} up to {@code
   * until}.
   */
  public synchronized void watchSteady(int from, int until) {
    steadyWrites.clear();
    steadyFrom = from;
    steadyUntil = until;
  }

  /** Returns each member's p99 of those writes. */
  public synchronized List<Phase.Share> steadyShares() {
    List<Phase.Share> shares = new ArrayList<>();
    steadyWrites.forEach(
        (member, writes) ->
            shares.add(
                new Phase.Share(
                    member, writes.percentileMillis(99), writes.answered() + writes.failed())));
    return shares;
  }

  /** Notes the writes a second that were answered under an overload, and at best before it. */
  public synchronized void overloaded(double writes, double bestWrites) {
    counters.merge(Span.OVERLOAD_WRITES, Math.round(writes), Long::sum);
    counters.merge(Span.BEST_WRITES, Math.round(bestWrites), Long::sum);
  }

  /** Notes why the run must fail. It goes on, so that its history is checked too. */
  public synchronized void missedBar(String why) {
    missedBars.add(why);
  }

  public synchronized List<String> missedBars() {
    return List.copyOf(missedBars);
  }

  /** Returns how much the counters have grown since the last call. */
  public synchronized Map<String, Long> takeCounters() {
    Map<String, Long> taken = new TreeMap<>(counters);
    counters.clear();
    return taken;
  }

  /** Describes the operations that were reported since the last call. */
  public synchronized String takeProgress() {
    Latencies reads = recent.reads(0, Integer.MAX_VALUE);
    Latencies writes = recent.writes(0, Integer.MAX_VALUE);
    long errors = recent.sum(0, Integer.MAX_VALUE, Series.values()).failed();
    recent = new Timeline();
    return "%,9d reads, p99 %s; %,8d writes, p99 %s; %,d errors"
        .formatted(reads.answered(), p99(reads), writes.answered(), p99(writes), errors);
  }

  private static String p99(Latencies latencies) {
    double millis = latencies.percentileMillis(99);
    return millis == Latencies.FAILED_MILLIS ? "    failed" : "%7.2f ms".formatted(millis);
  }

  /** Returns how many of the offered operations of a second are known to be answered. */
  public synchronized long answered(int second) {
    return timeline.reads(second, second + 1).answered() + writes(second, second + 1).answered();
  }

  /** Returns how many of those due from {@code from} up to {@code until} have failed. */
  public synchronized long failed(int from, int until) {
    return timeline.sum(from, until, Series.values()).failed();
  }

  /** Returns the writes that were due in the seconds from {@code from} up to {@code until}. */
  public synchronized Latencies writes(int from, int until) {
    return timeline.writes(from, until);
  }

  /** Returns the latencies of the seconds from {@code from} up to {@code until}, counted from 0. */
  public synchronized List<Timeline.Slice> latencies(int from, int until) {
    return timeline.slices(from, until, 0);
  }
}
