import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.regex.*;

/**
 * Servers, commands, members (see Agent) and PostgreSQL, each as a process of its own on loopback.
 */
final class Fleet {
  static final String CP = System.getProperty("java.class.path");
  final Path dir = Files.createTempDirectory("fleet"), config = dir.resolve("cluster.properties");
  final Map<Integer, Process> servers = new TreeMap<>();
  final Map<String, String> serverEnv = new HashMap<>();
  final List<String> gatewayOptions = new ArrayList<>();
  final List<String> args;
  final boolean control;
  String coordinators;
  int gateway;

  interface Scenario {
    boolean showsFault(Fleet f) throws Exception;
  }

  private Fleet(String[] a) throws IOException {
    args = List.of(a);
    control = args.contains("control");
  }

  static void run(String[] args, Scenario scenario) {
    int exit = 2;
    Fleet f = null;
    try {
      exit = scenario.showsFault(f = new Fleet(args)) ? 1 : 0;
      say(exit == 1 ? "FAULT" : "ok");
    } catch (Throwable e) {
      e.printStackTrace();
    }
    if (f != null && (exit == 2 || f.args.contains("logs")))
      System.out.println(Rig.sh("tail -n 14 " + f.dir + "/*.log | cut -c1-330"));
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

  static String at(int... ports) {
    StringJoiner s = new StringJoiner(",");
    for (int p : ports) s.add("127.0.0.1:" + p);
    return s.toString();
  }

  static ProcessBuilder java(String classPath, String main, String... a) {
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
                classPath,
                main));
    c.addAll(List.of(a));
    return new ProcessBuilder(c);
  }

  ProcessBuilder command(String... a) {
    List<String> words = new ArrayList<>(List.of(a));
    words.addAll(1, List.of("--config", config.toString()));
    return java(CP, "dev.leasehold.server.Main", words.toArray(String[]::new))
        .redirectErrorStream(true);
  }

  record Ran(int exit, String text) {
    public String toString() {
      return "exit " + exit + ": " + text;
    }
  }

  static Ran finish(ProcessBuilder b) throws Exception {
    Process p = b.start();
    String t = new String(p.getInputStream().readAllBytes()).trim();
    return new Ran(p.waitFor(), t);
  }

  Ran cli(String... a) throws Exception {
    return finish(command(a));
  }

  void up(int[] coordinatorPorts, int[] shard) throws Exception {
    coordinators = at(coordinatorPorts);
    need(cli("init", "--coordinators", coordinators, "--shard", at(shard)).exit == 0, "init");
    start(coordinatorPorts);
    start(shard);
    need(ready(120, coordinatorPorts) && ready(120, shard), "servers ready");
  }

  void upSmall() throws Exception {
    up(new int[] {7400}, new int[] {7500});
  }

  /**
   * A coordinator on 7400, and a gateway on 7500 if there is a URL. The caller waits for the
   * gateway.
   */
  void upOnPostgres(String url) throws Exception {
    coordinators = at(7400);
    need(
        (url == null
                    ? cli("init", "--coordinators", coordinators)
                    : cli("init", "--coordinators", coordinators, "--gateways", at(7500)))
                .exit
            == 0,
        "init");
    start(7400);
    if (url != null) {
      serverEnv.put("LEASEHOLD_POSTGRES_URL", url);
      start(gateway = 7500);
    }
    need(ready(120, 7400), "coordinator ready");
  }

  Path data(int port) {
    return dir.resolve("data-" + port);
  }

  String log(Object name) throws IOException {
    return Files.readString(dir.resolve(name + ".log"));
  }

  void start(int... ports) throws Exception {
    for (int port : ports) {
      ProcessBuilder b =
          port == gateway
              ? command("server", "--listen", at(port))
              : command("server", "--listen", at(port), "--data", data(port).toString());
      if (port == gateway) b.command().addAll(gatewayOptions);
      b.environment().putAll(serverEnv);
      servers.put(port, b.redirectOutput(dir.resolve(port + ".log").toFile()).start());
    }
  }

  boolean ready(int seconds, int... ports) throws Exception {
    return within(
        seconds,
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

  void stop(int... ports) throws Exception {
    for (int p : ports) {
      servers.get(p).destroy();
      servers.get(p).waitFor();
    }
  }

  void signal(String name, int... ports) {
    String c = "kill -" + name;
    for (int p : ports) c += " " + servers.get(p).pid();
    need(Rig.sh(c).isEmpty(), c);
  }

  /** Kills a server, replaces it, and leaves the others time to hear of it. */
  void replace(int old, int added) throws Exception {
    kill(old);
    Process replace =
        command("replace", "--old", at(old), "--new", at(added))
            .redirectOutput(dir.resolve("replace.log").toFile())
            .start();
    need(within(60, () -> Files.readString(config).contains(at(added))), "edit");
    start(added);
    need(replace.waitFor() == 0, "replace");
    Rig.sleep(3000);
  }

  /** Runs a process as another user, so that it can be cut off by itself. */
  static ProcessBuilder as(int user, ProcessBuilder b) {
    b.command()
        .addAll(
            0,
            List.of(
                "setpriv",
                "--reuid=" + user,
                "--regid=" + user,
                "--clear-groups",
                "--inh-caps=+dac_read_search",
                "--ambient-caps=+dac_read_search"));
    return b;
  }

  /** Drops a user's packets to a port, or a range of them, until "ip rule del pref 10". */
  static void cutOff(int user, String ports) {
    if (!Rig.sh("ip rule show pref 0").isEmpty())
      Rig.sh("ip rule add pref 100 lookup local && ip rule del pref 0");
    String said =
        Rig.sh(
            "ip rule add pref 10 uidrange " + user + "-" + user + " dport " + ports + " blackhole");
    need(said.isEmpty(), said);
  }

  int leaderOf(String group) throws Exception {
    Matcher m = Pattern.compile(group + " +\\S+:(\\d+) +leader").matcher(cli("status").text);
    return m.find() ? Integer.parseInt(m.group(1)) : 0;
  }

  /** Puts a process's wall clock, and no other, this many seconds ahead. */
  static ProcessBuilder ahead(ProcessBuilder b, long seconds) {
    String library =
        System.getenv()
            .getOrDefault(
                "FAKETIME_LIB",
                Rig.sh("ls /usr/lib/*/faketime/libfaketimeMT.so.1 2>/dev/null | head -n 1"));
    need(!library.isEmpty(), "libfaketime, or FAKETIME_LIB");
    b.environment()
        .putAll(
            Map.of(
                "LD_PRELOAD",
                library,
                "FAKETIME",
                "+" + seconds,
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0",
                "FAKETIME_DISABLE_SHM",
                "1"));
    return b;
  }

  ProcessBuilder agent(String jars, String... more) throws Exception {
    String classes =
        Path.of(Agent.class.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
    ProcessBuilder b = java(jars == null ? CP : classes + ":" + jars, "Agent", coordinators);
    b.command().addAll(List.of(more));
    return b;
  }

  Member member(String name, String... more) throws Exception {
    return new Member(name, agent(null, more)).joined();
  }

  Member launch(String name, ProcessBuilder b) throws Exception {
    return new Member(name, b);
  }

  final class Member {
    final Process process;
    final BufferedReader out;
    String greeting;

    Member(String name, ProcessBuilder b) throws IOException {
      process = b.redirectError(dir.resolve(name + ".log").toFile()).start();
      out = process.inputReader();
    }

    boolean admitted() throws IOException {
      if (greeting == null) greeting = String.valueOf(out.readLine());
      return greeting.equals("joined");
    }

    Member joined() throws IOException {
      need(admitted(), "member joined: " + greeting);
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

    /** Repeats a call that fails, for so long. */
    String retry(int seconds, String line) throws Exception {
      String[] r = {""};
      within(seconds, () -> !(r[0] = call(line)).startsWith("!"));
      return r[0];
    }

    String must(String line) throws Exception {
      String r = retry(30, line);
      need(!r.startsWith("!"), line + ": " + r);
      return r;
    }

    void signal(String name) {
      Rig.sh("kill -" + name + " " + process.pid());
    }

    void close() throws Exception {
      process.getOutputStream().close();
      if (!process.waitFor(20, TimeUnit.SECONDS)) process.destroyForcibly().waitFor();
    }
  }

  static String jdbc(int... ports) {
    return "jdbc:postgresql://" + at(ports) + "/postgres?user=game";
  }

  static String sql(int port, String statement) {
    try (var c = java.sql.DriverManager.getConnection(jdbc(port));
        var s = c.createStatement()) {
      return s.execute(statement) && s.getResultSet().next() ? s.getResultSet().getString(1) : "";
    } catch (java.sql.SQLException e) {
      return "!" + e.getMessage();
    }
  }

  String postgresBin =
      System.getenv()
          .getOrDefault(
              "POSTGRES_BIN", Rig.sh("ls -d /usr/lib/postgresql/*/bin 2>/dev/null | tail -n 1"));

  /**
   * A new database, or a base backup of the one on a port. It runs as nobody, since PostgreSQL
   * refuses root.
   */
  final class Postgres {
    final Path data;
    Process process;

    Postgres(Path data, int copyOf) throws Exception {
      this.data = data;
      Rig.sh("chmod 755 " + dir + "; mkdir -p -m 700 " + data + "; chown 65534 " + data);
      Ran made =
          finish(
              copyOf == 0
                  ? tool("initdb", "-U", "game", "-E", "UTF8", "--locale=C", "-N")
                  : tool(
                      "pg_basebackup",
                      "-U",
                      "game",
                      "-h",
                      "127.0.0.1",
                      "-p",
                      "" + copyOf,
                      "-c",
                      "fast",
                      "-N"));
      need(made.exit == 0, "PostgreSQL, or POSTGRES_BIN: " + made.text);
    }

    ProcessBuilder tool(String name, String... a) {
      List<String> c =
          new ArrayList<>(
              List.of(
                  "setpriv",
                  "--reuid=65534",
                  "--regid=65534",
                  "--clear-groups",
                  postgresBin + "/" + name,
                  "-D",
                  data.toString()));
      c.addAll(List.of(a));
      return new ProcessBuilder(c).directory(dir.toFile()).redirectErrorStream(true);
    }

    Postgres start(int port, String... settings) throws Exception {
      ProcessBuilder b =
          tool(
              "postgres",
              "-p",
              "" + port,
              "-k",
              "",
              "-c",
              "dynamic_shared_memory_type=mmap",
              "-c",
              "shared_memory_type=mmap");
      for (String s : settings) b.command().addAll(List.of("-c", s));
      process =
          b.redirectOutput(
                  ProcessBuilder.Redirect.appendTo(
                      dir.resolve("postgres-" + port + ".log").toFile()))
              .start();
      need(within(60, () -> sql(port, "SELECT 1").equals("1")), "PostgreSQL up");
      return this;
    }

    void stop(String signal) throws Exception {
      Rig.sh("kill -" + signal + " " + process.pid());
      process.waitFor();
    }
  }
}
