package dev.leasehold.lab.process;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The processes of one run. None of them outlives it, even if the lab is killed. */
public final class Processes implements AutoCloseable {
  // Below the ports of outgoing connections, which start as low as 16,000 on some systems.
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 16_000;
  private static final int PORT_TRIES = 1000;

  private final Path folder;
  private final Process reaper;
  private final PrintStream toReaper;
  private final List<Child> children = new CopyOnWriteArrayList<>();
  private final List<ServerSocket> reservations = new CopyOnWriteArrayList<>();

  /**
   * Starts with no processes.
   *
   * @param folder for their logs and data
   * @param disposable what to delete once they have ended
   */
  public Processes(Path folder, List<Path> disposable) throws IOException {
    this.folder = Files.createDirectories(folder).toAbsolutePath();
    Files.createDirectories(folder.resolve("logs"));
    List<String> command =
        java(
            List.of("-Xmx32m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
            Reaper.class.getName(),
            disposable.stream().map(Path::toString).toList());
    reaper = new ProcessBuilder(command).inheritIO().redirectInput(Redirect.PIPE).start();
    toReaper = new PrintStream(reaper.getOutputStream(), true, StandardCharsets.US_ASCII);
  }

  /** Returns the command that runs a class of this build in a new JVM. */
  public static List<String> java(List<String> options, String main, List<String> arguments) {
    return Stream.of(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()),
            options,
            List.of("-cp", System.getProperty("java.class.path"), main),
            arguments)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns a folder for the servers' data, which does not outlast a lab run. */
  public Path data() throws IOException {
    return Files.createDirectories(folder.resolve("data"));
  }

  /** Starts a process, with its output added to the log of that name. */
  public Child start(String kind, String name, List<String> command) throws IOException {
    return start(kind, name, new ProcessBuilder(command).redirectErrorStream(true));
  }

  /** Starts a process. Its errors go to its log, and so does its output if it is merged. */
  public Child start(String kind, String name, ProcessBuilder builder) throws IOException {
    Path log = folder.resolve("logs").resolve(name + ".log");
    Redirect toLog = Redirect.appendTo(log.toFile());
    Process process =
        (builder.redirectErrorStream()
                ? builder.redirectOutput(toLog)
                : builder.redirectError(toLog))
            .start();
    toReaper.println(process.pid());
    Child child = new Child(kind, name, process, log);
    children.add(child);
    return child;
  }

  /**
   * Returns the first of up to 19 free loopback ports in a row. They lie in a block of 20 whose
   * last port this run keeps open, so no other lab takes them while their server is down.
   */
  public int freePorts(int count) throws IOException {
    int block = 20;
    Random random = new Random();
    for (int tries = 0; tries < PORT_TRIES; tries++) {
      int first = FIRST_PORT + block * random.nextInt((LAST_PORT - FIRST_PORT) / block);
      try {
        // The reservation comes first, so that no port is probed while its server is starting.
        reservations.add(listen(first + block - 1));
        for (int port = first; port < first + count; port++) {
          listen(port).close();
        }
        return first;
      } catch (BindException taken) {
        // Another block is tried.
      }
    }
    throw new IOException("No free ports between " + FIRST_PORT + " and " + LAST_PORT);
  }

  /** Returns whether a server could listen on a loopback port now. */
  public static boolean isFree(int port) throws IOException {
    try {
      listen(port).close();
      return true;
    } catch (BindException taken) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  /** Returns every process started so far, ended ones too. */
  public List<Child> children() {
    return List.copyOf(children);
  }

  /** Ends every process, and waits for that. */
  @Override
  public void close() throws IOException {
    toReaper.close();
    reaper.onExit().join();
    for (ServerSocket reservation : reservations) {
      reservation.close();
    }
  }
}
