import dev.leasehold.AsyncTable;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Change;
import dev.leasehold.lab.load.Value;
import dev.leasehold.lab.load.Values;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Prints each kind of thread's CPU and allocated bytes for one call. Its members share one JVM, and
 * use a cluster that is already up and warm, so a run needs far less compiling than the lab's. It
 * checks no answer. The class path is that of a build, and the settings are system properties.
 */
public final class CallCost {
  static final int MEMBERS = Integer.getInteger("members", 1);
  static final int KEYS = Integer.getInteger("keys", 50_000);
  static final int RATE = Integer.getInteger("rate", 20_000);
  static final int IN_FLIGHT = Integer.getInteger("inFlight", 4000);
  static final int SECONDS = Integer.getInteger("seconds", 20);

  // Percentages: of calls that read, of calls on another member's keys, and of writes with an id.
  static final int READS = Integer.getInteger("reads", 0);
  static final int FAR = Integer.getInteger("far", 0);
  static final int IDS = Integer.getInteger("ids", 0);

  static final Command<Value, Change, State> ADD =
      new Command<>(
          "add",
          1,
          Change.BINARY,
          Value.STATE,
          (cell, change) -> {
            Value next = cell.get().plus(change.id(), change.amount());
            cell.set(next);
            return next.state();
          });
  static final LongAdder answered = new LongAdder();
  static final LongAdder failed = new LongAdder();

  public static void main(String[] args) throws Exception {
    String name = "t" + ProcessHandle.current().pid();
    Values values = Values.valueOf(System.getProperty("values", "BINARY"));
    List<AsyncTable<Value>> tables = new ArrayList<>();
    for (int i = 0; i < MEMBERS; i++) {
      Leasehold member = Leasehold.builder().coordinators(args[0]).register(ADD).start();
      tables.add(member.table(name, values.codec()).async());
    }
    Value first = new Value(new State(1, 0, 0), "x".repeat(488));
    for (int from = 0; from < KEYS; from += 1000) {
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int key = from; key < Math.min(KEYS, from + 1000); key++) {
        AsyncTable<Value> home = tables.get(key % MEMBERS);
        String text = Integer.toString(key);
        calls.add(home.prefer(text).thenCompose(taken -> home.put(text, first)));
      }
      calls.forEach(CompletableFuture::join);
    }
    for (int i = 0; i < MEMBERS; i++) {
      int member = i;
      new Thread(() -> offer(tables.get(member), member), "load").start();
    }
    Map<String, long[]> before = used();
    for (int second = 0; second < SECONDS; second += 5) {
      Thread.sleep(5000);
      Map<String, long[]> after = used();
      long calls = Math.max(1, answered.sumThenReset());
      StringBuilder line = new StringBuilder(calls / 5 + "/s, " + failed.sumThenReset() + " failed");
      for (String kind : after.keySet()) {
        long[] was = before.getOrDefault(kind, new long[2]);
        long[] is = after.get(kind);
        line.append(
            "; %s %.2f us %d B"
                .formatted(kind, (is[0] - was[0]) / 1e3 / calls, (is[1] - was[1]) / calls));
      }
      System.out.println(line);
      before = after;
    }
    System.out.printf("compilers: C1 %.2f s, C2 %.2f s%n", seconds("C1 Comp"), seconds("C2 Comp"));
    Runtime.getRuntime().halt(0);
  }

  /** Misses the threads that have ended, unless -XX:-UseDynamicNumberOfCompilerThreads is given. */
  static double seconds(String thread) throws Exception {
    double sum = 0;
    for (File task : new File("/proc/self/task").listFiles()) {
      if (Files.readString(task.toPath().resolve("comm")).startsWith(thread)) {
        sum += Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
      }
    }
    return sum / 1e9;
  }

  /** The far keys are a thirtieth of all, and the first of them are the busiest. */
  static void offer(AsyncTable<Value> table, int member) {
    SplittableRandom random = new SplittableRandom(member);
    AtomicInteger inFlight = new AtomicInteger();
    for (long due = System.nanoTime(); ; due += 1_000_000) {
      LockSupport.parkNanos(due - System.nanoTime());
      for (int i = RATE / MEMBERS / 1000; i > 0 && inFlight.get() < IN_FLIGHT; i--) {
        String key =
            Integer.toString(
                random.nextInt(100) < FAR
                    ? (int) Math.pow(KEYS / 30, random.nextDouble())
                    : random.nextInt(KEYS / MEMBERS) * MEMBERS + member);
        inFlight.incrementAndGet();
        CompletableFuture<?> call =
            random.nextInt(100) < READS
                ? table.get(key)
                : table.apply(key, ADD, new Change(1 + random.nextLong(1L << 60), 1), id(random));
        call.whenComplete(
            (answer, failure) -> {
              inFlight.decrementAndGet();
              (failure == null ? answered : failed).increment();
            });
      }
    }
  }

  static RequestId id(SplittableRandom random) {
    return random.nextInt(100) < IDS
        ? RequestId.of("order-" + new UUID(random.nextLong(), random.nextLong()), Instant.now())
        : null;
  }

  static Map<String, long[]> used() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    Map<String, long[]> used = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      for (String kind : List.of("engine", "load", "callback")) {
        if (thread.getName().contains(kind)) {
          long[] sums = used.computeIfAbsent(kind, unused -> new long[2]);
          sums[0] += threads.getThreadCpuTime(thread.getId());
          sums[1] += threads.getThreadAllocatedBytes(thread.getId());
        }
      }
    }
    return used;
  }
}
