package dev.leasehold.lab.process;

import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The processes of one run. None of them outlives it, even if the lab is killed. */
public final class Processes implements AutoCloseable {
  private static final List<String> NEW_SESSION =
      System.getProperty("os.name").equals("Linux") ? List.of("setsid") : List.of();

  private static final Path SESSIONS_HAVE_WEIGHTS =
      Path.of("/proc/sys/kernel/sched_autogroup_enabled");

  /**
   * Gives a session a seventieth of the usual weight; {@code nice} counts only inside a session.
   * Linux takes ten such changes a second from users other than root, and asks for a retry of more.
   */
  private static final List<String> WITH_LEAST_WEIGHT =
      List.of(
          "sh",
          "-c",
          "for i in $(seq 600); do echo 19 >/proc/self/autogroup && exec \"$@\"; sleep 0.1; done; exit 1",
          "sh");

  private final Set<String> lightKinds = ConcurrentHashMap.newKeySet();
  private final Path folder;
  private final Process reaper;
  private final PrintStream toReaper;
  private final List<Child> children = new CopyOnWriteArrayList<>();
  private volatile boolean marksZones;
  private volatile long roundTripNanos;
  private boolean ending;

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
        Commands.java(
            List.of("-Xmx32m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
            Reaper.class,
            disposable.stream().map(Path::toString).toList());
    // Ctrl-C must not reach it, or it would end before it has heard of every process.
    reaper =
        new ProcessBuilder(Stream.concat(NEW_SESSION.stream(), command.stream()).toList())
            .inheritIO()
            .redirectInput(Redirect.PIPE)
            .start();
    toReaper = new PrintStream(reaper.getOutputStream(), true, StandardCharsets.US_ASCII);
    // The ports must be free by the time that the command returns, or the next one is refused.
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Returns a folder for the servers' data, which does not outlast a lab run. */
  public Path data() throws IOException {
    return Files.createDirectories(folder.resolve("data"));
  }

  /** Has the processes of a kind that start from now on yield the CPU to all others. */
  public void lowerWeightOf(String kind) throws IOException {
    if (!Files.exists(SESSIONS_HAVE_WEIGHTS)
        || !Files.readAllLines(SESSIONS_HAVE_WEIGHTS).equals(List.of("1"))) {
      throw new IllegalArgumentException(
          "CPU weights need Linux, with kernel.sched_autogroup_enabled set to 1");
    }
    lightKinds.add(kind);
  }

  /** Has the processes that start from now on show their {@link Zones} to the kernel. */
  public void markZones() {
    marksZones = true;
  }

  /** Puts a {@link RoundTrip} between the processes that start from now on. */
  public void addRoundTrip(double millis) {
    roundTripNanos = Math.round(millis * 1e6);
  }

  /** Starts a server, with its output added to the log of that name. */
  public Child start(String kind, String name, List<String> command) throws IOException {
    return start(kind, name, new ProcessBuilder(command).redirectErrorStream(true));
  }

  /**
   * Starts a process. Its errors go to its log, and so does its output if it is merged.
   *
   * <p>It gets a session of its own, as it would get a container. Linux shares the cores out
   * between sessions first, and PostgreSQL makes one for each of its processes. Without this, all
   * the members together get as much as one of those.
   */
  public synchronized Child start(String kind, String name, ProcessBuilder builder)
      throws IOException {
    if (ending) {
      throw new IOException(name + " was not started, since the run is ending");
    }
    if (!NEW_SESSION.isEmpty()) {
      List<String> command = new ArrayList<>(NEW_SESSION);
      if (lightKinds.contains(kind)) {
        command.addAll(WITH_LEAST_WEIGHT);
      }
      if (marksZones) {
        command.addAll(Zones.marking(name));
      }
      command.addAll(builder.command());
      builder.command(command);
    }
    if (roundTripNanos > 0) {
      builder.environment().put(RoundTrip.VARIABLE, Long.toString(roundTripNanos));
    }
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

  /** Returns every process started so far, ended ones too. */
  public List<Child> children() {
    return List.copyOf(children);
  }

  /** Ends every process, and waits for that. */
  @Override
  public void close() {
    synchronized (this) {
      ending = true;
      toReaper.close();
    }
    reaper.onExit().join();
  }
}
