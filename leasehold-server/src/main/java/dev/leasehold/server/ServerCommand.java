package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.OutgoingServer;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.server.monitor.Monitor;
import dev.leasehold.server.monitor.StandardError;
import dev.leasehold.server.process.Server;
import dev.leasehold.server.process.TicketFile;
import dev.leasehold.server.store.OpenDatabases;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@CommandLine.Command(name = "server", description = "Runs what the cluster file gives one address.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class ServerCommand implements Callable<Integer> {
  private static final long STOP_SECONDS = 20;

  /** Stops what has been started so far. */
  private volatile Runnable stop = () -> {};

  @Mixin ConfigOption config;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "This server's address, as the cluster file lists it.")
  Address listen;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Its own folder. A gateway needs none.")
  @Nullable Path data;

  @Mixin DatabaseOptions database;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "The interface to listen on, such as 0.0.0.0, if not the listed host.")
  @Nullable String bindHost;

  @Option(
      names = "--audit",
      paramLabel = "FILE",
      description = "Adds every grant, claim and commit to this file, for the lab's checker.")
  @Nullable Path audit;

  @Option(
      names = "--http",
      paramLabel = "[HOST:]PORT",
      description = "Serves /metrics, /live and /ready there; on loopback if no host is given.")
  @Nullable String http;

  @Override
  public Integer call() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopInTime, "stop"));
    ClusterFile listed = config.read();
    ClusterFile cluster = OutgoingServer.fileFor(listen, listed);
    Monitor monitor =
        http == null
            ? null
            : new Monitor(
                Address.parse(http.strip().matches("\\d+") ? "127.0.0.1:" + http.strip() : http),
                data);
    if (cluster.gateways().contains(listen)) {
      Gateway gateway =
          new Gateway(cluster, listen, bindHost, database.gatewayStore(cluster.gateways().size()));
      if (monitor != null) {
        monitor.watch(gateway);
      }
      return run("gateway", gateway.ready(), gateway.failure(), gateway::close);
    }
    if (database.isGiven()) {
      throw new IllegalArgumentException(
          "Only a gateway takes a database, and the cluster file's are " + cluster.gateways());
    }
    if (data == null) {
      throw new IllegalArgumentException(
          "Give this server a folder with --data; only a gateway needs none");
    }
    Server server =
        Server.start(cluster, listen, data, bindHost, audit, new TicketFile(config.path, cluster));
    OutgoingServer.partitionsFor(cluster, listed).ifPresent(server::runPartitions);
    if (monitor != null) {
      monitor.watch(server);
    }
    String groups =
        cluster.groupsOf(listen).stream().map(Group::name).collect(Collectors.joining(", "));
    return run(groups, server.ready(), server.failure(), server::close);
  }

  /** A clean stop waits for the disk, which may hang. Nothing that was confirmed depends on it. */
  private void stopInTime() {
    boolean stopped =
        CompletableFuture.runAsync(stop, task -> new Thread(task, "close").start())
            .thenApply(unused -> true)
            .completeOnTimeout(false, STOP_SECONDS, TimeUnit.SECONDS)
            .join();
    if (!stopped) {
      System.err.println(
          "error: this server did not stop within " + STOP_SECONDS + " s, and ends now");
    }
    prepareForExit();
  }

  private static void prepareForExit() {
    StandardError.drain();
    OpenDatabases.prepareForExit();
  }

  private int run(
      String roles,
      CompletableFuture<Void> ready,
      CompletableFuture<Throwable> failure,
      Runnable stop) {
    this.stop = stop;
    CompletableFuture.anyOf(ready.exceptionallyCompose(e -> new CompletableFuture<>()), failure)
        .join();
    if (!failure.isDone()) {
      // This thread must end a server that has failed, even if nobody reads its output.
      new Thread(() -> System.out.println("ready " + listen + " " + roles), "ready").start();
    }
    Throwable cause = failure.join();
    LoggerFactory.getLogger(Server.class).error("This server has failed", cause);
    System.err.println("error: this server stops: " + Main.describe(cause));
    try {
      prepareForExit();
    } finally {
      // No clean stop: it would need the disk or the role that has just failed.
      Runtime.getRuntime().halt(1);
    }
    return 1;
  }
}
