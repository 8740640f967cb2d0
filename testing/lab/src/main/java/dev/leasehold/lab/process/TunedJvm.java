package dev.leasehold.lab.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The JVM options of {@code --tuned}, which are the same for every backend. See
 * journal/speed/jvm.md.
 */
public final class TunedJvm {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private static final boolean SMALL_MACHINE = CORES < 8;

  /** A key's bytes, its decoded value and its bookkeeping, with room for the orphans of others. */
  private static final long HEAP_BYTES_PER_KEY = 4096;

  private static final List<String> COMMON =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          // A pause otherwise waits for the disk whenever the statistics file is written back.
          "-XX:+PerfDisableSharedMem");

  private static final List<String> FRUGAL =
      List.of("-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1", "-Xss512k");

  /** A young collection copies every value written since the last, which takes far over 2 ms. */
  private static final List<String> CONCURRENT =
      jvmHas("ShenandoahGCHeuristics")
          ? List.of(
              "-XX:+UseShenandoahGC",
              "-XX:ConcGCThreads=1",
              "-XX:ParallelGCThreads=2",
              // By default it looks at the heap a thousand times a second.
              "-XX:+UnlockExperimentalVMOptions",
              "-XX:ShenandoahControlIntervalMin=20",
              "-XX:ShenandoahControlIntervalMax=50")
          : List.of("-XX:+UseZGC", "-XX:ConcGCThreads=1", "-XX:ParallelGCThreads=2");

  /**
   * By default a branch that was never taken is compiled as a trap. The first closed connection or
   * fault then sends every member's hottest code back to the interpreter, all at the same moment.
   * Servers go without these, since they leave long loops with no safepoint, and a shard has some.
   */
  private static final List<String> NO_TRAPS =
      List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

  /** Where many JVMs share few cores, these end the compiling sooner, and cost some speed. */
  private static final List<String> LESS_INLINING =
      List.of("-XX:InlineSmallCode=500", "-XX:FreqInlineSize=50", "-XX:MaxInlineLevel=6");

  private TunedJvm() {}

  /** Returns a member's options, when {@code members} on this machine each own that many keys. */
  public static List<String> member(int members, long keysEach, List<String> extra) {
    long heapMib = 96 + ((keysEach * HEAP_BYTES_PER_KEY) >> 20);
    if (members > Math.min(JvmOptions.LARGE_FLEET, 2 * CORES) || SMALL_MACHINE) {
      List<String> options = new ArrayList<>(FRUGAL);
      // Overload can leave many calls in flight. The heap grows that far only if it must.
      options.addAll(
          List.of("-Xms" + heapMib / 2 + "m", "-Xmx" + (heapMib + 256) + "m", "-Xmn12m"));
      options.add("-XX:ActiveProcessorCount=2");
      // Each JVM otherwise wakes twenty times a second to sample its own counters.
      options.add("-XX:-UsePerfData");
      options.addAll(hugePages());
      return with(options, List.of("-XX:+UseSerialGC"), extra);
    }
    long roomyMib =
        Math.max(heapMib, Math.min(320 + 3 * heapMib, JvmOptions.MACHINE_MIB / 3 / members));
    List<String> options = roomy(roomyMib, members);
    options.addAll(NO_TRAPS);
    return with(options, CONCURRENT, extra);
  }

  /**
   * Returns one member's options. Members that start together and allocate alike would all collect
   * at once, as those of a real fleet do not, and each collection wants a core.
   */
  public static List<String> outOfStep(List<String> options, int member) {
    List<String> own = new ArrayList<>(options);
    if (options.containsAll(CONCURRENT) && options.contains("-XX:+UseShenandoahGC")) {
      own.add("-XX:ShenandoahMinFreeThreshold=" + (10 + 2 * (member % 16)));
    }
    return own;
  }

  /** A first touch of a page can stall a virtual machine for longer than a read may take. */
  private static List<String> roomy(long mib, int processes) {
    List<String> options =
        new ArrayList<>(List.of("-Xms" + mib + "m", "-Xmx" + mib + "m", "-XX:+AlwaysPreTouch"));
    options.addAll(hugePages());
    if (3 * processes > 2 * CORES || CORES < 16) {
      options.addAll(LESS_INLINING);
    }
    return options;
  }

  static List<String> hugePages() {
    return jvmHas("UseTransparentHugePages") ? List.of("-XX:+UseTransparentHugePages") : List.of();
  }

  /** Only Linux builds have huge pages, and Oracle's have no Shenandoah. */
  static boolean jvmHas(String option) {
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption(option);
      return true;
    } catch (IllegalArgumentException unknown) {
      return false;
    }
  }

  /** Returns the options of one of that many servers on this machine. */
  public static List<String> server(int servers, List<String> extra) {
    long heapMib = Math.max(512, Math.min(1024, JvmOptions.MACHINE_MIB / 5 / servers));
    if (SMALL_MACHINE) {
      List<String> options = new ArrayList<>(FRUGAL);
      options.addAll(List.of("-Xmx" + heapMib + "m", "-Xmn32m"));
      return with(options, List.of("-XX:+UseSerialGC"), extra);
    }
    return with(roomy(heapMib, servers), CONCURRENT, extra);
  }

  private static List<String> with(
      List<String> options, List<String> collector, List<String> extra) {
    List<String> all = new ArrayList<>(COMMON);
    all.addAll(options);
    all.addAll(collector);
    return JvmOptions.with(all, extra);
  }
}
