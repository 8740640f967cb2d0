package dev.leasehold.lab.process;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * What the threads of some processes have used so far. Only Linux tells, and only of threads that
 * still live.
 */
public final class Threads {
  /**
   * A process that is looked at.
   *
   * @param kind such as "member" or "store"
   */
  public record Owner(String kind, String name, long pid) {}

  private record Seen(Owner owner, String name, Use use) {}

  private static final Pattern NUMBERS = Pattern.compile("(?<!\\b[CG])[-# ]*\\d+|[-# ]+$");

  /** In a thread's {@code stat}, counted from the field after its name. */
  private static final int KERNEL_TICKS_FIELD = 12;

  private final Map<String, Seen> byId = new HashMap<>();

  /** Looks at every thread now. */
  Threads(List<Owner> processes) {
    processes.forEach(this::read);
  }

  /** Returns the processes of a run that are alive, and those that they have started. */
  public static List<Owner> ownersIn(Processes processes) {
    Map<Long, List<ProcessHandle>> families = Usage.families();
    List<Owner> owners = new ArrayList<>();
    for (Child child : processes.children()) {
      if (child.process().isAlive()) {
        families
            .getOrDefault(child.process().pid(), List.of())
            .forEach(process -> owners.add(new Owner(child.kind(), child.name(), process.pid())));
      }
    }
    return owners;
  }

  private void read(Owner owner) {
    File[] threads = new File("/proc/" + owner.pid + "/task").listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      try {
        String[] counts = line(thread, "schedstat").split(" ", -1);
        String stat = line(thread, "stat");
        int nameEnd = stat.lastIndexOf(')');
        String name =
            NUMBERS.matcher(stat.substring(stat.indexOf('(') + 1, nameEnd)).replaceAll("");
        long kernelTicks =
            Long.parseLong(stat.substring(nameEnd + 2).split(" ", -1)[KERNEL_TICKS_FIELD]);
        Use use =
            new Use(
                Long.parseLong(counts[0]) / 1e9,
                kernelTicks * Cores.TICK_SECONDS,
                Long.parseLong(counts[1]) / 1e9,
                Double.parseDouble(counts[2]));
        byId.put(thread.getPath(), new Seen(owner, name, use));
      } catch (IOException ended) {
        // Its time still counts for its process.
      }
    }
  }

  private static String line(File thread, String file) throws IOException {
    return Files.readString(thread.toPath().resolve(file), StandardCharsets.ISO_8859_1).strip();
  }

  /** Returns the use since an earlier look, by kind of process and name of thread. */
  Map<String, Use> byThreadSince(Threads earlier) {
    return since(earlier, seen -> seen.owner.kind + "/" + seen.name);
  }

  /** Returns the use since an earlier look, by name of process. */
  Map<String, Use> byProcessSince(Threads earlier) {
    return since(earlier, seen -> seen.owner.name);
  }

  private Map<String, Use> since(Threads earlier, Function<Seen, String> group) {
    Map<String, Use> sums = new TreeMap<>();
    byId.forEach(
        (id, now) -> {
          Seen before = earlier.byId.get(id);
          sums.merge(
              group.apply(now),
              before == null ? now.use : now.use.plus(before.use.times(-1)),
              Use::plus);
        });
    return sums;
  }
}
