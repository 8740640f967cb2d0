import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * The leaders of a shard and of the leases turn slow for 25 s, under 500 writes a second: first in
 * CPU, then in disk, then in link. They still answer, so no election is held, and every write waits
 * for them. In the control all servers turn slow together, and the lead must not go round and
 * round. The arguments cpu, disk and link choose among the causes.
 *
 * <p>Promise: from 10 s on a slow server does not lead and no call fails, and status names it.
 */
public class SlowServerKeepsLead {
  static final int[] COORDINATORS = {11, 12, 13}, SHARD = {21, 22, 23};

  record Write(long beganMillis, double millis, boolean failed) {}

  static final Queue<Write> writes = new ConcurrentLinkedQueue<>();

  public static void main(String[] args) {
    Yard.run(
        args,
        y -> {
          y.allowSlowDisks();
          y.serverMain = SlowLink.class.getName();
          y.up(COORDINATORS, SHARD);
          write(Leasehold.builder().coordinators(Yard.at(COORDINATORS)).start());
          Rig.sleep(15_000);
          Yard.say("usual: " + figures(Rig.now() - 5000, Rig.now()));
          List<String> all = List.of("cpu", "disk", "link");
          List<String> chosen = all.stream().filter(y.args::contains).toList();
          boolean showed = false;
          for (String cause : chosen.isEmpty() ? all : chosen) {
            showed |= y.control ? allSlow(y, cause) : leadersSlow(y, cause);
          }
          y.last = showed ? "a slow server has held calls up" : "all is well";
          return showed;
        });
  }

  static boolean leadersSlow(Yard y, String cause) throws Exception {
    int shard = y.leaderOf("shard-0"), leases = y.leaderOf("leases");
    Yard.need(shard != 0 && leases != 0, "leaders");
    long began = Rig.now();
    boolean led = false, named = true;
    try (AutoCloseable slow = slow(y, cause, shard, leases)) {
      for (int second : new int[] {10, 20}) {
        Rig.sleep(Math.max(0, began + second * 1000 - Rig.now()));
        String status = y.cli("status").text();
        // Renewals are not logged, so a slow disk holds none up.
        led |= leads(status, "shard-0", shard);
        led |= leads(status, "leases", leases) && !cause.equals("disk");
        named &= status.contains("shard-0 at " + Yard.at(shard) + " is too slow");
        status.lines().filter(line -> line.contains("too slow")).forEach(Yard::say);
      }
      Rig.sleep(Math.max(0, began + 25_000 - Rig.now()));
    }
    long ended = Rig.now();
    Rig.sleep(5000);
    Yard.say(cause + ", first 10 s: " + figures(began, began + 10_000));
    Yard.say(cause + ", later: " + figures(began + 10_000, ended) + "; still led " + led);
    return led || !named || between(began + 10_000, ended).anyMatch(Write::failed);
  }

  static boolean allSlow(Yard y, String cause) throws Exception {
    long before = handOvers(y), began = Rig.now();
    try (AutoCloseable slow = slow(y, cause, SHARD)) {
      Rig.sleep(30_000);
    }
    long moves = handOvers(y) - before;
    Yard.say(cause + " of all: " + figures(began, Rig.now()) + "; hand-overs " + moves);
    return moves >= SHARD.length;
  }

  static long handOvers(Yard y) throws Exception {
    long count = 0;
    for (int host : SHARD) {
      count += y.log(host).lines().filter(line -> line.contains("hands over")).count();
    }
    return count;
  }

  static boolean leads(String status, String group, int host) {
    return status.lines().anyMatch(l -> l.matches(group + " +" + Yard.at(host) + " +leader.*"));
  }

  static AutoCloseable slow(Yard y, String cause, int... hosts) throws Exception {
    if (cause.equals("disk")) {
      y.delaySyncs(300, hosts);
      return () -> y.delaySyncs(0, hosts);
    } else if (cause.equals("link")) {
      for (int host : hosts) SlowLink.delay(y.disk(host), 200);
      return () -> {
        for (int host : hosts) SlowLink.delay(y.disk(host), 0);
      };
    }
    // As under a container's limit, each runs for 10 ms in every 100.
    String loop = "while :; do kill -STOP $0; sleep 0.09; kill -CONT $0; sleep 0.01; done";
    List<Process> throttles = new ArrayList<>();
    for (int host : hosts) {
      throttles.add(new ProcessBuilder("sh", "-c", loop, "" + y.servers.get(host).pid()).start());
    }
    return () -> {
      for (Process each : throttles) each.destroyForcibly().waitFor();
      y.signal("CONT", hosts);
    };
  }

  static void write(Leasehold member) {
    AsyncTable<Long> gold = member.table("gold", Codecs.int64()).async();
    Random random = new Random(1);
    Executors.newSingleThreadScheduledExecutor()
        .scheduleAtFixedRate(
            () -> {
              long began = Rig.now(), nanos = System.nanoTime();
              gold.put("player" + random.nextInt(1000), began)
                  .whenComplete(
                      (none, failure) ->
                          writes.add(
                              new Write(
                                  began, (System.nanoTime() - nanos) / 1e6, failure != null)));
            },
            0,
            2,
            TimeUnit.MILLISECONDS);
  }

  static Stream<Write> between(long from, long to) {
    return writes.stream().filter(w -> w.beganMillis >= from && w.beganMillis < to);
  }

  static String figures(long from, long to) {
    double[] millis = between(from, to).mapToDouble(Write::millis).sorted().toArray();
    return "%d writes, %d failed, p50 %.1f ms, p99 %.1f ms"
        .formatted(
            millis.length,
            between(from, to).filter(Write::failed).count(),
            millis[millis.length / 2],
            millis[millis.length * 99 / 100]);
  }
}
