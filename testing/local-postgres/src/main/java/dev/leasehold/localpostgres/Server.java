package dev.leasehold.localpostgres;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One PostgreSQL server: its data folder, its port and its process. */
final class Server {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long POLL_MILLIS = 25;
  private static final int SEGMENT_BYTES = 16 << 20;
  private static final int PAGE_BYTES = 8192;
  private static final Set<String> NOT_BACKED_UP =
      Set.of("postmaster.pid", "pg_dynshmem", "pg_replslot", "pg_wal");

  final Path data;
  final int port;
  private final Programs programs;
  private final Launcher launcher;
  private @Nullable Process process;

  Server(Path data, int port, Programs programs, Launcher launcher) {
    this.data = data;
    this.port = port;
    this.programs = programs;
    this.launcher = launcher;
  }

  /** Starts it, and waits until it takes connections. */
  void start() throws IOException, InterruptedException {
    process =
        launcher.start(
            data.getFileName().toString(),
            programs.command("postgres", "-D", data.toString(), "-p", Integer.toString(port)));
    await("select true");
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Ends it at once with no checkpoint, so that its next start is a crash recovery. */
  void crash() throws IOException {
    stop("QUIT");
  }

  void stop(String signal) throws IOException {
    if (process != null && process.isAlive()) {
      Commands.run(programs.command("pg_ctl", "kill", signal, Long.toString(process.pid())));
      process.onExit().join();
    }
  }

  /** Waits until a query answers true. */
  void await(String query) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    SQLException failure = null;
    while (isRunning() && System.nanoTime() - deadlineNanos < 0) {
      try (Connection connection = connect();
          Statement statement = connection.createStatement()) {
        if (text(statement, query).equals("t")) {
          return;
        }
      } catch (SQLException e) {
        failure = e;
      }
      Thread.sleep(POLL_MILLIS);
    }
    throw new IOException(
        "The log of " + data.getFileName() + " may say why this is not true: " + query, failure);
  }

  /** Takes a base backup while the server runs. It holds all the log that it needs. */
  void backUp(Path to) throws IOException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      // Keeps the log from being recycled during the copy.
      text(statement, "select pg_create_physical_replication_slot('backup', true, true)");
      text(statement, "select pg_backup_start('local', true)");
      String first = text(statement, "select redo_wal_file from pg_control_checkpoint()");
      copy(data, to, NOT_BACKED_UP);
      String label = text(statement, "select labelfile from pg_backup_stop(false)");
      String last = text(statement, "select pg_walfile_name(pg_current_wal_lsn())");
      Files.writeString(to.resolve("backup_label"), label);
      for (String name : names(data.resolve("pg_wal"))) {
        if (name.endsWith(".history")
            || (name.compareTo(first) >= 0 && name.compareTo(last) <= 0)) {
          copy(data.resolve("pg_wal").resolve(name), to.resolve("pg_wal").resolve(name), Set.of());
        }
      }
      text(statement, "select pg_drop_replication_slot('backup')::text");
    } catch (SQLException e) {
      throw new IOException("Could not back up " + data, e);
    }
  }

  long databaseBytes() throws IOException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      return Long.parseLong(text(statement, "select pg_database_size(current_database())"));
    } catch (SQLException e) {
      throw new IOException("Could not measure " + data, e);
    }
  }

  List<String> vacuumAndNameNextSegments(long logBytes) throws IOException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute("vacuum analyze");
      // The very next one is left to the server, which may be making it now.
      String names =
          text(
              statement,
              ("select string_agg(pg_walfile_name(pg_current_wal_lsn() + n * %d), ' ')"
                      + " from generate_series(2::numeric, %d) n")
                  .formatted(SEGMENT_BYTES, 2 + logBytes / SEGMENT_BYTES));
      return List.of(names.split(" ", -1));
    } catch (SQLException e) {
      throw new IOException("Could not vacuum " + data, e);
    }
  }

  /**
   * Makes empty files of the log, as the server would, unless it has them already. It uses every
   * core, since a virtual machine can be slow to give one thread memory that it has never used.
   */
  void createSegments(List<String> names) {
    Path log = data.resolve("pg_wal");
    names.parallelStream().map(log::resolve).filter(Files::notExists).forEach(Server::fill);
    Programs.giveAway(log);
  }

  private static void fill(Path segment) {
    byte[] page = new byte[PAGE_BYTES];
    try (OutputStream out = Files.newOutputStream(segment, CREATE_NEW)) {
      for (int written = 0; written < SEGMENT_BYTES; written += PAGE_BYTES) {
        out.write(page);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops the server and deletes its data. */
  void wipe() throws IOException {
    crash();
    Commands.run(List.of("rm", "-rf", data.toString()));
  }

  /** Copies a tree whose files may vanish meanwhile, as the log's replay allows. */
  static void copy(Path from, Path to, Set<String> leftEmpty) throws IOException {
    boolean skipped = leftEmpty.contains(from.getFileName().toString());
    if (Files.isDirectory(from)) {
      Files.createDirectory(
          to, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      for (String name : skipped ? List.<String>of() : names(from)) {
        copy(from.resolve(name), to.resolve(name), leftEmpty);
      }
    } else if (!skipped) {
      try {
        Files.copy(from, to);
      } catch (NoSuchFileException dropped) {
        // The log says that it was dropped.
      }
    }
  }

  private static List<String> names(Path folder) {
    String[] names = folder.toFile().list();
    return names == null ? List.of() : List.of(names);
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres");
  }

  private static String text(Statement statement, String query) throws SQLException {
    try (ResultSet result = statement.executeQuery(query)) {
      result.next();
      return String.valueOf(result.getString(1));
    }
  }
}
