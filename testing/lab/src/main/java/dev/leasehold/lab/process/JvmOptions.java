package dev.leasehold.lab.process;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The options of the JVMs that the lab starts, as a user gets them. */
public final class JvmOptions {
  /** Above this many members, a fleet is started in waves, and each has few connections. */
  public static final int LARGE_FLEET = 64;

  /** Extra options for a trial, which should take little of a laptop however many cores it has. */
  public static final List<String> LEAN =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:-AlwaysPreTouch",
          "-Xmx512m",
          "-Xmn32m");

  static final long MACHINE_MIB =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;

  private static final long LEAST_HEAP_MIB = 256;
  private static final long SERVER_HEAP_MIB = 3072;

  /** The default cap on owned keys is a third of the heap, and must leave room for orphans. */
  private static final long HEAP_BYTES_PER_KEY = 16 * 1024;

  private static final List<String> LOG_FORMAT =
      List.of(
          "-Dorg.slf4j.simpleLogger.showDateTime=true",
          "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS");

  private JvmOptions() {}

  /** Returns only a heap size, when {@code members} on this machine each own that many keys. */
  public static List<String> member(int members, long keysEach, List<String> extra) {
    long heapMib = Math.min((keysEach * HEAP_BYTES_PER_KEY) >> 20, MACHINE_MIB / 2 / members);
    return with(List.of("-Xmx" + Math.max(LEAST_HEAP_MIB, heapMib) + "m"), extra);
  }

  /** Returns the options of a process that loads keys or reads them back, and is not measured. */
  public static List<String> helper(int helpers, long keysEach) {
    return member(
        helpers,
        keysEach,
        List.of("-XX:+UseParallelGC", "-XX:ParallelGCThreads=4", "-XX:+ExitOnOutOfMemoryError"));
  }

  /**
   * Returns the options in the servers' archive. Only if that many servers would fill this machine
   * is their heap smaller.
   */
  public static List<String> server(int servers, List<String> extra) throws IOException {
    List<String> options = new ArrayList<>(TunedJvm.hugePages());
    try (InputStream in =
        Objects.requireNonNull(JvmOptions.class.getResourceAsStream("/jvm.options"))) {
      new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .forEach(options::add);
    }
    if (!TunedJvm.jvmHas("ShenandoahGCHeuristics")) {
      options.replaceAll(option -> option.replace("UseShenandoahGC", "UseZGC"));
      options.removeIf(option -> option.contains("Shenandoah"));
    }
    long roomMib = MACHINE_MIB / 4 / servers;
    if (roomMib < SERVER_HEAP_MIB) {
      options.add("-Xms" + roomMib + "m");
    }
    return with(options, extra);
  }

  /** Joins the options. A JVM takes the last value of each, but refuses two collectors. */
  static List<String> with(List<String> options, List<String> extra) {
    List<String> all = new ArrayList<>(options);
    if (extra.stream().anyMatch(option -> option.startsWith("-Xmx"))) {
      all.removeIf(option -> option.startsWith("-Xms"));
    }
    if (extra.stream().anyMatch(JvmOptions::namesCollector)) {
      all.removeIf(JvmOptions::namesCollector);
    }
    all.addAll(LOG_FORMAT);
    all.addAll(extra);
    return all;
  }

  private static boolean namesCollector(String option) {
    return option.matches("-XX:\\+Use\\w+GC");
  }
}
