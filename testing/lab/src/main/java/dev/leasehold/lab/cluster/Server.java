package dev.leasehold.lab.cluster;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.Cut;
import dev.leasehold.lab.process.Processes;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One server of a {@link Cluster}, through all of its restarts. */
public final class Server {
  private final Processes processes;

  private final String name;
  private final Address address;
  private final Path data;
  private final List<String> jvmOptions;
  private final List<String> arguments;
  private final Map<String, String> environment = new HashMap<>();
  private final Build build;
  private volatile @Nullable Child child;

  Server(
      Processes processes,
      String name,
      Address address,
      Path data,
      Build build,
      List<String> jvmOptions,
      List<String> arguments) {
    this.processes = processes;

    this.name = name;
    this.address = address;
    this.data = data;
    this.build = build;
    this.jvmOptions = jvmOptions;
    this.arguments = arguments;
  }

  Address address() {
    return address;
  }

  public Path data() {
    return data;
  }

  public void start() throws IOException {
    String kind = name.substring(0, name.indexOf('-'));
    ProcessBuilder command =
        new ProcessBuilder(build.java(jvmOptions, CuttableServer.class, arguments));
    command.environment().putAll(environment);
    child = processes.start(kind, name, command.redirectErrorStream(true));
  }

  /**
   * Makes it a gateway to that database. The URL stays off the command line, which others can see.
   */
  void useDatabase(String url) {
    environment.put("LEASEHOLD_POSTGRES_URL", url);
  }

  /** Whether a gateway's own check says that it serves. */
  boolean isReady() {
    try {
      URI check = URI.create("http://" + address.host() + ":" + (address.port() + 1) + "/ready");
      check.toURL().openStream().close();
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Stops it as an operator would, and fails unless it ends cleanly. */
  public void stop() throws IOException {
    stop(List.of(this));
  }

  /** Does that to several at once. */
  public static void stop(List<Server> servers) throws IOException {
    List<Child> children = children(servers);
    servers.forEach(server -> server.child = null);
    for (Child old : children) {
      old.sampleCpu();
      old.process().toHandle().destroy();
    }
    for (Child old : children) {
      old.awaitCleanEnd();
    }
  }

  public long pid() {
    return Objects.requireNonNull(child).process().pid();
  }

  /** Ends servers all at once, as a crash would. */
  public static void kill(List<Server> servers) {
    List<Child> children = children(servers);
    servers.forEach(server -> server.child = null);
    Child.kill(children);
  }

  /** Sends servers a signal, such as STOP or CONT, all at once. */
  public static void signal(String signal, List<Server> servers) throws IOException {
    Child.signal(signal, children(servers));
  }

  /** Drops some of its messages, until it is called again. */
  public void cut(Cut cut) throws IOException {
    OutputStream in = Objects.requireNonNull(child).process().getOutputStream();
    in.write((cut.line() + "\n").getBytes(StandardCharsets.US_ASCII));
    in.flush();
  }

  /** Fails if the server has ended, and the lab did not end it. */
  void checkRunning() throws IOException {
    Child now = child;
    if (now != null && !now.process().isAlive() && now.equals(child)) {
      throw now.failure();
    }
  }

  private static List<Child> children(List<Server> servers) {
    return servers.stream().map(server -> Objects.requireNonNull(server.child)).toList();
  }

  @Override
  public String toString() {
    return name;
  }
}
