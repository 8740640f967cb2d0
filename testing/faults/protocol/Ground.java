import dev.leasehold.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A coordinator and a store, as processes of their own on loopback. The store is two shards of one
 * server each or, with the argument {@code postgres}, Debian's PostgreSQL behind a gateway.
 */
final class Ground {
  static final String COORDINATOR = "127.0.0.1:7400";
  static final String CP = System.getProperty("java.class.path");

  final Path dir = Files.createTempDirectory("ground");
  final Map<Integer, Process> servers = new HashMap<>();
  final List<String> args;
  final boolean control;
  final boolean postgres;

  interface Scenario {
    boolean showsBug(Ground ground) throws Exception;
  }

  private Ground(String[] given) throws IOException {
    args = List.of(given);
    control = args.contains("control");
    postgres = args.contains("postgres");
  }

  /** Exits 1 if the scenario returns true, 0 if false, and 2 if it throws. */
  static void run(String[] args, Scenario scenario, String... config) {
    int exit = 2;
    Ground ground = null;
    try {
      ground = new Ground(args);
      ground.up(config);
      exit = scenario.showsBug(ground) ? 1 : 0;
    } catch (Throwable e) {
      e.printStackTrace();
    }
    if (ground != null && ground.args.contains("logs"))
      System.out.println(Rig.sh("tail -n 25 " + ground.dir + "/*.log | cut -c1-300"));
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

  int option(String name, int otherwise) {
    for (String a : args)
      if (a.startsWith(name + "=")) return Integer.parseInt(a.substring(name.length() + 1));
    return otherwise;
  }

  static ProcessBuilder java(String main, String... words) {
    List<String> line = new ArrayList<>(List.of("java", "-Xmx2g", "-cp", CP, main));
    line.addAll(List.of(words));
    return new ProcessBuilder(line).redirectErrorStream(true);
  }

  ProcessBuilder command(String name, String... words) {
    ProcessBuilder b = java("dev.leasehold.server.Main", name, "--config", dir + "/c.properties");
    b.command().addAll(List.of(words));
    b.environment()
        .put("LEASEHOLD_POSTGRES_URL", "jdbc:postgresql://127.0.0.1:5432/postgres?user=postgres");
    if (!postgres) b.environment().remove("LEASEHOLD_POSTGRES_URL");
    return b;
  }

  /** Returns a command's output and its exit status. */
  String cli(String name, String... words) throws Exception {
    Process p = command(name, words).start();
    p.getOutputStream().close();
    return new String(p.getInputStream().readAllBytes()).trim() + " [exit " + p.waitFor() + "]";
  }

  private void up(String... config) throws Exception {
    Rig.sh("chmod 777 " + dir);
    String[] layout =
        postgres
            ? new String[] {"--coordinators", COORDINATOR, "--gateways", "127.0.0.1:7410"}
            : new String[] {
              "--coordinators",
              COORDINATOR,
              "--shard",
              "127.0.0.1:7410",
              "--shard",
              "127.0.0.1:7420"
            };
    need(command("init", layout).start().waitFor() == 0, "init");
    Path file = dir.resolve("c.properties");
    for (String c : config)
      Files.writeString(
          file,
          Files.readString(file).replaceAll("(?m)^" + c.split("=")[0] + ".*$", "")
              + "\n"
              + c
              + "\n");
    if (postgres) {
      if (args.contains("hardship"))
        need(
            Rig.sh(
                    "mkdir %1$s/pg && mount -t tmpfs -o size=900m,uid=65534,mode=700 tmpfs %1$s/pg"
                        .formatted(dir))
                .isEmpty(),
            "a small disk");
      pg("initdb -D pg -U postgres -A trust -E UTF8 --no-locale --no-sync");
      Files.writeString(
          dir.resolve("pg/postgresql.conf"),
          "listen_addresses = '127.0.0.1'\nunix_socket_directories = ''\n"
              + "dynamic_shared_memory_type = mmap\nlog_min_error_statement = panic\n",
          StandardOpenOption.APPEND);
      startPostgres();
      start(7400, 7410);
    } else {
      start(7400, 7410, 7420);
    }
  }

  void startPostgres() {
    pg("pg_ctl -w -D pg -l pg.log start");
  }

  /** Runs one of PostgreSQL's programs, which do not run as root. */
  String pg(String command) {
    String bin = Rig.sh("ls -d /usr/lib/postgresql/*/bin | sort -V | tail -n 1");
    return Rig.sh(
        "cd %s && setpriv --reuid nobody --regid nogroup --clear-groups env HOME=%1$s LC_ALL=C PGHOST=127.0.0.1 PGUSER=postgres %s/%s"
            .formatted(dir, bin, command));
  }

  String sql(String statement) {
    return pg("psql -XAt -c \"" + statement + "\"");
  }

  void start(int... ports) throws Exception {
    for (int port : ports) {
      ProcessBuilder b =
          command(
              "server",
              "--listen",
              "127.0.0.1:" + port,
              "--http",
              "" + (9400 + (port - 7400) / 10));
      if (!postgres || port == 7400) b.command().addAll(List.of("--data", dir + "/data-" + port));
      if (port == 7400) b.environment().remove("LEASEHOLD_POSTGRES_URL");
      b.command().add(1, "-XX:+ExitOnOutOfMemoryError");
      b.redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(port + ".log").toFile()));
      servers.put(port, b.start());
    }
    for (int port : ports)
      need(within(90, () -> Rig.http((port - 7400) / 10, "/ready") != null), port + " ready");
  }

  void kill(int port) throws Exception {
    servers.get(port).destroyForcibly().waitFor();
  }

  static void signal(String name, Process process) {
    need(Rig.sh("kill -" + name + " " + process.pid()).isEmpty(), name);
  }

  static LeaseholdBuilder member(Procedure<?, ?>... procedures) {
    return Leasehold.builder().coordinators(COORDINATOR).register(procedures);
  }

  /** Returns a call's result as text, or "!" and its exception. */
  static String outcome(Callable<?> call) {
    try {
      return String.valueOf(call.call());
    } catch (Throwable e) {
      while (e instanceof CompletionException || e instanceof ExecutionException) e = e.getCause();
      String text = ("!" + e.getClass().getSimpleName() + ": " + e.getMessage()).replace('\n', ' ');
      return text.substring(0, Math.min(300, text.length()));
    }
  }
}
