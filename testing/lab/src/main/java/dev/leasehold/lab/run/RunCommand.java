package dev.leasehold.lab.run;

import dev.leasehold.lab.fault.FaultOptions;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Figures;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.measure.TimeTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/** {@code lab run}. */
@CommandLine.Command(
    name = "run",
    description =
        "Starts a cluster, offers one rate, checks every operation and prints the figures.")
public final class RunCommand implements Callable<Integer> {
  @Mixin LocalOptions options = new LocalOptions();
  @Mixin FaultOptions faults = new FaultOptions();

  @CommandLine.Option(
      names = "--upgrade-from",
      paramLabel = "FOLDER",
      description =
          "Starts as --build does, and upgrades to this build before any faults. It rolls if it can.")
  @Nullable Path upgradeFrom;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    LoadOptions load = options.load;
    long operations = load.operations();
    World world = load.world(operations);
    if (upgradeFrom != null) {
      if (options.build != null) {
        throw new IllegalArgumentException("Give --build or --upgrade-from, not both");
      }
      if (load.history || options.feed || options.timers || options.indexes) {
        throw new IllegalArgumentException(
            "--upgrade-from takes no --history, --feed, --timers or --indexes. The lab sets those up as a member, and an earlier release refuses it");
      }
      options.build = upgradeFrom;
      faults.addUpgrade();
    }
    faults.check(world.members(), Host.ONLY, true);
    options.checkBackend(faults);

    Span span;
    Figures figures;
    Findings findings;
    try (LocalRun run = new LocalRun(options, faults.any(), operations, new Progress())) {
      if (faults.cutsZoneLink()) {
        run.markZones();
      }
      span = run.start().offer(load.rate, load.warmUp(), load.seconds, faults);
      figures = new Figures(span);
      run.printSlowCalls(span);
      run.requireAnswers(figures);
      findings = run.check();
    }
    System.out.print(TimeTable.of(span, List.of()));
    System.out.println("\n" + figures.summary() + "\n" + findings.report());
    Json.writeResult(
        options.json,
        world,
        options.backend,
        load.tuned,
        findings,
        options.labelled(figures.fields()));
    return findings.passed() ? 0 : 1;
  }
}
