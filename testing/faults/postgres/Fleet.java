import dev.leasehold.localpostgres.*;
import java.io.*;
import java.nio.file.*;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A coordinator and gateways as processes of their own, on loopback, and helpers for PostgreSQL.
 */
class Fleet {
  static final String COORDINATOR = "127.0.0.1:7400";
  final Path dir;
  final Process[] gateways;
  Process coordinator;

  Fleet(int gatewayCount, String... config) throws Exception {
    dir = folder("fleet");
    gateways = new Process[gatewayCount];
    List<String> init = new ArrayList<>(List.of("init", "--coordinators", COORDINATOR));
    StringJoiner all = new StringJoiner(",");
    for (int i = 0; i < gatewayCount; i++) all.add(gateway(i));
    if (gatewayCount > 0) init.addAll(List.of("--gateways", all.toString()));
    cli(init.toArray(String[]::new));
    Path file = dir.resolve("c.properties");
    for (String c : config)
      Files.writeString(
          file,
          Files.readString(file).replaceAll("(?m)^" + c.split("=")[0] + ".*$", "")
              + "\n"
              + c
              + "\n");
    startCoordinator();
  }

  /** Runs a program's body. Exits 1 if it returns true, 0 if false, and 2 if it throws. */
  static void run(Callable<Boolean> body) {
    int status;
    try {
      status = body.call() ? 1 : 0;
    } catch (Throwable e) {
      e.printStackTrace();
      status = 2;
    }
    Rig.say(status == 1 ? "FAULT" : status == 0 ? "no fault" : "could not run");
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(status);
  }

  static Path folder(String name) throws IOException {
    Path made = Files.createTempDirectory(name);
    Rig.sh("chmod 755 " + made);
    return made;
  }

  static LocalPostgres postgres(int servers, String... settings) throws Exception {
    Path home = folder("pg");
    return LocalPostgres.start(home, servers, List.of(settings), Launcher.loggingTo(home));
  }

  static String gateway(int i) {
    return "127.0.0.1:" + (7500 + 10 * i);
  }

  void startCoordinator() throws Exception {
    coordinator =
        server(
            "coordinator",
            null,
            "--listen",
            COORDINATOR,
            "--data",
            dir + "/data",
            "--http",
            "9400");
    for (long end = Rig.now() + 90_000; Rig.http(0, "/ready") == null; Rig.sleep(50))
      if (Rig.now() > end || !coordinator.isAlive())
        throw new IllegalStateException("no coordinator: " + log("coordinator"));
  }

  Process startGateway(int i, String url) throws Exception {
    return gateways[i] =
        server("gateway" + i, url, "--listen", gateway(i), "--http", "" + (9401 + i));
  }

  boolean isReady(int i) {
    return Rig.http(1 + i, "/ready") != null;
  }

  /** Returns false if the gateway has stopped instead, or is not ready in time. */
  boolean awaitGateway(int i, int seconds) {
    for (long end = Rig.now() + seconds * 1000L;
        Rig.now() < end && gateways[i].isAlive();
        Rig.sleep(10)) if (isReady(i)) return true;
    return false;
  }

  void up(int i, String url) throws Exception {
    startGateway(i, url);
    if (!awaitGateway(i, 90)) throw new IllegalStateException("no gateway: " + log("gateway" + i));
  }

  private Process server(String name, String url, String... arguments) throws IOException {
    List<String> c =
        new ArrayList<>(
            List.of(
                Rig.JAVA,
                "-XX:+UseZGC",
                "-Xmx1g",
                "-cp",
                Rig.CP,
                "dev.leasehold.server.Main",
                "server",
                "--config",
                dir + "/c.properties"));
    c.addAll(List.of(arguments));
    ProcessBuilder b = new ProcessBuilder(c);
    if (url != null) b.environment().put("LEASEHOLD_POSTGRES_URL", url);
    return b.redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(name + ".log").toFile()))
        .start();
  }

  String log(String name) {
    return Rig.sh("grep -v '^\\s' " + dir + "/" + name + ".log | tail -n 6 | cut -c1-330");
  }

  /** Returns a command's output and its exit status. */
  String cli(String... a) throws Exception {
    List<String> c =
        new ArrayList<>(
            List.of(
                Rig.JAVA,
                "-cp",
                Rig.CP,
                "dev.leasehold.server.Main",
                a[0],
                "--config",
                dir + "/c.properties"));
    c.addAll(List.of(a).subList(1, a.length));
    Process p = new ProcessBuilder(c).redirectErrorStream(true).start();
    return new String(p.getInputStream().readAllBytes()).trim() + " [exit " + p.waitFor() + "]";
  }

  /** Runs statements, and returns the first value of the last result, if there is one. */
  static String sql(String url, String... statements) throws SQLException {
    try (Connection c = DriverManager.getConnection(url);
        Statement s = c.createStatement()) {
      String value = null;
      for (String each : statements)
        if (s.execute(each))
          try (ResultSet r = s.getResultSet()) {
            value = r.next() ? r.getString(1) : null;
          }
      return value;
    }
  }
}
