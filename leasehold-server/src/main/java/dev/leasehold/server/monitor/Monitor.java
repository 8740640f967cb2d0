package dev.leasehold.server.monitor;

import com.sun.net.httpserver.HttpExchange;
import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.Vitals;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's metrics and health checks, over HTTP. It starts before the server does, so that one
 * which is loading a large snapshot is seen to be alive.
 */
public final class Monitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);

  static {
    // The JDK's server has no other settings. Unbounded, silent callers would use up the files that
    // the replicas need, and within the bound they must soon make room for the health checks.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "256");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "5");
    System.getProperties().putIfAbsent("sun.net.httpserver.clockTick", "1000");
  }

  private final HTTPServer http;
  private volatile @Nullable Server server;
  private volatile @Nullable Gateway gateway;

  /** Listens on an address. {@code data} is the server's folder, whose disk it reports on. */
  public Monitor(Address address, @Nullable Path data) throws IOException {
    PrometheusRegistry registry = new PrometheusRegistry();
    JvmMetrics.builder().register(registry);
    registry.register(
        new ServerMetrics(this::vitals, this::gatewayFigures, this::certificateExpiry, data));
    try {
      http =
          HTTPServer.builder()
              .inetAddress(InetAddress.getByName(address.host()))
              .port(address.port())
              .registry(registry)
              .registerHealthHandler(false)
              .defaultHandler(this::check)
              .buildAndStart();
    } catch (IOException e) {
      throw new IOException("Cannot serve HTTP on " + address + ": " + e.getMessage(), e);
    }
    LOG.info(
        "Serving /metrics, /live and /ready on http://{}", new Address(address.host(), port()));
  }

  public void watch(Server started) {
    server = started;
  }

  public void watch(Gateway started) {
    gateway = started;
  }

  private List<Figure> gatewayFigures() {
    return Optional.ofNullable(gateway).map(Gateway::figures).orElse(List.of());
  }

  public int port() {
    return http.getPort();
  }

  private Map<String, Optional<Vitals>> vitals() {
    Server started = server;
    return started == null ? Map.of() : started.vitals();
  }

  private Optional<Instant> certificateExpiry() {
    return Optional.ofNullable(server)
        .map(Server::security)
        .or(() -> Optional.ofNullable(gateway).map(Gateway::security))
        .flatMap(Security::certificateExpiry);
  }

  private void check(HttpExchange exchange) throws IOException {
    switch (exchange.getRequestURI().getPath()) {
      case "/live" -> {
        // Not the quorum: restarting a server whose peers are down only makes things worse.
        Server started = server;
        answer(
            exchange,
            started != null && started.failure().isDone() ? "a replica has failed" : "",
            List.of());
      }
      case "/ready" -> {
        Gateway watched = gateway;
        if (watched != null) {
          answer(
              exchange,
              watched.isServing() ? "" : "the database does not answer",
              watched.detours());
          return;
        }
        // Until then it may have replicas to start that it does not know of.
        Server started = server;
        boolean starting = started == null || !started.ready().isDone();
        Map<String, Optional<Vitals>> vitals = vitals();
        List<String> detours =
            vitals.values().stream()
                .flatMap(Optional::stream)
                .flatMap(each -> each.detours().stream())
                .toList();
        String problems =
            vitals.entrySet().stream()
                .filter(group -> group.getValue().filter(Vitals::ready).isEmpty())
                .map(
                    group ->
                        group.getKey()
                            + " "
                            + group.getValue().map(Monitor::whyNotReady).orElse("does not answer"))
                .collect(Collectors.joining("\n"));
        answer(exchange, starting && problems.isEmpty() ? "starting" : problems, detours);
      }
      default -> send(exchange, HttpURLConnection.HTTP_NOT_FOUND, "Try /metrics, /live or /ready.");
    }
  }

  private static String whyNotReady(Vitals vitals) {
    if (vitals.diskStalls()) {
      return "has a disk that stalls";
    }
    return vitals.status().state() == ReplicaStatus.State.CATCHING_UP
        ? "is catching up"
        : "has no leader, or is stopping";
  }

  /** A process on a detour still works, so that is told and fails no check. */
  private static void answer(HttpExchange exchange, String problem, List<String> detours)
      throws IOException {
    if (problem.isEmpty()) {
      send(
          exchange,
          HttpURLConnection.HTTP_OK,
          detours.isEmpty() ? "ok" : "ok, but " + String.join("\n", detours));
    } else {
      send(exchange, HttpURLConnection.HTTP_UNAVAILABLE, problem);
    }
  }

  private static void send(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
      boolean head = exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(status, head ? -1 : body.length);
      if (!head) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    http.close();
  }
}
