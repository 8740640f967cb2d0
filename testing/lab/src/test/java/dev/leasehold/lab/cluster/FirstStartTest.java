package dev.leasehold.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.TicketFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstStartTest {
  private final int firstPort = Ports.reserve();

  @TempDir Path folder;

  @Test
  void aStartThatSpentItsTicketInVainIsMadeAgainButOneThatCameUpIsNot() throws Exception {
    failToStart();
    assertThat(ticket().use()).isTrue();
    failToStart();
    assertThat(ticket().use()).as("a new ticket").isTrue();

    start();

    failToStart();
    assertThat(ticket().isValid()).isFalse();
  }

  private void start() throws Exception {
    var ports =
        IntStream.concat(IntStream.of(firstPort), IntStream.generate(Ports::reserve)).iterator();
    try (Processes processes = new Processes(folder, List.of());
        Cluster cluster =
            new Cluster(
                processes, ClusterOptions.small(), Build.OWN, false, ports::nextInt, 0, null)) {
      assertThat(cluster.groups()).allMatch(cluster::serves);
    }
  }

  private void failToStart() throws Exception {
    try (ServerSocket taken = new ServerSocket(firstPort, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(this::start).hasMessageContaining(taken.getLocalPort() + " is in use");
    }
  }

  private TicketFile ticket() throws Exception {
    Path file = folder.resolve("data/cluster.properties");
    return new TicketFile(file, ClusterFile.read(file));
  }
}
