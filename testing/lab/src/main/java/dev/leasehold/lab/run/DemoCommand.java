package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.fault.Fault;
import dev.leasehold.lab.fault.FaultOptions;
import dev.leasehold.lab.load.Workload;
import dev.leasehold.lab.measure.Figures;
import dev.leasehold.lab.process.JvmOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;

/** {@code demo}. */
@CommandLine.Command(
    name = "demo",
    description = "Runs game traffic on a small cluster, kills an owner, and checks every answer.")
public final class DemoCommand implements Callable<Integer> {
  private static final int MEMBERS = 4;
  private static final int KEYS = 8000;
  private static final int RATE = 1000;
  private static final int WARM_UP_SECONDS = 4;
  private static final int SECONDS = 24;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    System.out.printf(
        """
        Leasehold on this machine: 3 coordinators, 3 store replicas and %d game servers, each a process.
        The players of %,d inventories and guild banks read, buy, deposit and trade %,d times a second.
        Part way through, one game server is killed.

        """,
        MEMBERS, KEYS, RATE);
    LocalOptions options = new LocalOptions();
    options.cluster = ClusterOptions.small();
    options.load.workload = Workload.TRADES;
    options.load.members = MEMBERS;
    options.load.keys = KEYS;
    options.load.jvmOptions = JvmOptions.LEAN;
    Figures figures;
    Findings findings;
    try (LocalRun run = new LocalRun(options, true, (long) RATE * SECONDS, new Progress())) {
      Driver driver = run.start();
      driver.reportEvery(2);
      figures =
          new Figures(
              driver.offer(RATE, WARM_UP_SECONDS, SECONDS, FaultOptions.of(Fault.KILL_OWNER)));
      findings = run.check();
    }
    System.out.println(
        figures.fill(
            """

            The killed server owned {orphaned_keys} keys. The others had taken them all over \
            {recovery_ms} ms later,
            once its 2 s lease had run out. Meanwhile the slowest read of one took \
            {longest_affected_read_ms} ms.
            Calls that ran out of time, and got an error that is safe to retry: {errors}.
            All other keys went on: p99 was {other_read_p99_ms} ms for reads and \
            {other_write_p99_ms} ms for durable writes.
            """));
    System.out.println(findings.report());
    if (findings.passed()) {
      System.out.println(
          "Every key was linearizable, no gold was made or lost, and the store has every"
              + " acknowledged write.");
    }
    return findings.passed() ? 0 : 1;
  }
}
