package dev.leasehold.lab.measure;

import dev.leasehold.lab.process.Activity;
import dev.leasehold.lab.process.Cores;
import dev.leasehold.lab.process.Use;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Says where a run's time went: in steady load, and in the slowest recovery from each fault. */
public final class TimeTable {
  private static final double MOST = 0.9;
  private static final int THREAD_ROWS = 12;

  /**
   * The last members differ from the median one if they had this many times as much of something.
   */
  private static final double NOTABLY = 1.5;

  /** Less than this part of a core, lost or waited for, explains nothing. */
  private static final double NOTABLE_CORES = 0.1;

  private final List<Activity> machines;
  private final StringBuilder text = new StringBuilder();

  /** What one member had to do, and what it got. All but the work are in cores. */
  private record Lot(double work, double ran, double waited, double stolen) {}

  private TimeTable(List<Activity> machines) {
    this.machines = machines;
  }

  /**
   * Returns the table as Markdown.
   *
   * @param others machines that ran no members
   */
  public static String of(Span span, List<Activity> others) {
    TimeTable table = new TimeTable(Span.join(span.costs().machines(), others));
    Map<String, Phase> recoveries = new LinkedHashMap<>();
    for (Span.Episode episode : span.episodes()) {
      episode.recoveries().stream()
          .max(Comparator.comparingDouble(Span.Recovery::millis))
          .ifPresent(
              slowest ->
                  recoveries.put(
                      episode.fault() + " at " + episode.from() + " s", slowest.phase()));
    }
    table.describe(new Figures(span.steadyPart()), span.steady(), recoveries);
    return table.text.toString();
  }

  private void describe(Figures calls, Phase steady, Map<String, Phase> recoveries) {
    text.append("\nWhere the time went\n\n");
    head("Phase, ms", "Typical, or half", "90%", "Slowest 1%, or the last");
    text.append(calls.fill("| A steady read | {read_p50_ms} | | {read_p99_ms} |\n"));
    text.append(calls.fill("| A steady write | {write_p50_ms} | | {write_p99_ms} |\n"));
    spread("Members, by their steady writes' p99", steady);
    recoveries.forEach(
        (name, phase) -> spread(name + ": members whose orphans all take writes", phase));
    explain("Steady load", steady, steady.until());
    recoveries.forEach(
        (name, phase) ->
            explain(
                name + ", until 90% had finished",
                phase,
                phase.from() + phase.millisOf(MOST) / 1000));
  }

  private void spread(String name, Phase phase) {
    if (!phase.shares().isEmpty()) {
      row(
          "%s | %.1f | %.1f | %.1f",
          name, phase.millisOf(0.5), phase.millisOf(MOST), phase.millisOf(1));
    }
  }

  private void explain(String name, Phase phase, double until) {
    if (phase.shares().isEmpty() || until <= phase.from()) {
      return;
    }
    Map<String, List<Cores>> byKind = new TreeMap<>();
    Map<String, Use> threads = new TreeMap<>();
    for (Activity machine : machines) {
      Activity.Interval used = machine.perSecond(phase.from(), until);
      // The machines of a zone that is lost have nothing to do.
      if (!used.threads().isEmpty()) {
        byKind
            .computeIfAbsent(machine.kind(), kind -> new ArrayList<>())
            .add(used.cores().shares());
        used.threads().forEach((thread, use) -> threads.merge(thread, use, Use::plus));
      }
    }
    text.append("\n%s (%.1f s)\n\n".formatted(name, until - phase.from()));
    head("Machines", "Computing", "Kernel and network", "Disk", "Stolen", "Idle");
    byKind.forEach(this::machineRow);
    text.append('\n');
    threadRows(threads);
    text.append('\n').append(whyLast(phase)).append('\n');
  }

