import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.regex.*;

/**
 * Servers and commands as processes on loopback. Server N is 127.0.1.N:7400, and runs with group id
 * 5000 + N, so that its own connections can be cut.
 */
final class Yard {
  static final String CP = System.getProperty("java.class.path");
  final Path dir = Files.createTempDirectory("yard"), config = dir.resolve("cluster.properties");
  final Map<Integer, Process> servers = new ConcurrentSkipListMap<>();
  final Map<Integer, Long> logStart = new ConcurrentHashMap<>();
  final List<String> args;
  final boolean control;
  String last = "";
  String serverMain = "dev.leasehold.server.Main";
  private Path slowSyncs;

  interface Scenario {
    boolean showsFault(Yard y) throws Exception;
  }

  private Yard(String[] a) throws IOException {
    args = List.of(a);
    control = args.contains("control");
  }

  static void run(String[] args, Scenario scenario) {
    int exit = 2;
    Yard y = null;
    try {
      exit = scenario.showsFault(y = new Yard(args)) ? 1 : 0;
    } catch (Throwable e) {
      e.printStackTrace();
    }
    if (y != null && (exit == 2 || y.args.contains("logs")))
      System.out.println(Rig.sh("tail -n 6 " + y.dir + "/*.log | cut -c1-330"));
    if (y != null) say(y.last);
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(exit);
  }

  static void say(String s) {
    Rig.say(s);
  }

  static void need(boolean b, String what) {
    if (!b) throw new IllegalStateException("set-up failed: " + what);
  }

  static boolean within(int seconds, Callable<Boolean> c) throws Exception {
    for (long end = Rig.now() + seconds * 1000L; ; Rig.sleep(100)) {
      if (c.call()) return true;
      if (Rig.now() > end) return false;
    }
  }

  static String at(int... hosts) {
    StringJoiner s = new StringJoiner(",");
    for (int h : hosts) s.add("127.0.1." + h + ":7400");
    return s.toString();
  }

  ProcessBuilder command(Path file, String... a) {
    List<String> c =
        new ArrayList<>(
            List.of(
                "java",
                "-Xmx2g",
                "-Xms32m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                "-cp",
                CP,
                a[0].equals("server") ? serverMain : "dev.leasehold.server.Main",
                a[0],
                "--config",
                file.toString()));
    c.addAll(List.of(a).subList(1, a.length));
    return new ProcessBuilder(c).redirectErrorStream(true);
  }

  record Ran(int exit, String text) {
    public String toString() {
      return "exit " + exit + ": " + text;
    }
  }

  /** A command that runs in the background. */
  final class Job {
    final Path out = Files.createTempFile(dir, "command", ".out");
    final Process process;

    Job(Path file, String... a) throws IOException {
      process = command(file, a).redirectOutput(out.toFile()).start();
    }

    String text() throws IOException {
      return Files.readString(out).trim();
    }

    /** Gives -1 for a command that had to be stopped. */
    Ran end(int seconds) throws Exception {
      boolean ended = process.waitFor(seconds, TimeUnit.SECONDS);
      process.destroyForcibly().waitFor();
      return new Ran(ended ? process.exitValue() : -1, text());
    }
  }

  Job job(String... a) throws IOException {
    return new Job(config, a);
  }

  Ran cli(String... a) throws Exception {
    return job(a).end(60);
  }

  void up(int[] coordinators, int[]... shards) throws Exception {
    List<String> a = new ArrayList<>(List.of("init", "--coordinators", at(coordinators)));
    for (int[] s : shards) a.addAll(List.of("--shard", at(s)));
    Ran init = cli(a.toArray(String[]::new));
    need(init.exit == 0, "init " + init);
    start(coordinators);
    for (int[] s : shards) start(s);
    need(ready(120, coordinators), "coordinators ready");
    for (int[] s : shards) need(ready(120, s), "shards ready");
  }

  Path disk(int host) {
    return dir.resolve("disk-" + host);
  }

  Path data(int host) {
    return disk(host).resolve("data");
  }

  /** Returns what a server has printed since its last start. */
  String log(int host) throws IOException {
    byte[] all = Files.readAllBytes(dir.resolve(host + ".log"));
    int from = (int) (long) logStart.get(host);
    return new String(all, from, all.length - from);
  }

  void start(int... hosts) throws Exception {
    startWith(config, hosts);
  }

