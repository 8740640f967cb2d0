package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.replication.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The replicas that each shard and the lease group last had, by their leaders' word. Servers trade
 * and save these like their {@link CommitMarks}, as lines that older releases skip, so that a
 * replacement is remembered even if every server restarts with a cluster file from before it. Only
 * {@code trust-disk} acts on them. Any thread may call.
 */
public final class LastReplicas {
  private static final Pattern LINE =
      Pattern.compile("replicas (leases|shard-\\d{1,9}) (\\d{1,19}) (\\d{1,18}) (\\S+)");

  private final Map<String, Report> reports = new TreeMap<>();
  private Map<String, Set<Address>> saved = Map.of();
  private boolean changed;

  /** Its order is its leader's term, and the number of lists that that leader reported before. */
  private record Report(LogPosition order, List<Address> replicas) {}

  private LastReplicas() {}

  static LastReplicas load(Path data) throws IOException {
    LastReplicas loaded = new LastReplicas();
    loaded.takeFrom(
        TextFile.read(fileIn(data), lines -> lines.stream().allMatch(LINE.asMatchPredicate())));
    loaded.saved = loaded.lists();
    return loaded;
  }

  private static Path fileIn(Path data) {
    return data.resolve("last-replicas");
  }

  /** Returns a group's newest replicas among the lines of any servers, or none. */
  public static List<Address> newestIn(List<String> lines, GroupId group) {
    LastReplicas all = new LastReplicas();
    all.takeFrom(lines);
    Report newest = all.reports.get(group.toString());
    return newest == null ? List.of() : newest.replicas();
  }

  static boolean isOfCoordinator(String line) {
    return line.startsWith("replicas leases ");
  }

  /** Takes the word of the leader in this server. */
  synchronized void report(String group, long term, List<Address> replicas) {
    Report known = reports.get(group);
    long earlier = known != null && known.order().term() == term ? known.order().index() + 1 : 0;
    take(group, new Report(new LogPosition(term, earlier), replicas));
  }

  /** Takes in the reports among some lines, and returns the other lines. */
  synchronized List<String> takeFrom(List<String> lines) {
    for (String line : lines) {
      Matcher report = LINE.matcher(line);
      if (report.matches()) {
        LogPosition order =
            new LogPosition(
                Long.parseUnsignedLong(report.group(2)), Long.parseLong(report.group(3)));
        take(report.group(1), new Report(order, Address.parseList(report.group(4))));
      }
    }
    return lines.stream().filter(LINE.asMatchPredicate().negate()).toList();
  }

  private void take(String group, Report report) {
    Report known = reports.get(group);
    if (known == null || report.order().isAheadOf(known.order())) {
      reports.put(group, report);
      changed = true;
    }
  }

  synchronized List<String> lines() {
    return reports.entrySet().stream().map(each -> line(each.getKey(), each.getValue())).toList();
  }

  private static String line(String group, Report report) {
    return String.join(
        " ",
        "replicas",
        group,
        Long.toString(report.order().term()),
        Long.toString(report.order().index()),
        report.replicas().stream().map(Address::toString).collect(Collectors.joining(",")));
  }

  private Map<String, Set<Address>> lists() {
    Map<String, Set<Address>> lists = new HashMap<>();
    reports.forEach((group, report) -> lists.put(group, Set.copyOf(report.replicas())));
    return lists;
  }

  /** Writes the file if a list has changed, and so not for each election. One thread calls this. */
  void save(Path data) throws IOException {
    List<String> lines;
    synchronized (this) {
      boolean due = changed && !lists().equals(saved);
      changed = false;
      if (!due) {
        return;
      }
      saved = lists();
      lines = lines();
    }
    TextFile.write(fileIn(data), lines);
  }
}
