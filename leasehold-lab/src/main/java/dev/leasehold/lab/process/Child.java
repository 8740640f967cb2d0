package dev.leasehold.lab.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A process that the lab started. */
public final class Child {
  private static final int LOG_TAIL_LINES = 30;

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

  /** Ends it as a crash would, and waits until it has gone. */
  public void kill() {
    sampleCpu(process.toHandle());
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }

  /** Notes the CPU time of this process or of one that it started, which may end at any time. */
  synchronized void sampleCpu(ProcessHandle handle) {
    handle.info().totalCpuDuration().ifPresent(time -> cpu.put(handle, time));
  }

  synchronized long cpuNanos() {
    return cpu.values().stream().mapToLong(Duration::toNanos).sum();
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
