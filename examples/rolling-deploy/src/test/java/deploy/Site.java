package deploy;

import static java.nio.file.attribute.PosixFilePermissions.fromString;

import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What docs/deploying.md sets up: three coordinators from the archive, and PostgreSQL, with TLS.
 */
final class Site implements AutoCloseable {
  /** One process of the game service. */
  record Instance(String name, Process process, int port) {}

  private static final Path ARCHIVE =
      Path.of("../../leasehold-server/target/leasehold-server-0.13.0.tar.gz").toAbsolutePath();

  private final Machine machine;
  private final LocalPostgres postgres;

  Site(Machine machine) throws IOException, InterruptedException {
    this.machine = machine;
    machine.run("unpack", "tar", "-xzf", ARCHIVE.toString(), "--strip-components=1");
    String leasehold = machine.folder.resolve("bin/leasehold").toString();

    List<String> coordinators =
        Stream.generate(() -> "127.0.0.1:" + Ports.reserve()).limit(3).toList();
    machine.run("certs", leasehold, "certs", "--out", "tls");
    machine.run(
        "init",
        leasehold,
        "init",
        "--config=cluster.properties",
        "--coordinators=" + String.join(",", coordinators),
        "--tls-cert=tls/tls.crt",
        "--tls-key=tls/tls.key",
        "--tls-ca=tls/ca.crt");
    for (int i = 0; i < coordinators.size(); i++) {
      machine.start(
          "coordinator-" + i,
          List.of(
              leasehold,
              "server",
              "--config=cluster.properties",
              "--listen=" + coordinators.get(i),
              "--data=data-" + i));
    }

    machine.run("database-certs", leasehold, "certs", "--out", "database-tls");
    // Under root, PostgreSQL runs as another user, who must reach its folder.
    Files.setPosixFilePermissions(machine.folder, fromString("rwxr-xr-x"));
    postgres = LocalPostgres.start(machine.folder.resolve("postgres"), 1, List.of(), machine);
    Files.writeString(
        machine.folder.resolve("application.properties"),
        """
        leasehold.coordinators=%s
        leasehold.tls.certificate=tls/tls.crt
        leasehold.tls.key=tls/tls.key
        leasehold.tls.authority=tls/ca.crt
        leasehold.postgres.url=jdbc:postgresql://127.0.0.1:%d/game?sslmode=verify-ca&sslrootcert=database-tls/ca.crt
        leasehold.postgres.username=game
        leasehold.postgres.password=a+b&c=d e
        """
            .formatted(String.join(",", coordinators), postgres.primaryPort()));
  }

  /** Makes the service's database, which admits it only over TLS and with its password. */
  void createDatabase() throws IOException, SQLException {
    try (Connection admin = DriverManager.getConnection(postgres.url())) {
      ResultSet shown = admin.createStatement().executeQuery("show data_directory");
      shown.next();
      Path data = Path.of(shown.getString(1));
      for (String kind : List.of(".crt", ".key")) {
        Path copy =
            Files.copy(
                machine.folder.resolve("database-tls/tls" + kind), data.resolve("server" + kind));
        Files.setOwner(copy, Files.getOwner(data));
      }
      Files.writeString(
          data.resolve("pg_hba.conf"),
          "host all postgres 127.0.0.1/32 trust\nhostssl game game 127.0.0.1/32 scram-sha-256\n");
      for (String sql :
          List.of(
              "create user game password 'a+b&c=d e'",
              "create database game owner game",
              "alter system set ssl = on",
              "select pg_reload_conf()")) {
        admin.createStatement().execute(sql);
      }
    }
  }

  Instance start(String name, Path jar, String... settings) throws IOException {
    int port = Ports.reserve();
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(
            List.of(
                java,
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-jar",
                jar.toAbsolutePath().toString(),
                "--server.port=" + port));
    command.addAll(List.of(settings));
    return new Instance(name, machine.start(name, command), port);
  }

  /** Runs {@code leasehold tokens}, and returns the last line that it printed. */
  String tokens(String arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(machine.folder + "/bin/leasehold", "tokens"));
    command.addAll(List.of(arguments.split(" ")));
    command.addAll(List.of("--config=cluster.properties", "--postgres=" + postgres.url("game")));
    machine.run("tokens", command.toArray(String[]::new));
    List<String> lines = Files.readAllLines(machine.log("tokens"));
    return lines.get(lines.size() - 1);
  }

  /** Returns a table's JSON by key, read from the database with plain SQL. */
  Map<String, String> stored(String table) throws SQLException {
    try (Connection connection = DriverManager.getConnection(postgres.url("game"))) {
      PreparedStatement query =
          connection.prepareStatement(
              "select key, value::text from leasehold.entries where table_name = ?");
      query.setString(1, table);
      ResultSet rows = query.executeQuery();
      Map<String, String> values = new HashMap<>();
      while (rows.next()) {
        values.put(rows.getString(1), rows.getString(2));
      }
      return values;
    }
  }

  @Override
  public void close() throws IOException {
    postgres.close();
  }
}
