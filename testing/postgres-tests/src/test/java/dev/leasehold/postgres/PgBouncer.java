package dev.leasehold.postgres;

import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.Programs;
import dev.leasehold.processes.Ports;
import java.nio.file.Files;
import java.nio.file.Path;

/** A pool in transaction mode, which takes turns between its server connections. */
record PgBouncer(Process process, int port) implements AutoCloseable {
  private static final Path PROGRAM = Path.of("/usr/sbin/pgbouncer");

  static boolean isInstalled() {
    return Files.isExecutable(PROGRAM);
  }

  /** Its database {@code postgres} is on that port, and {@code away} has no server. */
  static PgBouncer before(Path folder, int serverPort, String moreSettings) throws Exception {
    int port = Ports.reserve();
    String name = "pgbouncer-" + port;
    Path users = Files.writeString(folder.resolve("users"), "\"postgres\" \"\"\n");
    Path settings =
        Files.writeString(
            folder.resolve(name + ".ini"),
            """
            [databases]
            postgres = host=127.0.0.1 port=%d
            away = host=127.0.0.1 port=%d
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = trust
            auth_file = %s
            pool_mode = transaction
            default_pool_size = 2
            client_login_timeout = 3
            server_round_robin = 1
            %s
            """
                .formatted(serverPort, Ports.reserve(), port, users, moreSettings));
    Process process =
        Launcher.loggingTo(folder)
            .start(name, Programs.unprivileged(PROGRAM.toString(), settings.toString()));
    Path log = folder.resolve(name + ".log");
    TestServer.await(() -> !process.isAlive() || Files.readString(log).contains("process up"));
    return new PgBouncer(process, port);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
