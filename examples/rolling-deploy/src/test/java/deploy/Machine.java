package deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.localpostgres.Launcher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Runs programs in a folder outside the checkout, and ends them all on closing. */
final class Machine implements Launcher, AutoCloseable {
  private static final int PORTS_PER_SERVER = 10;

  final Path folder;
  private final Path logs;
  private final List<Process> processes = new ArrayList<>();

  /** Below the range from which the system picks ports for outgoing connections. */
  private int nextPort = ThreadLocalRandom.current().nextInt(10_000, 15_000);

  Machine(Path folder, Path logs) throws IOException {
    this.folder = folder;
    this.logs = Files.createDirectories(logs);
  }

  @Override
  public Process start(String name, List<String> command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("LEASEHOLD_JAVA_OPTS", "-Xms256m -Xmx256m");
    Process process = builder.redirectErrorStream(true).redirectOutput(log(name).toFile()).start();
    processes.add(process);
    return process;
  }

  /** Runs a command to its end. */
  void run(String name, String... command) throws IOException, InterruptedException {
    int status = start(name, List.of(command)).waitFor();
    assertThat(status).as(Files.readString(log(name))).isZero();
  }

  Path log(String name) {
    return logs.resolve(name + ".log");
  }

  /** Returns the first of a server's worth of free ports. */
  int freePorts() {
    for (int free = 0; free < PORTS_PER_SERVER; ) {
      try {
        new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress()).close();
        free++;
      } catch (IOException inUse) {
        free = 0;
      }
    }
    return nextPort - PORTS_PER_SERVER;
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
