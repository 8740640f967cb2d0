package dev.leasehold.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.cluster.LeaseholdConnector;
import dev.leasehold.lab.history.KeptWrites;
import dev.leasehold.lab.history.Verdict;
import dev.leasehold.lab.load.Values;
import dev.leasehold.lab.load.Workload;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.JvmOptions;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class LauncherTest {
  @TempDir Path folder;

  /** Such a write would come before the table's history is turned on, and be missing from it. */
  @Test
  void theRehearsalOfALargeTunedFleetWritesNoneOfTheRunsKeys() throws Exception {
    World world = new World(Workload.TIDEWATER, JvmOptions.LARGE_FLEET + 1, 300, 1);
    try (Processes processes = new Processes(folder, List.of());
        Cluster cluster =
            new Cluster(
                processes, ClusterOptions.small(), Build.OWN, false, Ports::reserve, 1, null)) {
      Connector connector = LeaseholdConnector.helper(cluster.access(), Values.BINARY);
      Setup tuned = new Setup(connector, Build.OWN, true, false, List.of());
      Path records = Files.createDirectory(folder.resolve("records"));
      Launcher launcher = new Launcher(processes, world, Host.ONLY, tuned, records);

      assertThat(launcher.optionsFor(world.members()))
          .anyMatch(o -> o.contains("SharedArchiveFile"));
      launcher.load();
      launcher.readBack();

      Verdict withNoHistory = KeptWrites.check(records, world.keys(), key -> List.of());
      assertThat(withNoHistory.violations()).isZero();
    }
  }
}
