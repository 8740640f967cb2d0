package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.LeaseholdConnector;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.fleet.Launcher;
import dev.leasehold.lab.fleet.Setup;
import dev.leasehold.lab.history.Checker;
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
  @Parameters(paramLabel = "FOLDER", description = "Holds every host's folder host-N.")
  Path folder;

  @Mixin HostOptions reach = new HostOptions();

  @Option(
      names = "--skew-ms",
      paramLabel = "N",
      description = "The most that two hosts' clocks differed. Default: 100.")
  int skewMillis = 100;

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
      Connector connector = LeaseholdConnector.helper(reach.access(), first.values());
      Setup setup = new Setup(connector, Build.OWN, false, false, List.of());
      readBack = new Launcher(processes, world, Host.ONLY, setup, own).readBack();
    }
    say.accept("checking");
    Verdict verdict = Checker.check(folder, world.keys(), Duration.ofMillis(skewMillis));
    Findings findings = new Findings(verdict, readBack.unserved());
    List<Span> spans = results.stream().map(HostResult::span).filter(Objects::nonNull).toList();
    Optional<Figures> figures = spans.stream().reduce(Span::plus).map(Figures::new);
    System.out.printf("%n%d of %d hosts finished.%n", spans.size(), results.size());
    figures.map(Figures::summary).ifPresent(System.out::println);
    System.out.println(findings.report());
    Json.writeResult(
        json,
        world,
        LocalOptions.LEASEHOLD,
        first.tuned(),
        findings,
        figures.map(Figures::fields).orElse(Map.of()));
    return findings.passed() ? 0 : 1;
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
