package dev.leasehold.processes;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose servers, commands and programs are processes of the releases that a test chooses,
 * so that it can write data with one and open it with the next. Unless it is {@link #replicated},
 * each group has one server.
 */
public final class ServerProcesses implements AutoCloseable {
  /** The class path of this build, for {@link #use}. */
  public static final String THIS_BUILD = System.getProperty("java.class.path");

  private static final List<String> OPTIONS =
      List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final Path folder;
  private final String coordinator = newAddress();

  /** What each server is started with, by its address. */
  private final Map<String, String> servers = new LinkedHashMap<>();

  private final Map<String, Process> running = new LinkedHashMap<>();
  private final List<Process> others = new ArrayList<>();
  private String coordinators = coordinator;
  private String classPath;

  private ServerProcesses(Path folder, String classPath) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.classPath = classPath;
    keepFolder(coordinator);
  }

  /** Makes the cluster file of a cluster with the bundled store. */
  public static ServerProcesses withShards(Path folder, String classPath, int shards)
      throws IOException {
    ServerProcesses cluster = new ServerProcesses(folder, classPath);
    List<String> init = new ArrayList<>(List.of("init", "--coordinators=" + cluster.coordinator));
    for (int i = 0; i < shards; i++) {
      init.add("--shard=" + cluster.keepFolder(newAddress()));
    }
    cluster.operate(init.toArray(String[]::new));
    return cluster;
  }

  /** Makes that of a cluster with one gateway to a database. */
  public static ServerProcesses withGateway(Path folder, String classPath, String url)
      throws IOException {
    ServerProcesses cluster = new ServerProcesses(folder, classPath);
    String gateway = newAddress();
    cluster.servers.put(gateway, "--postgres=" + url);
    cluster.operate("init", "--coordinators=" + cluster.coordinator, "--gateways=" + gateway);
    return cluster;
  }

  /**
   * Makes that of a cluster that serves while any one process is down. It has three coordinators,
   * and either a shard of three servers or two gateways to the database.
   */
  public static ServerProcesses replicated(Path folder, String classPath, @Nullable String url)
      throws IOException {
    ServerProcesses cluster = new ServerProcesses(folder, classPath);
    cluster.coordinators += "," + cluster.newGroup(2);
    String store;
    if (url == null) {
      store = "--shard=" + cluster.newGroup(3);
    } else {
      List<String> gateways = List.of(newAddress(), newAddress());
      gateways.forEach(gateway -> cluster.servers.put(gateway, "--postgres=" + url));
      store = "--gateways=" + String.join(",", gateways);
    }
    cluster.operate("init", "--coordinators=" + cluster.coordinators, store);
    return cluster;
  }

  private String newGroup(int size) {
    return Stream.generate(() -> keepFolder(newAddress()))
        .limit(size)
        .collect(Collectors.joining(","));
  }

  private static String newAddress() {
    return "127.0.0.1:" + Ports.reserve();
  }

  private String keepFolder(String address) {
    servers.put(address, "--data=" + folder.resolve("data-" + servers.size()));
    return address;
  }

  public String coordinator() {
    return coordinator;
  }

  /** Returns the servers' addresses, the coordinator's first. */
  public List<String> addresses() {
    return List.copyOf(servers.keySet());
  }

  /** Has whatever starts from now on run on these jars. */
  public ServerProcesses use(String jars) {
    classPath = jars;
    return this;
  }

  /** Starts the servers that do not run, and waits until all are ready. */
  public ServerProcesses start() {
    servers.keySet().stream().filter(each -> !running.containsKey(each)).forEach(this::launch);
    for (String address : servers.keySet()) {
      Process server = Objects.requireNonNull(running.get(address));
      await("the server at " + address, () -> !server.isAlive() || isReady(address));
      if (!server.isAlive()) {
        throw new IllegalStateException("A server has ended: " + log(address));
      }
    }
    return this;
  }

  private boolean isReady(String address) {
    return log(address).lines().anyMatch(line -> line.startsWith("ready"));
  }

  /** Starts one server, and does not wait for it. */
  public Process launch(String address) {
    List<String> words =
        List.of("server", "--listen=" + address, Objects.requireNonNull(servers.get(address)));
    Process server = spawn(command(words), address);
    running.put(address, server);
    return server;
  }

  /** Begins {@code add-shard} with a new server, and returns that server's address. */
  public String beginToAddShard() {
    String address = keepFolder(newAddress());
    others.add(spawn(command(List.of("add-shard", address)), "add-shard"));
    await("add-shard's edit", () -> read(folder.resolve("cluster.properties")).contains(address));
    launch(address);
    return address;
  }

  /** Stops the servers as an operator would. */
  public ServerProcesses stop() {
    running.values().forEach(Process::destroy);
    running.values().forEach(server -> server.onExit().join());
    running.clear();
    return this;
  }

  /** Stops one server as an operator would, and starts it again. */
  public ServerProcesses restart(String address) {
    Process server = Objects.requireNonNull(running.remove(address));
    server.destroy();
    server.onExit().join();
    return start();
  }

  /** Stops the servers, and starts them on this build. */
  public ServerProcesses upgrade() {
    return stop().use(THIS_BUILD).start();
  }

  /** Runs one of the operator's commands. If that fails, the error holds what it printed. */
  public String operate(String... words) {
    return Commands.run(command(List.of(words)));
  }

  /** Runs a test's class to its end. Its first argument names the coordinators. */
  public String run(Class<?> main, String... arguments) {
    return Commands.run(program(main, arguments));
  }

  /** Starts such a class, whose output is the {@link #log} of its simple name. */
  public Process runInBackground(Class<?> main, String... arguments) {
    return runAs(main.getSimpleName(), main, arguments);
  }

  /** The same, with a log of this name. */
  public Process runAs(String name, Class<?> main, String... arguments) {
    Process process = spawn(program(main, arguments), name);
    others.add(process);
    return process;
  }

  private List<String> program(Class<?> main, String... arguments) {
    List<String> all = new ArrayList<>(List.of(coordinators));
    all.addAll(List.of(arguments));
    String classes = main.getProtectionDomain().getCodeSource().getLocation().getPath();
    return Commands.java(classes + File.pathSeparator + classPath, OPTIONS, main, all);
  }

  private List<String> command(List<String> words) {
    List<String> line = new ArrayList<>();
    line.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    line.addAll(OPTIONS);
    // A killed server leaves RocksDB's unpacked library behind.
    line.addAll(List.of("-Djava.io.tmpdir=" + folder, "-cp", classPath));
    line.add("dev.leasehold.server.Main");
    line.addAll(words);
    line.add("--config=" + folder.resolve("cluster.properties"));
    return line;
  }

  private Process spawn(List<String> command, String name) {
    try {
      return new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(folder.resolve(name + ".log").toFile())
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns what a server has printed since its last start, or a process of that name. */
  public String log(String name) {
    return read(folder.resolve(name + ".log"));
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for a condition, and fails after two minutes. */
  public static void await(String what, BooleanSupplier condition) {
    for (long start = System.nanoTime(); !condition.getAsBoolean(); ) {
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new IllegalStateException("Waited in vain for " + what);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  /** Ends every process at once, as a crash would. */
  public ServerProcesses kill() {
    others.addAll(0, running.values());
    others.forEach(Process::destroyForcibly);
    others.forEach(process -> process.onExit().join());
    others.clear();
    running.clear();
    return this;
  }

  @Override
  public void close() {
    kill();
  }
}
