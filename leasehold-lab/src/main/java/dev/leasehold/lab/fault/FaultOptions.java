package dev.leasehold.lab.fault;

import dev.leasehold.lab.fleet.Host;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which faults a run has. */
public final class FaultOptions {
  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      description = "Faults, one after another: ${COMPLETION-CANDIDATES}.")
  List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--victims",
      paramLabel = "N",
      description = "How many members a fault hits at once. Default: 1.")
  int victims = 1;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "The replica group that a fault hits, such as leases, directory-0 or shard-0."
              + " Default: leases and then shard-0.")
  @Nullable String group;

  /** Returns the options for just these faults. */
  public static FaultOptions of(Fault... faults) {
    FaultOptions options = new FaultOptions();
    options.faults = List.of(faults);
    return options;
  }

  public boolean any() {
    return !faults.isEmpty();
  }

  /** Refuses what cannot be done, before anything is started. */
  public void check(int members, Host host, boolean ownServers) {
    if (any() && (victims < 1 || victims >= members)) {
      throw new IllegalArgumentException(
          "--victims must be at least 1, and faults need more --members than that");
    }
    for (Fault fault : faults) {
      if (fault == Fault.KILL_HOST
          ? host.count() == 1
          : !ownServers && !fault.worksOnSeveralHosts()) {
        throw new IllegalArgumentException(
            "The fault "
                + fault
                + " is for "
                + (ownServers ? "'lab host'" : "'lab run'")
                + (fault == Fault.KILL_HOST ? " on several hosts" : ""));
      }
    }
  }
}
