package dev.leasehold.lab.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The CPU and memory that a run's processes use, by kind. The lab's own count as "lab". */
public final class Usage {
  private static final String LAB = "lab";

  private Usage() {}

  /** Returns the CPU seconds used so far, also by processes that have ended. */
  public static Map<String, Double> cpuSeconds(Processes processes) {
    Map<String, Double> seconds = new TreeMap<>();
    Map<Long, List<ProcessHandle>> families = families();
    for (Child child : processes.children()) {
      families.getOrDefault(child.process().pid(), List.of()).forEach(child::sampleCpu);
      seconds.merge(child.kind(), child.cpuNanos() / 1e9, Double::sum);
    }
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(time -> seconds.put(LAB, time.toNanos() / 1e9));
    return seconds;
  }

  /** Returns the resident MiB, with shared pages split between their users. Only Linux tells. */
  public static Map<String, Double> memoryMib(Processes processes) {
    Map<String, Double> mib = new TreeMap<>();
    Map<Long, List<ProcessHandle>> families = families();
    for (Child child : processes.children()) {
      if (child.process().isAlive()) {
        List<ProcessHandle> family = families.getOrDefault(child.process().pid(), List.of());
        mib.merge(child.kind(), family.stream().mapToDouble(Usage::memoryMib).sum(), Double::sum);
      }
    }
    return mib;
  }

  private static double memoryMib(ProcessHandle process) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/smaps_rollup"))) {
      return lines
          .filter(line -> line.startsWith("Pss:"))
          .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024.0)
          .sum();
    } catch (IOException | UncheckedIOException endedOrNotLinux) {
      return 0;
    }
  }

  /**
   * Returns each child's id with itself and its descendants, from one look at the process table.
   */
  static Map<Long, List<ProcessHandle>> families() {
    ProcessHandle lab = ProcessHandle.current();
    Map<Long, List<ProcessHandle>> families = new HashMap<>();
    for (ProcessHandle process : lab.descendants().toList()) {
      ProcessHandle head = process;
      for (ProcessHandle up = process; !up.equals(lab); up = up.parent().orElse(lab)) {
        head = up;
      }
      families.computeIfAbsent(head.pid(), id -> new ArrayList<>()).add(process);
    }
    return families;
  }
}
