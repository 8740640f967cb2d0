package dev.leasehold.lab.run;

import dev.leasehold.lab.fault.FaultOptions;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Figures;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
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

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    LoadOptions load = options.load;
    World world = load.world();
    faults.check(world.members(), Host.ONLY, true);
    if (faults.any() && !options.backend.equals(LocalOptions.LEASEHOLD)) {
      throw new IllegalArgumentException("--faults works only with --backend leasehold");
    }
    long operations = (long) load.rate * (load.warmUpSeconds + load.seconds);
    Figures figures;
    Findings findings;
    try (LocalRun run = new LocalRun(options, faults.any(), operations, new Progress())) {
      figures = new Figures(run.start().offer(load.rate, load.warmUpSeconds, load.seconds, faults));
      findings = run.check();
    }
    System.out.println("\n" + figures.summary() + "\n" + findings.report());
    Json.writeResult(options.json, world, options.backend, findings, figures.fields());
    return findings.passed() ? 0 : 1;
  }
}
