package deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.localpostgres.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs programs in a folder outside the checkout, and ends them all on closing. */
final class Machine implements Launcher, AutoCloseable {
  final Path folder;
  private final Path logs;
  private final List<Process> processes = new ArrayList<>();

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

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
