import dev.leasehold.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** A member, of any release, that runs named streams of calls at steady rates. */
public final class Crowd {
  /** Adds one, after blocking for so many milliseconds. */
  static final Command<Long, Long, Long> SLOW =
      new Command<>(
          "slow",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, millis) -> {
            Rig.sleep(millis);
            cell.set(cell.get() + 1);
            return cell.get();
          });

  static final Map<String, Rig.Tally> tallies = new ConcurrentHashMap<>();
  static final Map<String, ScheduledExecutorService> streams = new HashMap<>();
  static Leasehold member;
  static Table<Long> gold;

  static Fleet.Member launch(Fleet f, String name, String jars) throws Exception {
    ProcessBuilder b = f.agent(jars, f.args.contains("adaptive") ? "ADAPTIVE" : "NEVER_MOVE");
    b.command().replaceAll(w -> w.equals("Agent") ? "Crowd" : w);
    return f.launch(name, b);
  }

  public static void main(String[] a) {
    member =
        Leasehold.builder()
            .coordinators(a[0])
            .movePolicy(MovePolicy.valueOf(a[1]))
            .register(Agent.ADD, Agent.PAY, SLOW)
            .start();
    gold = member.table("gold", Codecs.int64());
    System.out.println("joined");
    new BufferedReader(new InputStreamReader(System.in))
        .lines()
        .forEach(line -> System.out.println(Agent.outcome(() -> on(line.split(" ")))));
    System.exit(0);
  }

  static Object on(String[] w) throws Exception {
    switch (w[0]) {
      case "own" -> { // PREFIX COUNT
        for (int i = 0; i < Integer.parseInt(w[2]); i++) {
          gold.put(w[1] + i, 0L);
          gold.prefer(w[1] + i);
        }
      }
      case "take" -> { // KEY
        gold.put(w[1], 0L);
        gold.prefer(w[1]);
      }
      case "once" -> call(w[1], w[2], w[2], Long.parseLong(w[3])); // KIND KEY MILLIS
      case "start" -> start(w); // NAME KIND PREFIX COUNT RATE MILLIS
      case "stop" -> streams.remove(w[1]).shutdown();
      case "tally" -> {
        return tallies.put(w[1], new Rig.Tally());
      }
      case "problems" -> {
        return Leasehold.class.getMethod("problems").invoke(member)
            + " live="
            + member.isLive()
            + " ready="
            + member.isReady();
      }
      case "close" -> member.close();
      default -> throw new IllegalArgumentException(w[0]);
    }
    return "done";
  }

  static void start(String[] w) {
    int count = Integer.parseInt(w[4]);
    AtomicLong calls = new AtomicLong();
    tallies.put(w[1], new Rig.Tally());
    Runnable one =
        () -> {
          long n = calls.getAndIncrement(), began = System.nanoTime();
          long at = n % count;
          if (w[2].matches("even|odd")) at = 2 * at + (w[2].equals("odd") ? 1 : 0);
          call(w[2], w[3] + at, w[3] + (n + 1) % count, Long.parseLong(w[6]))
              .whenComplete((r, e) -> tallies.get(w[1]).add(e, System.nanoTime() - began));
        };
    streams.put(w[1], Executors.newSingleThreadScheduledExecutor());
    streams
        .get(w[1])
        .scheduleAtFixedRate(one, 0, (long) (1e9 / Double.parseDouble(w[5])), TimeUnit.NANOSECONDS);
  }

  static CompletableFuture<?> call(String kind, String key, String other, long millis) {
    return switch (kind) {
      case "get" -> gold.async().get(key);
      case "add", "even", "odd" -> gold.async().apply(key, Agent.ADD, 1L);
      case "slow" -> gold.async().apply(key, SLOW, millis);
      case "pay" -> member.transactAsync(Agent.PAY, gold.key(key), gold.key(other), 1L);
      case "update" ->
          gold.async()
              .update(
                  key,
                  n -> {
                    if (millis > 0) Rig.sleep(millis);
                    return n + 1;
                  });
      default -> throw new IllegalArgumentException(kind);
    };
  }
}
