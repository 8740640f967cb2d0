package dev.leasehold.lab.process;

import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A process that the lab started. */
public final class Child {
  private static final int LOG_TAIL_LINES = 30;
  private static final int PATIENCE_SECONDS = 120;

  /** A higher status is that of a signal. */
  private static final int STATUS_OF_SIGNALS = 128;

  private final String kind;
  private final String name;
  private final Process process;
  private final Path log;
  private final Map<ProcessHandle, Duration> cpu = new HashMap<>();

  Child(String kind, String name, Process process, Path log) {
    this.kind = kind;
    this.name = name;
    this.process = process;
    this.log = log;
  }

  /** Returns what its CPU and memory are reported under, such as "member" or "store". */
  public String kind() {
    return kind;
  }

  public String name() {
    return name;
  }

  public Process process() {
    return process;
  }

  /** Ends processes all at once, as a crash would, and waits until they have gone. */
  public static void kill(List<Child> children) {
    children.forEach(Child::sampleCpu);
    children.forEach(child -> child.process.toHandle().destroyForcibly());
    children.forEach(child -> child.process.onExit().join());
  }

  /** Sends processes a signal, such as STOP or CONT, all at once. */
  public static void signal(String signal, List<Child> children) {
    Commands.signal(signal, children.stream().map(child -> child.process.toHandle()).toList());
  }

  /** Waits for the end that it was asked for, and fails if that is long in coming or an error. */
  public void awaitCleanEnd() throws IOException {
    process.onExit().completeOnTimeout(process, PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    if (process.isAlive()) {
      throw failure("did not stop");
    }
    if (process.exitValue() != 0 && process.exitValue() <= STATUS_OF_SIGNALS) {
      throw failure();
    }
  }

  /** Adds a line to its log. */
  public void log(String line) {
    try {
      Files.writeString(log, line + "\n", StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Notes its CPU time, which cannot be read once it has ended. */
  public void sampleCpu() {
    sampleCpu(process.toHandle());
  }

  /** Notes the CPU time of this process or of one that it started, which may end at any time. */
  synchronized void sampleCpu(ProcessHandle handle) {
    handle.info().totalCpuDuration().ifPresent(time -> cpu.put(handle, time));
  }

  synchronized long cpuNanos() {
    return cpu.values().stream().mapToLong(Duration::toNanos).sum();
  }

  /** Returns an error for a process that should not have ended, with the end of its log. */
  public IOException failure() {
    process.onExit().completeOnTimeout(process, 1, TimeUnit.SECONDS).join();
    return failure(
        process.isAlive() ? "stopped answering" : "ended with status " + process.exitValue());
  }

  /** Returns an error that says what went wrong, and shows the end of the process's log. */
  public IOException failure(String what) {
    try {
      List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
      List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
      return new IOException(name + " " + what + ". Its log ends:\n" + String.join("\n", tail));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
