package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.cluster.Access;
import dev.leasehold.lab.cluster.KeptHistory;
import dev.leasehold.lab.fault.FaultOptions;
import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.fleet.Launcher;
import dev.leasehold.lab.fleet.Setup;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Figures;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lab host}. */
@CommandLine.Command(
    name = "host",
    description =
        "Runs one host's share of the members against a new cluster that is up. Give every host the"
            + " same workload and numbers, which are the whole fleet's.")
@SuppressWarnings({"NullAway.Init", "try"}) // picocli sets the options; a thread uses the socket
public final class HostCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Time for every host to hear that the last has come to a meeting. */
  private static final long MARGIN_MILLIS = 5000;

  /** More of it for each host, since all of them then ask the first for its time. */
  private static final long MILLIS_PER_HOST = 100;

  @Mixin LoadOptions load = new LoadOptions();
  @Mixin HostOptions reach = new HostOptions();
  @Mixin FaultOptions faults = new FaultOptions();

  @Option(names = "--hosts", paramLabel = "N", description = "How many run members. Default: 1.")
  int hosts = 1;

  @Option(names = "--host-index", paramLabel = "N", description = "This one's number, from 0.")
  int index;

  @Option(
      names = "--clock",
      paramLabel = "HOST:PORT",
      description =
          "The UDP address at which host 0 tells the others its time. Several hosts need it.")
  @Nullable Address clock;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "Gets a folder host-N, with this host's records, figures and logs.")
  Path out;

  @Option(
      names = "--ramp",
      paramLabel = "N",
      description = "The seconds of the warm-up in which the rate rises. Default: two thirds.")
  @Nullable Integer rampSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    World world = load.world(load.operations());
    Host host = new Host(index, hosts);
    faults.check(world.members(), host, false);
    if (hosts > 1 && clock == null) {
      throw new IllegalArgumentException(
          "Several hosts need --clock, such as host0:7501, to compare their clocks");
    }
    if (rampSeconds != null && (rampSeconds < 0 || rampSeconds > load.warmUp())) {
      throw new IllegalArgumentException("--ramp must be from 0 to the seconds of the warm-up");
    }
    if (reach.isFloor()) {
      reach.requireAddressesOf(hosts);
      if (faults.any() || load.stored != null) {
        throw new IllegalArgumentException("The floor runs without faults, and without --stored");
      }
    }
    Connector connector = reach.connector(world, load::connector);
    Access keepingHistory = load.history ? reach.access() : null;
    Path folder = Files.createDirectories(out.toAbsolutePath()).resolve("host-" + index);
    Path records = Files.createDirectory(Files.createDirectory(folder).resolve("records"));
    Path result = folder.resolve(HostResult.FILE);
    HostResult begun =
        new HostResult(
            HostResult.FORMAT, world, host, load.values, load.tuned, load.history, null, null);
    Json.write(result, begun);
    Progress say = new Progress();
    try (Processes processes = new Processes(folder, List.of(folder.resolve("data")));
        DatagramSocket unused = index == 0 && clock != null ? ClockOffset.serve(clock) : null) {
      Owners owners = new Owners(records, world.keys());
      Setup setup = new Setup(connector, Build.OWN, load.tuned, faults.any(), load.jvmOptions);
      Launcher launcher = new Launcher(processes, world, host, setup, records);
      Fleet fleet = Driver.startFleet(world, host, launcher, load.tuned || reach.isFloor(), say);
      Driver driver = new Driver(fleet, processes, null, owners, say);
      if (rampSeconds != null) {
        driver.rampFor(rampSeconds);
      }
      // Now, so that no host is late for the start.
      fleet.prepare((double) load.operations());
      // The first meeting can take so long that a start which it set would have passed.
      fleet.meetHosts(PATIENCE);
      if (keepingHistory != null && index == 0) {
        try (KeptHistory history = new KeptHistory(keepingHistory, load.values)) {
          history.turnOn();
        }
      }
      long readyMillis = fleet.meetHosts(PATIENCE) + MARGIN_MILLIS + hosts * MILLIS_PER_HOST;
      // The traffic's seconds are then the wall clock's, at one of which others may kill servers.
      long beginMillis = (readyMillis / 1000 + 1) * 1000;
      faults
          .planLossOfZone(beginMillis / 1000 + load.warmUp(), load.seconds)
          .ifPresent(at -> say.accept("the zone is lost at Unix time " + at));
      ClockOffset before = measureClock(say);
      Json.write(result, begun.with(before, null));
      say.accept("every host is ready; the load begins at " + Instant.ofEpochMilli(beginMillis));
      fleet.begin(
          System.nanoTime()
              + TimeUnit.MILLISECONDS.toNanos(beginMillis - System.currentTimeMillis()));
      Span span = driver.offer(load.rate, load.warmUp(), load.seconds, faults);
      Json.write(result, begun.with(before.covering(measureClock(say)), span));
      if (index == 0 && reach.config != null) {
        SlowCalls.print(reach.config, span);
      }
      // To a host that is behind, the end of this one's members would be a fault.
      fleet.meetHosts(PATIENCE);
      if (reach.isFloor()) {
        fleet.readBack();
        fleet.meetHosts(PATIENCE);
      }
      Thread.sleep(MARGIN_MILLIS);
      fleet.end(!load.jvmOptions.isEmpty());
      System.out.println("\nThis host alone, and not yet checked:\n" + new Figures(span).summary());
      fleet.tally().missedBars().forEach(System.out::println);
      return fleet.tally().missedBars().isEmpty() ? 0 : 1;
    }
  }

  private ClockOffset measureClock(Progress say) throws IOException {
    ClockOffset offset =
        index == 0 || clock == null ? ClockOffset.NONE : ClockOffset.measure(clock);
    say.accept("host 0's clock is ahead by " + offset);
    return offset;
  }
}