  private void machineRow(String kind, List<Cores> all) {
    Cores percent = all.stream().reduce(Cores.NONE, Cores::plus).shares().times(100);
    row(
        "%s (%d) | %.0f%% | %.0f%% | %.0f%% | %.0f%% | %.0f%%",
        kind,
        all.size(),
        percent.computing(),
        percent.kernel(),
        percent.disk(),
        percent.stolen(),
        percent.idle());
  }

  private void threadRows(Map<String, Use> threads) {
    head("Threads, in cores", "Computing", "Kernel and network", "Waiting for a core");
    Map<String, Use> kinds = new TreeMap<>();
    threads.forEach(
        (name, use) -> kinds.merge(name.substring(0, name.indexOf('/')) + ", all", use, Use::plus));
    Stream<Map.Entry<String, Use>> busiest =
        threads.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(use -> -use.ran())))
            .limit(THREAD_ROWS);
    for (Map.Entry<String, Use> each : Stream.concat(kinds.entrySet().stream(), busiest).toList()) {
      Use use = each.getValue();
      row(
          "%s | %.2f | %.2f | %.2f",
          each.getKey(), Math.max(0, use.ran() - use.kernel()), use.kernel(), use.waited());
    }
  }

  /** Compares the last tenth of the members with all of them, each by its medians. */
  private String whyLast(Phase phase) {
    Map<String, Activity.Interval> hosts = new HashMap<>();
    for (Activity machine : machines) {
      Activity.Interval used = machine.perSecond(phase.from(), phase.until());
      used.processes().keySet().forEach(process -> hosts.put(process, used));
    }
    List<Phase.Share> shares = phase.inOrder();
    List<Lot> lots = shares.stream().map(share -> lotOf(share, hosts)).toList();
    Lot usual = median(lots);
    Lot last = median(lots.subList((int) (MOST * lots.size()), lots.size()));
    return ("The last tenth of the members, ending with member %d: %s. They had %,.0f keys or calls each (the median"
            + " member %,.0f), ran on %.2f cores (%.2f), waited for %.2f (%.2f), and %.0f%% of their machines was stolen (%.0f%%).")
        .formatted(
            shares.get(shares.size() - 1).member(),
            phase.millisOf(1) < NOTABLY * phase.millisOf(0.5) ? "no long tail" : cause(last, usual),
            last.work,
            usual.work,
            last.ran,
            usual.ran,
            last.waited,
            usual.waited,
            100 * last.stolen,
            100 * usual.stolen);
  }

  private static Lot lotOf(Phase.Share share, Map<String, Activity.Interval> hosts) {
    String name = "member-" + share.member();
    Activity.Interval host = hosts.get(name);
    Use use = host == null ? Use.NONE : host.processes().getOrDefault(name, Use.NONE);
    return new Lot(
        (double) share.work(),
        use.ran(),
        use.waited(),
        host == null ? 0 : host.cores().shares().stolen());
  }

  private static String cause(Lot last, Lot usual) {
    if (last.stolen > NOTABLY * usual.stolen + NOTABLE_CORES) {
      return "a slower machine";
    } else if (last.work > NOTABLY * usual.work || last.ran > NOTABLY * usual.ran + NOTABLE_CORES) {
      return "more work";
    }
    return last.waited > NOTABLY * usual.waited + NOTABLE_CORES
        ? "waiting for a core"
        : "waiting for others";
  }

  private static Lot median(List<Lot> lots) {
    return new Lot(
        median(lots, Lot::work),
        median(lots, Lot::ran),
        median(lots, Lot::waited),
        median(lots, Lot::stolen));
  }

  private static double median(List<Lot> lots, ToDoubleFunction<Lot> figure) {
    return lots.stream().mapToDouble(figure).sorted().toArray()[(lots.size() - 1) / 2];
  }

  private void head(String... names) {
    row("%s", String.join(" | ", names));
    text.append("|---".repeat(names.length)).append("|\n");
  }

  @SuppressWarnings("AnnotateFormatMethod") // The lab does not depend on those annotations.
  private void row(String format, Object... cells) {
    text.append("| ").append(String.format(format, cells)).append(" |\n");
  }
}
