package dev.leasehold.postgres;

import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.server.process.Server;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A coordinator whose cluster file names no gateway, and the gateways and members that a test adds.
 */
final class TestGateways implements AutoCloseable {
  final ClusterFile cluster;

  private final Path folder;
  private final ArrayDeque<Runnable> stops = new ArrayDeque<>();
  private Server coordinator;

  TestGateways(Path folder, Duration retention) throws IOException {
    this.folder = folder;
    Address address = new Address("127.0.0.1", Ports.reserve());
    cluster = ClusterFile.create(List.of(address), 1, List.of()).withReceiptRetention(retention);
    cluster.write(folder.resolve("cluster.properties"));
    coordinator = Server.start(cluster, address, folder.resolve("coordinator"));
    stops.push(() -> coordinator.abort());
    coordinator.ready().join();
  }

  /** Restarts the coordinator with another retention. Gateways keep the file that they had. */
  void restartCoordinator(Duration retention) throws IOException {
    coordinator.abort();
    coordinator =
        Server.start(
            cluster.withReceiptRetention(retention),
            cluster.coordinators().get(0),
            folder.resolve("coordinator"));
    coordinator.ready().join();
  }

  /** Replaces the coordinator by an empty one of the next generation. */
  void rebuildCoordinator() throws IOException {
    coordinator.abort();
    coordinator =
        Server.start(
            cluster.nextGeneration(), cluster.coordinators().get(0), folder.resolve("rebuilt"));
    coordinator.ready().join();
  }

  /** Starts a gateway, and returns once it serves or has been refused. */
  Gateway gateway(Store.Provider store) throws Exception {
    Gateway gateway = new Gateway(cluster, new Address("127.0.0.1", Ports.reserve()), null, store);
    stops.push(gateway::abort);
    TestServer.await(() -> gateway.isServing() || gateway.failure().isDone());
    return gateway;
  }

  /** Returns the value of a metric that one of the coordinator's groups has. */
  long coordinatorFigure(String name) {
    return coordinator.vitals().values().stream()
        .flatMap(Optional::stream)
        .flatMap(vitals -> vitals.figures().stream())
        .filter(figure -> figure.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value();
  }

  LeaseholdBuilder builder() {
    return Leasehold.builder()
        .coordinators(cluster.coordinators().get(0).toString())
        .timeout(Duration.ofSeconds(30));
  }

  Leasehold start(LeaseholdBuilder builder) {
    Leasehold member = builder.start();
    stops.push(member::close);
    return member;
  }

  /** Runs one of the operator's commands, and returns what it printed. */
  String operate(String... arguments) {
    List<String> words = new ArrayList<>(List.of(arguments));
    words.add("--config=" + folder.resolve("cluster.properties"));
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text, true);
    Main.commandLine().setOut(out).setErr(out).execute(words.toArray(String[]::new));
    return text.toString();
  }

  @Override
  public void close() {
    stops.forEach(Runnable::run);
  }
}
