package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.SlowCall;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.inspect.InspectMessages.AskSlowCalls;
import dev.leasehold.internal.inspect.InspectMessages.SlowCalls;
import dev.leasehold.internal.inspect.SlowLog;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code slow-calls}. */
@CommandLine.Command(
    name = "slow-calls",
    description =
        "Shows where the time of the fleet's recent slow calls went, and lists the slowest.")
public final class SlowCallsCommand extends InspectCommand {
  private static final int MOST_LISTED = 200;

  /** A call's line leaves out the phases that took less of it. */
  private static final double LEAST_SHARE_SHOWN = 0.02;

  @Option(names = "--limit", paramLabel = "N", description = "How many calls to list. Default: 20.")
  int limit = 20;

  @Option(
      names = "--last",
      paramLabel = "TIME",
      description = "How far to look back, up to 5m. Default: 1m.")
  String last = "1m";

  /** A call that a member has made. Its phases are in milliseconds, the longest first. */
  record Call(
      String ended,
      long member,
      String key,
      String call,
      String procedure,
      long bytes,
      double millis,
      Map<String, Double> phases,
      String failure) {
    Call(long member, SlowCall call) {
      this(
          call.ended().toString(),
          member,
          Names.of(new Key(call.table(), call.key())),
          call.call(),
          call.procedure(),
          call.bytes(),
          millisOf(call.took()),
          named(call.phases()),
          call.failure());
    }

    String describePhases() {
      return phases.entrySet().stream()
          .filter(phase -> phase.getValue() >= LEAST_SHARE_SHOWN * millis)
          .map(phase -> phase.getKey() + " " + Times.millis(phase.getValue()))
          .collect(Collectors.joining(", "));
    }
  }

  /** The phases are the sums of all slow calls, in milliseconds. */
  record Findings(
      long slowCalls, Map<String, Double> phases, List<Call> slowest, List<String> problems)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      long least = SlowCall.LEAST.toMillis();
      if (slowCalls == 0) {
        terminal.line("No call took " + least + " ms or longer.");
        return;
      }
      terminal.line(
          "Calls that took " + least + " ms or longer: " + slowCalls + ". Their time went to:");
      double all = phases.values().stream().mapToDouble(millis -> millis).sum();
      terminal.table(
          "SHARE,MS A CALL,PHASE",
          phases.entrySet().stream().filter(phase -> 200 * phase.getValue() >= all).toList(),
          phase ->
              row(
                  Math.round(100 * phase.getValue() / all) + "%",
                  Times.millis(phase.getValue() / slowCalls),
                  phase.getKey()));
      terminal.line("");
      terminal.table(
          "MS,ENDED,MEMBER,CALL,BYTES,FAILURE,PHASES,KEY",
          slowest,
          c ->
              row(
                  Times.millis(c.millis),
                  c.ended,
                  c.member,
                  (c.call + " " + c.procedure).strip(),
                  c.bytes,
                  c.failure.isEmpty() ? null : c.failure,
                  c.describePhases(),
                  c.key));
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    if (limit < 1 || limit > MOST_LISTED) {
      throw new IllegalArgumentException("--limit must be from 1 to " + MOST_LISTED);
    }
    Duration time = Times.length(last);
    if (time.isZero() || time.compareTo(SlowLog.KEPT) > 0) {
      throw new IllegalArgumentException(
          "--last must be from 1s to " + Times.of(SlowLog.KEPT) + ", since members keep no more");
    }
    Inquiry.Answers<SlowCalls> answers =
        inquiry.ask(
            inquiry.members(),
            new AskSlowCalls(time.toMillis(), limit),
            SlowCalls.class,
            Duration.ZERO);
    List<Call> calls = new ArrayList<>();
    answers
        .byMember()
        .forEach(
            (member, own) ->
                own.slowest().forEach(note -> calls.add(new Call(member, note.toCall()))));
    Collection<SlowCalls> all = answers.byMember().values();
    return new Findings(
        all.stream().mapToLong(SlowCalls::calls).sum(),
        named(sums(all)),
        calls.stream()
            .sorted(Comparator.comparingDouble(Call::millis).reversed())
            .limit(limit)
            .toList(),
        answers.problems());
  }

  private static Map<Phase, Duration> sums(Collection<SlowCalls> members) {
    Phase[] phases = Phase.values();
    Map<Phase, Duration> sums = new EnumMap<>(Phase.class);
    for (SlowCalls member : members) {
      for (int i = 0; i < Math.min(phases.length, member.microsByPhase().size()); i++) {
        sums.merge(
            phases[i],
            Duration.of(member.microsByPhase().get(i), ChronoUnit.MICROS),
            Duration::plus);
      }
    }
    return sums;
  }

  private static Map<String, Double> named(Map<Phase, Duration> phases) {
    Map<String, Double> named = new LinkedHashMap<>();
    phases.entrySet().stream()
        .filter(phase -> !phase.getValue().isZero())
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEach(phase -> named.put(Terminal.word(phase.getKey()), millisOf(phase.getValue())));
    return named;
  }

  private static double millisOf(Duration time) {
    return (double) TimeUnit.MICROSECONDS.convert(time) / 1000;
  }
}
