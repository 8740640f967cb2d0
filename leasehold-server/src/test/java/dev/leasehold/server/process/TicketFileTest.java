package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicketFileTest {
  @TempDir Path folder;
  private final ClusterFile cluster = ClusterFile.create(Address.parseList("c:7400"), 1, List.of());

  @BeforeEach
  void writeClusterFile() throws IOException {
    cluster.write(folder.resolve("cluster"));
  }

  private TicketFile ticketOf(ClusterFile file) {
    return new TicketFile(folder.resolve("cluster"), file);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void aTicketOfFormatOneIsUsedOnce(String lineEnd) throws IOException {
    String sample = "# A comment\nformat=1\ncluster-id=" + cluster.clusterId() + "\ngeneration=1\n";
    Path file = Files.writeString(folder.resolve("cluster.begin"), sample.replace("\n", lineEnd));

    assertThat(ticketOf(cluster).use()).isTrue();
    assertThat(file).doesNotExist();
    assertThat(ticketOf(cluster).use()).isFalse();
  }

  @Test
  void thatOfAnotherClusterOrGenerationIsLeftAlone() throws IOException {
    ticketOf(cluster.nextGeneration()).issue();
    ClusterFile other = ClusterFile.create(cluster.coordinators(), 1, List.of());

    assertThat(ticketOf(cluster).use()).isFalse();
    assertThat(ticketOf(other.nextGeneration()).use()).isFalse();
    assertThat(ticketOf(cluster.nextGeneration()).use()).isTrue();
  }

  @Test
  void aLinkThatIsMadeAgainIsNoNewTicket() throws IOException {
    ticketOf(cluster).issue();
    Path link = folder.resolve("cluster.begin");
    Path target = Files.move(link, folder.resolve("target"));
    Files.createSymbolicLink(link, target);
    assertThat(ticketOf(cluster).use()).isTrue();

    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, target);
    assertThat(ticketOf(cluster).isValid()).isFalse();
  }
}
