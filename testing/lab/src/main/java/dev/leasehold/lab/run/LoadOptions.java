package dev.leasehold.lab.run;

import dev.leasehold.MovePolicy;
import dev.leasehold.lab.cluster.Access;
import dev.leasehold.lab.cluster.Calls;
import dev.leasehold.lab.cluster.LeaseholdConnector;
import dev.leasehold.lab.load.Values;
import dev.leasehold.lab.load.Workload;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The workload and the fleet, as every command that offers load takes them. */
final class LoadOptions {
  /**
   * The file in which the lab notes each key's owner is mapped whole, so it must stay under 2 GiB.
   */
  private static final int MOST_STORED = 250_000_000;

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

  @Option(
      names = "--stored",
      paramLabel = "N",
      description = "Keys in the store, of which --keys are live. New players come from the rest.")
  @Nullable Integer stored;

  @Option(
      names = "--quiet-rate",
      paramLabel = "N",
      description =
          "That many more calls a second, half of them writes, on keys that the workload leaves alone.")
  int quietRate;

  @Option(
      names = "--ids",
      paramLabel = "PERCENT",
      description = "The share of writes that carry a caller's request id. Default: 5.")
  double idPercent = World.USUAL_ID_PERCENT;

  @Option(
      names = "--history",
      description = "Has the table keep its history, and compares that with what callers saw.")
  boolean history;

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
      description = "binary, json, scrambled or distant. Default: binary.")
  Values values = Values.BINARY;

  @Option(
      names = "--calls",
      paramLabel = "NAME",
      description =
          "futures, or blocking calls from platform or virtual threads. Default: futures.")
  Calls calls = Calls.FUTURES;

  @Option(
      names = "--retry-at-once",
      description = "Makes a call that was not applied again at once, for up to 3 s.")
  boolean retryAtOnce;

  @Option(
      names = "--tuned",
      description =
          "Not as shipped: tuned JVMs, callbacks on the engine's thread, and keys placed beforehand.")
  boolean tuned;

  @Option(
      names = "--cold",
      description =
          "Starts the full rate with no warm-up, and measures from the first call. A sweep does so in place of its warm-up.")
  boolean cold;

  @Option(
      names = "--member-jvm",
      paramLabel = "OPTION",
      description = "One more option for the members' JVMs. It may be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  int warmUp() {
    return cold ? 0 : warmUpSeconds;
  }

  /** Returns how many operations one run of these options offers. */
  long operations() {
    return ((long) rate + quietRate) * (warmUp() + seconds);
  }

  /** Checks the options, and returns the keys and members for a run of that many operations. */
  World world(long operations) {
    if (calls == Calls.VIRTUAL && Runtime.version().feature() < 21) {
      throw new IllegalArgumentException("--calls virtual needs Java 21 or later in JAVA_HOME");
    }
    if (rate < 1 || seconds < 1 || warmUpSeconds < 0) {
      throw new IllegalArgumentException(
          "--rate and --seconds must be at least 1, and --warm-up at least 0");
    }
    int extraKeys = stored == null ? workload.extraKeys(operations) : restOfStore(stored);
    int allKeys = keys + extraKeys + World.quietKeys(members, quietRate);
    return new World(workload, members, allKeys, extraKeys, quietRate, idPercent, seed);
  }

  private int restOfStore(int storedKeys) {
    long least = (long) keys + workload.leastExtraKeys(members);
    if (storedKeys < least || storedKeys > MOST_STORED) {
      throw new IllegalArgumentException(
          "--stored must be from %d to %d here".formatted(least, MOST_STORED));
    }
    if (tuned) {
      throw new IllegalArgumentException("With --tuned every key is live, so it takes no --stored");
    }
    return storedKeys - keys;
  }

  Connector connector(Access access) {
    return new LeaseholdConnector(access, policy, values, calls, tuned, tuned, retryAtOnce);
  }
}
