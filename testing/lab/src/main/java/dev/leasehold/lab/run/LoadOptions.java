package dev.leasehold.lab.run;

import dev.leasehold.MovePolicy;
import dev.leasehold.lab.cluster.Access;
import dev.leasehold.lab.cluster.LeaseholdConnector;
import dev.leasehold.lab.load.Values;
import dev.leasehold.lab.load.Workload;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The workload and the fleet, as every command that offers load takes them. */
final class LoadOptions {

  @Parameters(paramLabel = "WORKLOAD", description = "One of ${COMPLETION-CANDIDATES}.")
  Workload workload = Workload.TIDEWATER;

  @Option(names = "--members", paramLabel = "N", description = "Member processes. Default: 4.")
  int members = 4;

  @Option(names = "--keys", paramLabel = "N", description = "Default: 100000.")
  int keys = 100_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Operations a second, from all members together. Default: 10000.")
  int rate = 10_000;

  @Option(names = "--seconds", paramLabel = "N", description = "The time measured. Default: 30.")
  int seconds = 30;

  @Option(
      names = "--warm-up",
      paramLabel = "N",
      description = "Seconds of checked but unmeasured load before that. Default: 30.")
  int warmUpSeconds = 30;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  long seed = 1;

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      description = "adaptive, always-move or never-move. Default: adaptive.")
  MovePolicy policy = MovePolicy.ADAPTIVE;

  @Option(
      names = "--values",
      paramLabel = "NAME",
      description = "binary, json or scrambled. Default: binary.")
  Values values = Values.BINARY;

  @Option(
      names = "--callback-pool",
      description =
          "Completes Leasehold's futures on its default pool, not on the engine's thread.")
  boolean callbackPool;

  @Option(
      names = "--member-jvm",
      paramLabel = "OPTION",
      description = "One more option for the members' JVMs. It may be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  /** Checks the options, and returns the keys and members that they describe. */
  World world() {
    if (rate < 1 || seconds < 1 || warmUpSeconds < 0) {
      throw new IllegalArgumentException(
          "--rate and --seconds must be at least 1, and --warm-up at least 0");
    }
    return new World(workload, members, keys, seed);
  }

  Connector connector(Access access) {
    return new LeaseholdConnector(access, policy, values, callbackPool);
  }
}
