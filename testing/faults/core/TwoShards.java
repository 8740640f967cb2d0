import dev.leasehold.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * A coordinator, shard 0 of three servers and shard 1 of one, as processes of their own on
 * loopback.
 */
final class TwoShards {
  static final int COORDINATOR = 7400;
  static final int[] FIRST = {7410, 7420, 7430};
  static final int SECOND = 7440;
  static final String CP = System.getProperty("java.class.path");

  final Path dir = Files.createTempDirectory("site");
  final Map<Integer, Process> servers = new HashMap<>();
  final List<String> args;
  final boolean control;

  interface Scenario {
    boolean showsBug(TwoShards site) throws Exception;
  }

  private TwoShards(String[] given) throws IOException {
    args = List.of(given);
    control = args.contains("control");
  }

  static void run(String[] args, Scenario scenario) {
    int exit = 2;
    try {
      TwoShards site = new TwoShards(args);
      site.up();
      exit = scenario.showsBug(site) ? 1 : 0;
    } catch (Throwable e) {
      e.printStackTrace();
    }
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(exit);
  }

  static void need(boolean holds, String what) {
    if (!holds) throw new IllegalStateException("set-up failed: " + what);
  }

  static boolean within(int seconds, Callable<Boolean> check) throws Exception {
    for (long end = Rig.now() + seconds * 1000L; ; Rig.sleep(100)) {
      if (check.call()) return true;
      if (Rig.now() > end) return false;
    }
  }

  static String at(int port) {
    return "127.0.0.1:" + port;
  }

  static ProcessBuilder java(String main, String... words) {
    List<String> line =
        new ArrayList<>(
            List.of(
                "java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", CP, main));
    line.addAll(List.of(words));
    return new ProcessBuilder(line);
  }

  ProcessBuilder command(String name, String... words) {
    ProcessBuilder b = java("dev.leasehold.server.Main", name, "--config", dir + "/c.properties");
    b.command().addAll(List.of(words));
    return b.redirectErrorStream(true);
  }

  private void up() throws Exception {
    String[] layout = {
      "--coordinators", at(COORDINATOR),
      "--shard", at(FIRST[0]) + "," + at(FIRST[1]) + "," + at(FIRST[2]),
      "--shard", at(SECOND)
    };
    need(command("init", layout).start().waitFor() == 0, "init");
    start(COORDINATOR, FIRST[0], FIRST[1], FIRST[2], SECOND);
  }

  void start(int... ports) throws Exception {
    for (int port : ports)
      servers.put(
          port,
          command(
                  "server",
                  "--listen",
                  at(port),
                  "--data",
                  dir + "/data-" + port,
                  "--http",
                  "" + (9400 + (port - 7400) / 10))
              .redirectOutput(dir.resolve(port + ".log").toFile())
              .start());
    for (int port : ports)
      need(
          within(
              90,
              () ->
                  Files.readString(dir.resolve(port + ".log"))
                      .lines()
                      .anyMatch(l -> l.startsWith("ready"))),
          "server " + port + " ready");
  }

  int leaderOfFirst() {
    for (int port : FIRST)
      if (Rig.metric((port - 7400) / 10, "leasehold_replica_leader") > 0) return port;
    return 0;
  }

  void kill(int port) throws Exception {
    servers.get(port).destroyForcibly().waitFor();
  }

  void signal(String name, int port) {
    need(Rig.sh("kill -" + name + " " + servers.get(port).pid()).isEmpty(), name);
  }

  LeaseholdBuilder member(Procedure<?, ?>... procedures) {
    return Leasehold.builder().coordinators(at(COORDINATOR)).register(procedures);
  }

  /** Returns names of keys that all lie on one of the two shards. */
  static List<String> keysOn(int shard, String table, String prefix, int count) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> prefix + i)
        .filter(name -> new dev.leasehold.store.Key(table, name).slot(2) == shard)
        .limit(count)
        .toList();
  }

  /** Returns a call's result as text, or "!" and its exception. */
  static String outcome(Callable<?> call) {
    try {
      return String.valueOf(call.call());
    } catch (Throwable e) {
      while (e instanceof CompletionException || e instanceof ExecutionException) e = e.getCause();
      return ("!" + e.getClass().getSimpleName() + ": " + e.getMessage()).replace('\n', ' ');
    }
  }
}