  void startWith(Path file, int... hosts) throws Exception {
    for (int h : hosts) {
      Files.createDirectories(disk(h));
      File log = dir.resolve(h + ".log").toFile();
      logStart.put(h, log.length());
      ProcessBuilder b = command(file, "server", "--listen", at(h), "--data", data(h).toString());
      b.command().addAll(0, List.of("setpriv", "--regid=" + (5000 + h), "--clear-groups"));
      b.environment()
          .put("ROCKSDB_SHAREDLIB_DIR", Files.createDirectories(dir.resolve("lib-" + h)) + "");
      if (slowSyncs != null) {
        b.environment().put("LD_PRELOAD", slowSyncs.toString());
        b.environment().put("SYNC_DELAY_FILE", dir.resolve("delay-" + h).toString());
      }
      servers.put(h, b.redirectOutput(ProcessBuilder.Redirect.appendTo(log)).start());
    }
  }

  boolean ready(int seconds, int... hosts) throws Exception {
    return within(
        seconds,
        () -> {
          for (int h : hosts)
            if (log(h).lines().noneMatch(l -> l.startsWith("ready"))) return false;
          return true;
        });
  }

  void kill(int... hosts) throws Exception {
    for (int h : hosts) servers.get(h).destroyForcibly();
    for (int h : hosts) servers.remove(h).waitFor();
  }

  void stop(int... hosts) throws Exception {
    for (int h : hosts) servers.get(h).destroy();
    for (int h : hosts) need(servers.remove(h).waitFor(60, TimeUnit.SECONDS), h + " stops");
  }

  void wipe(int... hosts) {
    for (int h : hosts) Rig.sh("rm -rf " + data(h));
  }

  void signal(String name, int... hosts) {
    String c = "kill -" + name;
    for (int h : hosts) c += " " + servers.get(h).pid();
    need(Rig.sh(c).isEmpty(), c);
  }

  int leaderOf(String group) throws Exception {
    Matcher m =
        Pattern.compile(group + " +127.0.1.(\\d+):\\S+ +leader").matcher(cli("status").text);
    return m.find() ? Integer.parseInt(m.group(1)) : 0;
  }

  /** Lets {@link #delaySyncs} work on the servers that start from now on. It needs gcc. */
  void allowSlowDisks() throws IOException {
    Path source =
        Files.writeString(
            dir.resolve("slow.c"),
            """
            #include <stdlib.h>
            #include <sys/stat.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            static void delay(void) {
              struct stat s;
              if (stat(getenv("SYNC_DELAY_FILE"), &s) == 0) usleep(s.st_size * 1000);
            }
            int fsync(int fd) { delay(); return syscall(SYS_fsync, fd); }
            int fdatasync(int fd) { delay(); return syscall(SYS_fdatasync, fd); }
            """);
    slowSyncs = dir.resolve("slow.so");
    String said = Rig.sh("gcc -shared -fPIC -o " + slowSyncs + " " + source);
    need(said.isEmpty(), said);
  }

  /** Makes each of these servers' syncs take that much longer. */
  void delaySyncs(int millis, int... hosts) throws IOException {
    for (int h : hosts) Files.write(dir.resolve("delay-" + h), new byte[millis]);
  }

  /** Drops what each pair's first sends to its second, until {@link #heal}. 0 is this program. */
  void cut(List<int[]> ways) throws IOException {
    StringBuilder s = new StringBuilder("table ip cut {\nchain out {\n");
    s.append("type filter hook output priority 0;\n");
    StringJoiner marks = new StringJoiner(", ");
    for (int id = 5001; id < 5255; id++) marks.add(id + " : " + id);
    s.append("tcp flags == syn ct mark set meta skgid map { " + marks + " }\n");
    for (int[] w : ways) {
      int from = w[0] == 0 ? 0 : 5000 + w[0], to = w[1] == 0 ? 0 : 5000 + w[1];
      s.append("ct mark %d ip daddr 127.0.1.%d drop\n".formatted(from, w[1]));
      s.append("ct mark %d ip saddr 127.0.1.%d drop\n".formatted(to, w[0]));
    }
    Path rules = Files.writeString(dir.resolve("rules"), "flush ruleset\n" + s + "}\n}\n");
    String said = Rig.sh("nft -f " + rules);
    need(said.isEmpty(), said);
  }

  /** Call it also before the first start, so that every connection is marked. */
  void heal() throws IOException {
    cut(List.of());
  }
}
