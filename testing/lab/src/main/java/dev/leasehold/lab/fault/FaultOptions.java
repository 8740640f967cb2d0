package dev.leasehold.lab.fault;

import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.process.Zones;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which faults a run has. */
public final class FaultOptions {
  private static final int STEADY_SECONDS = 10;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      description = "Faults, one after another: ${COMPLETION-CANDIDATES}.")
  List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--victims",
      split = ",",
      paramLabel = "N",
      description =
          "How many members a fault hits at once: one number, or one for each fault. Default: 1.")
  List<Integer> victims = List.of(1);

  @Option(
      names = "--steady",
      paramLabel = "N",
      description =
          "Measured seconds before the first fault. Default: a quarter of --seconds, up to 10.")
  @Nullable Integer steadySeconds;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "The replica group that a fault hits, such as leases, directory-0 or shard-0."
              + " Default: leases and then shard-0.")
  @Nullable String group;

  @Option(
      names = "--kill-at",
      paramLabel = "UNIX_SECONDS",
      description =
          "For kill-zone and pause-zone in 'lab host': when the zone is lost. Kill or silence its"
              + " servers then. The steady seconds last until that time. Default: after --steady,"
              + " at a time that every host prints when the load begins.")
  @Nullable Long killAtSeconds;

  @Option(
      names = "--reconnecting",
      paramLabel = "PERCENT",
      description =
          "How many of a failed member's keys are asked for at once, on top of the load. Default: 100.")
  int reconnectingPercent = 100;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "TIMES:SECONDS",
      description =
          "For load-steps: multiples of --rate, each with its length. Default: 2:5,6:10,1:5,20:10,1:5.")
  List<String> steps = List.of("2:5", "6:10", "1:5", "20:10", "1:5");

  boolean upgrades;

  /** Returns the options for just these faults. */
  public static FaultOptions of(Fault... faults) {
    FaultOptions options = new FaultOptions();
    options.faults = List.of(faults);
    return options;
  }

  /** Has every process replaced by one of the lab's own build, beside any other faults. */
  public void addUpgrade() {
    upgrades = true;
    if (faults.isEmpty()) {
      faults = List.of(Fault.UPGRADE);
    }
  }

  public boolean any() {
    return !faults.isEmpty();
  }

  public boolean cutsZoneLink() {
    return faults.contains(Fault.CUT_ZONE_LINK);
  }

  List<LoadSteps.Step> steps() {
    return steps.stream().map(LoadSteps.Step::parse).toList();
  }

  int victims(int faultIndex) {
    return victims.get(victims.size() == 1 ? 0 : faultIndex);
  }

  /** Returns how many of that many measured seconds come before the first fault. */
  int steadySeconds(int seconds) {
    return steadySeconds != null ? steadySeconds : Math.min(STEADY_SECONDS, seconds / 4);
  }

  /**
   * Settles when the hosts lose their zone, for a load whose warm-up ends at that time.
   *
   * @return the time of the loss, unless no zone is to be lost
   */
  public OptionalLong planLossOfZone(long unixSeconds, int measuredSeconds) {
    if (!losesZone()) {
      return OptionalLong.empty();
    }
    long least = unixSeconds + MemberFaults.ZONE_AIMING_SECONDS;
    if (killAtSeconds == null) {
      killAtSeconds = Math.max(least, unixSeconds + steadySeconds(measuredSeconds));
    } else if (killAtSeconds < least) {
      throw new IllegalArgumentException(
          "--kill-at is %d s too early for the warm-up to end".formatted(least - killAtSeconds));
    }
    return OptionalLong.of(killAtSeconds);
  }

  private boolean losesZone() {
    return faults.contains(Fault.KILL_ZONE) || faults.contains(Fault.PAUSE_ZONE);
  }

  /** Refuses what cannot be done, before anything is started. */
  public void check(int members, Host host, boolean ownServers) throws IOException {
    if (victims.size() != 1 && victims.size() != faults.size()) {
      throw new IllegalArgumentException("--victims takes one number, or one for each of --faults");
    }
    var unused = steps();
    if (steadySeconds != null && steadySeconds < 0) {
      throw new IllegalArgumentException("--steady must be at least 0");
    }
    if (any() && victims.stream().anyMatch(count -> count < 1 || count >= members)) {
      throw new IllegalArgumentException(
          "--victims must be at least 1, and faults need more --members than that");
    }
    if (reconnectingPercent < 1 || reconnectingPercent > 100) {
      throw new IllegalArgumentException("--reconnecting must be from 1 to 100");
    }
    if ((killAtSeconds != null || (!ownServers && losesZone()))
        && (host.count() < Zones.COUNT || !losesZone() || faults.size() > 1)) {
      throw new IllegalArgumentException(
          "In 'lab host', kill-zone and pause-zone need three hosts or more and no other fault. Only they take --kill-at");
    }
    if (faults.contains(Fault.UPGRADE) && !upgrades) {
      throw new IllegalArgumentException("The fault upgrade needs --upgrade-from");
    }
    if (faults.contains(Fault.DROP_PACKETS) || cutsZoneLink()) {
      Network.requireOwnNamespace();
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
