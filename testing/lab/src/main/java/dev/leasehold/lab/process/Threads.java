package dev.leasehold.lab.process;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;

/**
 * What the threads of a run's processes have used so far, by kind of process and name of thread.
 * Only Linux tells, and only of threads that still live.
 */
public final class Threads {
  private record Used(String name, long nanos, long switches) {}

  private static final Pattern NUMBERS = Pattern.compile("(?<!\\b[CG])[-# ]*\\d+|[-# ]+$");

  private final Map<String, Used> byId = new HashMap<>();

  /** Looks at every thread now. */
  public Threads(Processes processes) {
    Map<Long, List<ProcessHandle>> families = Usage.families();
    for (Child child : processes.children()) {
      if (child.process().isAlive()) {
        families
            .getOrDefault(child.process().pid(), List.of())
            .forEach(process -> read(child.kind(), process));
      }
    }
  }

  private void read(String kind, ProcessHandle process) {
    File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      try {
        String[] counts = line(thread, "schedstat").split(" ", -1);
        String name = kind + "/" + NUMBERS.matcher(line(thread, "comm")).replaceAll("");
        byId.put(
            thread.getPath(), new Used(name, Long.parseLong(counts[0]), Long.parseLong(counts[2])));
      } catch (IOException ended) {
        // Its time still counts for its process.
      }
    }
  }

  private static String line(File thread, String file) throws IOException {
    return Files.readString(thread.toPath().resolve(file), StandardCharsets.ISO_8859_1).strip();
  }

  /** Returns the CPU seconds used since an earlier look. */
  public Map<String, Double> cpuSecondsSince(Threads earlier) {
    return since(earlier, used -> used.nanos / 1e9);
  }

  /** Returns how often threads were given a core since an earlier look. */
  public Map<String, Double> switchesSince(Threads earlier) {
    return since(earlier, used -> (double) used.switches);
  }

  private Map<String, Double> since(Threads earlier, ToDoubleFunction<Used> amount) {
    Map<String, Double> sums = new TreeMap<>();
    byId.forEach(
        (id, now) -> {
          Used before = earlier.byId.getOrDefault(id, new Used(now.name, 0, 0));
          sums.merge(
              now.name, amount.applyAsDouble(now) - amount.applyAsDouble(before), Double::sum);
        });
    return sums;
  }
}
