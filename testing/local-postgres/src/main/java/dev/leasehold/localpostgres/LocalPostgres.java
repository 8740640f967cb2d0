package dev.leasehold.localpostgres;

import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * PostgreSQL on loopback, perhaps with a synchronous standby, and the faults that it can have. It
 * syncs every commit, and trusts every local connection. Its calls come from one thread at a time.
 */
public final class LocalPostgres implements AutoCloseable {
  private static final String SETTINGS =
      """
      listen_addresses = '127.0.0.1'
      unix_socket_directories = ''
      dynamic_shared_memory_type = mmap
      """;

  private final Programs programs;
  private final List<Server> servers = new ArrayList<>();
  private int primary;

  private LocalPostgres(Programs programs) {
    this.programs = programs;
  }

  /**
   * Creates a database, and returns once it takes commits.
   *
   * @param folder for its files, which the caller deletes. Under root the server runs as {@code
   *     nobody}, who must be able to reach it.
   * @param servers 1, or 2 to have a synchronous standby
   * @param settings lines for {@code postgresql.conf}
   */
  public static LocalPostgres start(
      Path folder, int servers, List<String> settings, Launcher launcher)
      throws IOException, InterruptedException {
    LocalPostgres postgres = new LocalPostgres(new Programs(folder));
    for (int i = 0; i < servers; i++) {
      Path data = folder.toAbsolutePath().resolve("postgres-" + i);
      postgres.servers.add(new Server(data, Ports.reserve(), postgres.programs, launcher));
    }
    try {
      postgres.create(settings);
      return postgres;
    } catch (IOException | UncheckedIOException | InterruptedException e) {
      postgres.close();
      throw e;
    }
  }

  private void create(List<String> settings) throws IOException, InterruptedException {
    String data = primary().data.toString();
    Commands.run(
        programs.command(
            "initdb",
            "-D",
            data,
            "-U",
            "postgres",
            "-A",
            "trust",
            "-E",
            "UTF8",
            "--no-locale",
            "--no-sync"));
    String standby =
        hasStandby() ? "synchronous_standby_names = 'walreceiver'\nwal_keep_size = 1GB\n" : "";
    Files.writeString(
        primary().data.resolve("postgresql.conf"),
        SETTINGS + standby + String.join("\n", settings) + "\n",
        StandardOpenOption.APPEND);
    startWithNewStandby();
  }

  /** Returns the JDBC URL of the database {@code postgres}, on whichever server is primary. */
  public String url() {
    return url("postgres");
  }

  /**
   * Returns the JDBC URL of a database, on whichever server is primary.
   *
   * <p>The driver skips a host that has refused anyone in this JVM within {@code
   * hostRecheckSeconds}. With 0 that still covers the present millisecond, so the time is negative.
   */
  public String url(String database) {
    List<String> hosts = servers.stream().map(server -> "127.0.0.1:" + server.port).toList();
    return "jdbc:postgresql://%s/%s?user=postgres&targetServerType=primary&hostRecheckSeconds=-86400"
        .formatted(String.join(",", hosts), database);
  }

  /** Returns the port of the server that is primary now. */
  public int primaryPort() {
    return primary().port;
  }

  /** Returns the port of the server that is the standby now. */
  public int standbyPort() {
    return standby().port;
  }

  /** Returns the size of the database {@code postgres}. */
  public long bytes() throws IOException {
    return primary().databaseBytes();
  }

  /**
   * Vacuums, and makes the files for that many more bytes of log. A server in long use reuses its
   * old ones, but a new one must fill and sync each while all commits wait.
   */
  public void settle(long logBytes) throws IOException {
    List<String> segments = primary().vacuumAndNameNextSegments(logBytes);
    for (Server server : servers) {
      server.createSegments(segments);
    }
  }

  /** Crashes the primary, starts it again, and waits for its recovery. */
  public void restart() throws IOException, InterruptedException {
    primary().crash();
    primary().start();
  }

  /** Shuts the primary down in order, and starts it again. */
  public void restartInOrder() throws IOException, InterruptedException {
    primary().stop("INT");
    primary().start();
  }

  /** Crashes the standby. Commits then wait for it. */
  public void stopStandby() throws IOException {
    standby().crash();
  }

  /** Starts the standby again, and waits until it has caught up. */
  public void startStandby() throws IOException, InterruptedException {
    standby().start();
    primary().await("select count(*) > 0 from pg_stat_replication where state = 'streaming'");
  }

  /**
   * Crashes the primary for good, promotes the standby with only the log that it has received, and
   * gives it a new standby. Commits wait until that one has caught up.
   */
  public void promoteStandby() throws IOException, InterruptedException {
    Server promoted = standby();
    primary().crash();
    primary = servers.indexOf(promoted);
    if (!promoted.isRunning()) {
      promoted.start();
    }
    promoted.await("select not pg_is_in_recovery() or pg_promote()");
    replaceStandby();
  }

  /**
   * Promotes the standby and leaves the primary running, as a failover does that cannot reach it.
   * Returns a connection to the promoted server. {@link #promoteStandby} finishes the failover.
   */
  public Connection promoteStandbyBesidePrimary()
      throws IOException, InterruptedException, SQLException {
    standby().await("select not pg_is_in_recovery() or pg_promote()");
    return standby().connect();
  }

  /** Makes the standby anew from the primary's files, while the primary is shut down. */
  public void cloneStandbyFromStoppedPrimary() throws IOException, InterruptedException {
    standby().wipe();
    primary().stop("INT");
    Server.copy(primary().data, standby().data, Set.of());
    primary().start();
    startNewStandby();
  }

  /** Shuts the standby down in order, and starts it as a second primary, with no promotion. */
  public void restartStandbyAsPrimary() throws IOException, InterruptedException {
    standby().stop("INT");
    Files.deleteIfExists(standby().data.resolve("standby.signal"));
    standby().start();
  }

  /** Takes a base backup into a new folder, while the database runs. */
  public void backUp(Path to) throws IOException {
    primary().backUp(to);
  }

  /** Replaces the whole database by a backup. */
  public void restore(Path backup) throws IOException, InterruptedException {
    for (Server server : servers) {
      server.wipe();
    }
    Server.copy(backup, primary().data, Set.of());
    Programs.giveAway(primary().data);
    startWithNewStandby();
  }

  private void startWithNewStandby() throws IOException, InterruptedException {
    primary().start();
    if (hasStandby()) {
      replaceStandby();
    }
  }

  private void replaceStandby() throws IOException, InterruptedException {
    standby().wipe();
    primary().backUp(standby().data);
    startNewStandby();
  }

  private void startNewStandby() throws IOException, InterruptedException {
    Path data = standby().data;
    Files.createFile(data.resolve("standby.signal"));
    Files.writeString(
        data.resolve("postgresql.auto.conf"),
        "primary_conninfo = 'host=127.0.0.1 user=postgres port="
            + primary().port
            + "'\n"
            + "wal_retrieve_retry_interval = 100ms\n");
    Programs.giveAway(data);
    startStandby();
  }

  private boolean hasStandby() {
    return servers.size() > 1;
  }

  private Server primary() {
    return servers.get(primary);
  }

  private Server standby() {
    if (!hasStandby()) {
      throw new IllegalStateException("This PostgreSQL was started without a standby");
    }
    return servers.get(1 - primary);
  }

  /** Stops the servers. */
  @Override
  public void close() throws IOException {
    for (Server server : servers) {
      server.crash();
    }
  }
}
