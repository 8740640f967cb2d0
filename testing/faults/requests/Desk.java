import dev.leasehold.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A coordinator and two shards of one server each, as processes of their own on loopback. With the
 * argument "postgres" the store is Debian's PostgreSQL, behind one gateway.
 */
final class Desk {
  static final int COORDINATOR = 7400;
  static final String CP = System.getProperty("java.class.path");

  final Path dir = Files.createTempDirectory("desk");
  final Map<Integer, Process> servers = new ConcurrentHashMap<>();
  final List<String> args;
  final boolean control, postgres;

  /** The shards' ports, or the gateway's. */
  final int[] store;

  /** What the servers and the commands run on. */
  String jars;

  interface Scenario {
    boolean showsBug(Desk desk) throws Exception;
  }

  private Desk(String[] given) throws IOException {
    args = List.of(given);
    control = args.contains("control");
    postgres = args.contains("postgres");
    store = postgres ? new int[] {7500} : new int[] {7500, 7510};
  }

  /** The settings are lines of the cluster file. */
  static void run(String[] args, Scenario scenario, String... settings) {
    runFrom(CP, args, scenario, settings);
  }

  /** The same on a release's servers, which the scenario may {@linkplain #upgrade upgrade}. */
  static void runFrom(String jars, String[] args, Scenario scenario, String... settings) {
    int exit = 2;
    try {
      Desk desk = new Desk(args);
      desk.jars = jars;
      desk.up(settings);
      exit = scenario.showsBug(desk) ? 1 : 0;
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

  ProcessBuilder command(String name, String... words) {
    List<String> line =
        new ArrayList<>(List.of("java", "-Xmx2g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    line.addAll(
        List.of("-cp", jars, "dev.leasehold.server.Main", name, "--config", dir + "/c.properties"));
    line.addAll(List.of(words));
    return new ProcessBuilder(line).redirectErrorStream(true);
  }

  String cli(String name, String... words) throws Exception {
    Process p = command(name, words).start();
    return new String(p.getInputStream().readAllBytes()).trim() + " [exit " + p.waitFor() + "]";
  }

  void set(String line) throws IOException {
    Path file = dir.resolve("c.properties");
    Files.writeString(
        file,
        Files.readString(file).replaceAll("(?m)^" + line.split("=")[0] + ".*$", "")
            + "\n"
            + line
            + "\n");
  }

  /** Runs one of PostgreSQL's programs, which do not run as root. */
  void pg(String command) throws Exception {
    String bin = Rig.sh("ls -d /usr/lib/postgresql/*/bin | sort -V | tail -n 1");
    String line =
        "setpriv --reuid nobody --regid nogroup --clear-groups env LC_ALL=C " + bin + "/" + command;
    need(
        new ProcessBuilder("sh", "-c", line + " >/dev/null")
                .directory(dir.toFile())
                .start()
                .waitFor()
            == 0,
        command);
  }

  void startPostgres() throws Exception {
    pg(
        "pg_ctl -w -D pg -l pg.log -o '-h 127.0.0.1 -k \"\" -c dynamic_shared_memory_type=mmap' start");
  }

  private void up(String[] settings) throws Exception {
    ProcessBuilder init = command("init", "--coordinators", at(COORDINATOR));
    for (int port : store)
      init.command().addAll(List.of(postgres ? "--gateways" : "--shard", at(port)));
    need(init.start().waitFor() == 0, "init");
    for (String line : settings) set(line);
    if (postgres) {
      Rig.sh("chmod 777 " + dir);
      pg("initdb -D pg -U postgres -A trust -E UTF8 --no-locale --no-sync");
      startPostgres();
    }
    launch(COORDINATOR);
    start(store);
    awaitReady(COORDINATOR);
  }

  /** Stops every server, and starts them all on this release. */
  void upgrade() throws Exception {
    servers.values().forEach(Process::destroy);
    for (Process server : servers.values()) server.waitFor();
    jars = CP;
    launch(COORDINATOR);
    start(store);
    awaitReady(COORDINATOR);
  }

  void start(int... ports) throws Exception {
    for (int port : ports) launch(port);
    for (int port : ports) awaitReady(port);
  }

  private void launch(int port) throws IOException {
    String keeps =
        postgres && port != COORDINATOR
            ? "--postgres=jdbc:postgresql://127.0.0.1:5432/postgres?user=postgres"
            : "--data=" + dir + "/data-" + port;
    servers.put(
        port,
        command("server", "--listen", at(port), keeps)
            .redirectOutput(dir.resolve(port + ".log").toFile())
            .start());
  }

  private void awaitReady(int port) throws Exception {
    Path log = dir.resolve(port + ".log");
    within(
        90,
        () ->
            !servers.get(port).isAlive()
                || Files.readString(log).lines().anyMatch(l -> l.startsWith("ready")));
    need(
        Files.readString(log).lines().anyMatch(l -> l.startsWith("ready")),
        "server " + port + ": " + Files.readString(log));
  }

  void kill(int... ports) throws Exception {
    for (int port : ports) servers.get(port).destroyForcibly().waitFor();
  }

  void signal(String name, int... ports) {
    for (int port : ports)
      need(Rig.sh("kill -" + name + " " + servers.get(port).pid()).isEmpty(), name);
  }

  LeaseholdBuilder member(Procedure<?, ?>... procedures) {
    return Leasehold.builder().coordinators(at(COORDINATOR)).register(procedures);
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
