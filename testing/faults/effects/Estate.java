import dev.leasehold.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A helper: servers, commands and instances of a service, each a process of its own on loopback.
 */
final class Estate {
  static final String CP = System.getProperty("java.class.path");
  final Path dir = Files.createTempDirectory("estate");
  Path config = dir.resolve("cluster.properties");
  final Map<Integer, Process> servers = new TreeMap<>();
  final List<String> args;
  final boolean control;
  String coordinators;

  /** What was expected, what came, and whether that is the bug. */
  record Verdict(boolean bug, String expected, String got) {}

  interface Scenario {
    Verdict play(Estate estate) throws Exception;
  }

  private Estate(String[] a) throws IOException {
    args = List.of(a);
    control = args.contains("control");
  }

  static void run(String[] args, Scenario scenario) {
    int exit = 2;
    Estate e = null;
    Verdict v = null;
    try {
      v = scenario.play(e = new Estate(args));
      exit = v.bug ? 1 : 0;
    } catch (Throwable t) {
      t.printStackTrace();
    }
    if (e != null && (exit == 2 || e.args.contains("logs")))
      System.out.println(Rig.sh("tail -n 14 " + e.dir + "/*.log | cut -c1-330"));
    if (v != null) Rig.say("expected: " + v.expected + "; got: " + v.got);
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(exit);
  }

  static void need(boolean b, String what) {
    if (!b) throw new IllegalStateException("set-up failed: " + what);
  }

  static boolean within(double seconds, Callable<Boolean> c) throws Exception {
    for (long end = Rig.now() + (long) (seconds * 1000); ; Rig.sleep(100)) {
      if (c.call()) return true;
      if (Rig.now() > end) return false;
    }
  }

  static String at(int... ports) {
    StringJoiner s = new StringJoiner(",");
    for (int p : ports) s.add("127.0.0.1:" + p);
    return s.toString();
  }

  static ProcessBuilder java(String main, String... a) {
    List<String> c =
        new ArrayList<>(
            List.of(
                "java",
                "-Xmx1g",
                "-Xms32m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                "-cp",
                CP,
                main));
    c.addAll(List.of(a));
    return new ProcessBuilder(c);
  }

  ProcessBuilder command(String... a) {
    List<String> words = new ArrayList<>(List.of(a));
    words.addAll(1, List.of("--config", config.toString()));
    return java("dev.leasehold.server.Main", words.toArray(String[]::new))
        .redirectErrorStream(true);
  }

  record Ran(int exit, String text) {
    public String toString() {
      return "exit " + exit + ": " + text;
    }
  }

  Ran cli(String... a) throws Exception {
    Process p = command(a).start();
    p.getOutputStream().close();
    String t = new String(p.getInputStream().readAllBytes()).trim();
    return new Ran(p.waitFor(), t);
  }

  /** Runs a command that must succeed, and shows it. */
  String operate(String... a) throws Exception {
    Ran ran = cli(a);
    Rig.say("leasehold " + String.join(" ", a) + ": " + ran.text);
    need(ran.exit == 0, a[0]);
    return ran.text;
  }

  void retire(String table, String path) throws Exception {
    operate("schema", table, "--retire", path, "--save", dir + "/saved-" + Rig.now() + ".jsonl");
  }

  void up(int[] coordinatorPorts, int[]... shards) throws Exception {
    coordinators = at(coordinatorPorts);
    List<String> init = new ArrayList<>(List.of("init", "--coordinators", coordinators));
    for (int[] shard : shards) init.addAll(List.of("--shard", at(shard)));
    Ran made = cli(init.toArray(String[]::new));
    need(made.exit == 0, "init: " + made);
    start(coordinatorPorts);
    for (int[] shard : shards) start(shard);
    need(ready(coordinatorPorts), "coordinators ready");
    for (int[] shard : shards) need(ready(shard), "shard ready");
  }

  void upSmall() throws Exception {
    up(new int[] {7400}, new int[] {7500});
  }

  String log(Object name) throws IOException {
    return new String(Files.readAllBytes(dir.resolve(name + ".log")));
  }

  ProcessBuilder server(int port) {
    return command("server", "--listen", at(port), "--data", dir + "/data-" + port)
        .redirectOutput(dir.resolve(port + ".log").toFile());
  }

  void start(int... ports) throws Exception {
    for (int port : ports) servers.put(port, server(port).start());
  }

  boolean ready(int... ports) throws Exception {
    return within(
        90,
        () -> {
          for (int p : ports)
            if (log(p).lines().noneMatch(l -> l.startsWith("ready"))) return false;
          return true;
        });
  }

  void kill(int... ports) throws Exception {
    for (int p : ports) servers.get(p).destroyForcibly();
    for (int p : ports) servers.get(p).waitFor();
  }

  /** Starts a class whose main method calls {@link #serve}, and waits until it has joined. */
  Instance instance(String name, Class<?> main, String... more) throws Exception {
    ProcessBuilder b = java(main.getName(), coordinators);
    b.command().addAll(List.of(more));
    return new Instance(name, b).joined();
  }

  final class Instance {
    final String name;
    final Process process;
    final BufferedReader out;

    Instance(String name, ProcessBuilder b) throws IOException {
      this.name = name;
      process = b.redirectError(dir.resolve(name + ".log").toFile()).start();
      out = process.inputReader();
    }

    Instance joined() throws IOException {
      String greeting = out.readLine();
      need("joined".equals(greeting), name + " joined: " + greeting);
      return this;
    }

    /** Returns the result as text, or "!" and the exception. */
    String call(String line) throws IOException {
      try {
        process.getOutputStream().write((line + "\n").getBytes());
        process.getOutputStream().flush();
      } catch (IOException e) {
        return "!ended";
      }
      return Objects.requireNonNullElse(out.readLine(), "!ended");
    }

    String show(String line) throws IOException {
      String said = call(line);
      Rig.say(name + ": " + line + " -> " + said);
      return said;
    }

    /** Repeats a call that fails, for so long. */
    String retry(double seconds, String line) throws Exception {
      String[] r = {""};
      within(seconds, () -> !(r[0] = call(line)).startsWith("!"));
      Rig.say(name + ": " + line + " -> " + r[0]);
      return r[0];
    }

    String must(String line) throws Exception {
      String r = retry(30, line);
      need(!r.startsWith("!"), line + ": " + r);
      return r;
    }

    void close() throws Exception {
      process.getOutputStream().close();
      if (!process.waitFor(20, TimeUnit.SECONDS)) process.destroyForcibly().waitFor();
    }
  }

  interface Calls {
    Object on(String[] words) throws Exception;
  }

  /** An instance's side: makes one call for each line that it reads, and closes at the end. */
  static void serve(Leasehold member, Calls calls) {
    System.out.println("joined");
    new BufferedReader(new InputStreamReader(System.in))
        .lines()
        .forEach(line -> System.out.println(outcome(() -> calls.on(line.split(" ")))));
    member.close();
    System.exit(0);
  }

  static String outcome(Callable<?> call) {
    try {
      return String.valueOf(call.call()).replace('\n', ' ');
    } catch (Throwable e) {
      return ("!" + e.getClass().getSimpleName() + ": " + e.getMessage()).replace('\n', ' ');
    }
  }
}
