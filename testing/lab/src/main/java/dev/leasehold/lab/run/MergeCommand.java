package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.LeaseholdConnector;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.fleet.Launcher;
import dev.leasehold.lab.fleet.Setup;
import dev.leasehold.lab.history.Checker;
import dev.leasehold.lab.history.Clocks;
import dev.leasehold.lab.history.Verdict;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Figures;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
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
  /** Each process ties its monotonic clock to the wall clock by two readings in a row. */
  private static final Duration READING_ERROR = Duration.ofNanos(100_000);

  /**
   * The lab does not run on the servers' hosts. Only a coordinator's audit file has their times.
   */
  private static final Duration SERVER_SKEW = Duration.ofMillis(100);

  @Parameters(paramLabel = "FOLDER", description = "Holds every host's folder host-N.")
  Path folder;

  @Mixin HostOptions reach = new HostOptions();

  @Option(names = "--json", paramLabel = "FILE", description = "Writes all figures to this file.")
  @Nullable Path json;

  @Override
  public Integer call() throws IOException {
    List<HostResult> results = results();
    HostResult first = results.get(0);
    World world = first.world();
    Progress say = new Progress();
    say.accept("reading every key from the store");
    Path own = folder.toAbsolutePath().resolve("read-back");
    Folders.delete(own);
    Visit readBack;
    try (Processes processes = new Processes(own, List.of())) {
      Connector connector =
          reach.connector(access -> LeaseholdConnector.helper(access, first.values()));
      Setup setup = new Setup(connector, Build.OWN, false, false, List.of());
      readBack = new Launcher(processes, world, Host.ONLY, setup, own).readBack();
    }
    say.accept("checking");
    Clocks clocks = clocks(results);
    Verdict verdict = Checker.check(folder, world.keys(), clocks);
    List<Span> spans = results.stream().map(HostResult::span).filter(Objects::nonNull).toList();
    Optional<Figures> figures = spans.stream().reduce(Span::plus).map(Figures::new);
    Findings findings =
        new Findings(
            verdict, readBack.unserved(), figures.flatMap(Figures::collapse).stream().toList());
    System.out.printf("%n%d of %d hosts finished.%n", spans.size(), results.size());
    figures.map(Figures::summary).ifPresent(System.out::println);
    double allowanceMillis = clocks.skew().toNanos() / 1e6;
    System.out.printf(
        "After their correction, clocks were allowed to differ by %.2f ms.%n", allowanceMillis);
    System.out.println(findings.report());
    Map<String, Object> fields = new LinkedHashMap<>(figures.map(Figures::fields).orElse(Map.of()));
    fields.put("clock_allowance_ms", allowanceMillis);
    fields.put("clock_offsets", results.stream().map(HostResult::clock).toList());
    Json.writeResult(json, world, reach.backend(), first.tuned(), findings, fields);
    return findings.passed() ? 0 : 1;
  }

  /** Two hosts' corrected clocks differ by at most the two largest errors. */
  private Clocks clocks(List<HostResult> results) {
    Map<Path, Long> corrections = new HashMap<>();
    List<Long> errors = new ArrayList<>();
    for (HostResult result : results) {
      ClockOffset offset = Objects.requireNonNullElse(result.clock(), ClockOffset.NONE);
      corrections.put(
          folder.resolve("host-" + result.host().index()).resolve("records"), offset.middleNanos());
      errors.add(offset.errorNanos());
    }
    long skewNanos =
        errors.stream().sorted(Comparator.reverseOrder()).limit(2).mapToLong(nanos -> nanos).sum();
    return new Clocks(corrections, READING_ERROR.plusNanos(skewNanos), SERVER_SKEW);
  }

  /** Reads every host's result. Without one host's writes, the others' answers would look wrong. */
  private List<HostResult> results() throws IOException {
    List<HostResult> results = new ArrayList<>();
    do {
      Path file = folder.resolve("host-" + results.size()).resolve(HostResult.FILE);
      if (!Files.exists(file)) {
        throw new IOException(file + " is missing; the check needs every host's folder");
      }
      HostResult result = Json.read(file, HostResult.class);
      results.add(result);
      if (result.format() != HostResult.FORMAT || !result.world().equals(results.get(0).world())) {
        throw new IOException(file + " is of another run or another version than host-0's");
      }
    } while (results.size() < results.get(0).host().count());
    return results;
  }
}
