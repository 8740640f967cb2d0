package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.KeptHistory;
import dev.leasehold.lab.cluster.LeaseholdConnector;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.fleet.Launcher;
import dev.leasehold.lab.fleet.Setup;
import dev.leasehold.lab.history.Checker;
import dev.leasehold.lab.history.Clocks;
import dev.leasehold.lab.history.KeptWrites;
import dev.leasehold.lab.history.Verdict;
import dev.leasehold.lab.measure.Figures;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.measure.TimeTable;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab merge}. */
@CommandLine.Command(
    name = "merge",
    description =
        "Reads every key back from the store, checks the records of all hosts together, and prints"
            + " the whole fleet's figures.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class MergeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FOLDER",
      description = "Holds every host's folder host-N, or with --among this host's.")
  Path folder;

  @Mixin HostOptions reach = new HostOptions();

  @Option(names = "--json", paramLabel = "FILE", description = "Writes all figures to this file.")
  @Nullable Path json;

  @Option(
      names = "--host-index",
      paramLabel = "N",
      description = "With --among: this host's number, from 0. The first prints the figures.")
  int index;

  private final Progress say = new Progress();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    return (reach.among.isEmpty() ? checkAlone() : checkShare()).passed() ? 0 : 1;
  }

  private Findings checkAlone() throws IOException {
    List<HostResult> results = HostResult.readAll(folder);
    HostResult first = results.get(0);
    say.accept("reading every key from the store");
    Visit read = readBack(first, Host.ONLY, folder.toAbsolutePath().resolve("read-back"));
    say.accept("checking");
    Map<Path, Long> corrections = new HashMap<>();
    for (HostResult each : results) {
      corrections.put(
          folder.resolve("host-" + each.host().index()).resolve("records"),
          each.offset().middleNanos());
    }
    Clocks clocks = HostResult.clocks(results, corrections);
    Verdict verdict = Checker.check(folder, first.world().keys(), clocks);
    return report(
        results,
        new Findings(verdict, read.unserved(), checkHistories(first, Host.ONLY, folder, clocks)));
  }

  /** Returns what is wrong with the histories of a share of the keys, if the run kept any. */
  private List<String> checkHistories(HostResult run, Host share, Path records, Clocks clocks)
      throws IOException {
    if (!run.history()) {
      return List.of();
    }
    try (KeptHistory history = new KeptHistory(reach.access(), run.values())) {
      Verdict verdict =
          KeptWrites.checkPart(
              records, run.world().keys(), share.index(), share.count(), clocks, history::of);
      String report = "The keys' histories: " + verdict.report();
      say.accept(report);
      return verdict.violations() == 0 ? List.of() : List.of(report);
    }
  }

  private Findings checkShare() throws IOException, InterruptedException, ExecutionException {
    Path hostFolder = folder.resolve("host-" + index);
    HostResult own = Json.read(hostFolder.resolve(HostResult.FILE), HostResult.class);
    reach.requireAddressesOf(own.host().count());
    List<SharedCheck.Outcome> all =
        new SharedCheck(hostFolder, own, reach.among, say)
            .run(
                records -> readBack(own, own.host(), records),
                (records, clocks) -> checkHistories(own, own.host(), records, clocks));
    Verdict verdict =
        all.stream().map(SharedCheck.Outcome::verdict).reduce(Verdict::plus).orElseThrow();
    long unserved = all.stream().mapToLong(SharedCheck.Outcome::unserved).sum();
    Findings findings =
        new Findings(
            verdict, unserved, all.stream().flatMap(each -> each.missedBars().stream()).toList());
    if (index > 0) {
      System.out.println("This host's keys alone. " + findings.report());
      return findings;
    }
    long recorded = all.stream().mapToLong(SharedCheck.Outcome::recorded).sum();
    if (recorded != verdict.operationsChecked()) {
      throw new IOException(
          "The hosts have recorded %,d calls, but checked %,d"
              .formatted(recorded, verdict.operationsChecked()));
    }
    return report(all.stream().map(SharedCheck.Outcome::result).toList(), findings);
  }

  private Visit readBack(HostResult run, Host share, Path records) throws IOException {
    if (reach.isFloor()) {
      return Visit.sum(
          List.of()); // Its members hold the keys, and have read them before they ended.
    }
    Folders.delete(records);
    try (Processes processes = new Processes(records, List.of())) {
      Connector connector =
          reach.connector(run.world(), access -> LeaseholdConnector.helper(access, run.values()));
      Setup setup = new Setup(connector, Build.OWN, false, false, List.of());
      return new Launcher(processes, run.world(), share, setup, records).readBack();
    }
  }

  private Findings report(List<HostResult> results, Findings checked) throws IOException {
    List<Span> spans = results.stream().map(HostResult::span).filter(Objects::nonNull).toList();
    Optional<Span> whole = spans.stream().reduce(Span::plus);
    if (whole.isPresent()) {
      System.out.print(TimeTable.of(whole.get(), WatchCommand.readAll(folder)));
    }
    Optional<Figures> figures = whole.map(Figures::new);
    Findings findings =
        new Findings(
            checked.verdict(),
            checked.unservedKeys(),
            Stream.concat(
                    checked.missedBars().stream(), figures.flatMap(Figures::collapse).stream())
                .toList());
    System.out.printf("%n%d of %d hosts finished.%n", spans.size(), results.size());
    figures.map(Figures::summary).ifPresent(System.out::println);
    double allowanceMillis = HostResult.clocks(results, Map.of()).skew().toNanos() / 1e6;
    System.out.printf(
        "After their correction, clocks were allowed to differ by %.2f ms.%n", allowanceMillis);
    if (spans.size() < results.size()) {
      System.out.println(
          "A host that did not finish measured its clock only before the load. Its drift since then"
              + " can make calls that overlapped look out of order.");
    }
    System.out.println(findings.report());
    Map<String, Object> fields = new LinkedHashMap<>(figures.map(Figures::fields).orElse(Map.of()));
    fields.put("clock_allowance_ms", allowanceMillis);
    fields.put("clock_offsets", results.stream().map(HostResult::clock).toList());
    HostResult first = results.get(0);
    Json.writeResult(json, first.world(), reach.backend(), first.tuned(), findings, fields);
    return findings;
  }
}
