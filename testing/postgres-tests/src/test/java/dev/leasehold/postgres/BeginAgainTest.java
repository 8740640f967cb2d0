package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.process.TicketFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The database is the last witness that a cluster has run. */
@Timeout(180)
class BeginAgainTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @TempDir Path folder;
  private final Address coordinator = new Address("127.0.0.1", Ports.reserve());
  private final Address gateway = new Address("127.0.0.1", Ports.reserve());
  private ClusterFile cluster =
      ClusterFile.create(List.of(coordinator), 1, List.of()).withGateways(List.of(gateway));

  @Test
  void aGatewayThatHasRestartedTooStopsASecondBeginning() throws IOException {
    cluster.write(folder.resolve("cluster"));
    try (Server server = emptyCoordinator("first");
        Gateway running = gateway()) {
      assertThat(begin()).contains("Done");
      server.ready().join();
      running.ready().join();
    }

    try (Server server = emptyCoordinator("second");
        Gateway restarted = gateway()) {
      assertThat(begin()).contains(gateway + " knows that this cluster has begun");
      assertThat(server.ready()).isNotDone();
      assertThat(restarted.failure()).isNotDone();
    }
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void withOnlyDirectMembersNobodyStopsIt() throws IOException {
    cluster = cluster.withGateways(List.of());
    cluster.write(folder.resolve("cluster"));
    try (Server server = emptyCoordinator("first")) {
      assertThat(begin()).contains("Done");
      server.ready().join();
      try (Leasehold member =
          Leasehold.builder()
              .coordinators(coordinator.toString())
              .timeout(Duration.ofSeconds(30))
              .store(PostgresStore.at(SERVER.postgres.url()))
              .start()) {
        member.table("gold", Codecs.int64()).put("ada", 1L);
      }
    }

    try (Server server = emptyCoordinator("second")) {
      assertThat(begin())
          .as("This now holds, so take it off the known issues: begin refuses")
          .contains("Done");
      server.ready().join();
    }
  }

  private Server emptyCoordinator(String data) throws IOException {
    TicketFile none = new TicketFile(folder.resolve("cluster"), cluster);
    return Server.start(cluster, coordinator, folder.resolve(data), null, null, none);
  }

  private Gateway gateway() {
    return new Gateway(cluster, gateway, null, PostgresStore.at(SERVER.postgres.url()));
  }

  private String begin() {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text, true);
    Main.commandLine()
        .setOut(out)
        .setErr(out)
        .execute("begin", "--without-ticket", "--config=" + folder.resolve("cluster"));
    return text.toString();
  }
}
