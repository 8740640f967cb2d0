package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.Programs;
import dev.leasehold.processes.Ports;
import dev.leasehold.testkit.StoreClient;
import dev.leasehold.testkit.StoreContract;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The pool is in transaction mode, and takes turns between server connections that it resets. */
@EnabledIf(value = "isInstalled", disabledReason = "needs Debian's package pgbouncer")
class PgBouncerContractTest extends StoreContract {
  @RegisterExtension static final TestServer SERVER = new TestServer();
  private static final Path PROGRAM = Path.of("/usr/sbin/pgbouncer");
  private static Process pgBouncer;
  private static int port;

  static boolean isInstalled() {
    return Files.isExecutable(PROGRAM);
  }

  @BeforeAll
  static void startPgBouncer() throws Exception {
    port = Ports.reserve();
    Path users = Files.writeString(SERVER.folder.resolve("users"), "\"postgres\" \"\"\n");
    Path settings =
        Files.writeString(
            SERVER.folder.resolve("pgbouncer.ini"),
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
            server_reset_query_always = 1
            """
                .formatted(SERVER.postgres.primaryPort(), Ports.reserve(), port, users));
    pgBouncer =
        Launcher.loggingTo(SERVER.folder)
            .start("pgbouncer", Programs.unprivileged(PROGRAM.toString(), settings.toString()));
    Path log = SERVER.folder.resolve("pgbouncer.log");
    TestServer.await(() -> !pgBouncer.isAlive() || Files.readString(log).contains("process up"));
  }

  @AfterAll
  static void stopPgBouncer() throws InterruptedException {
    pgBouncer.destroyForcibly().waitFor();
  }

  @Test
  void aDatabaseThatIsAwayBehindThePoolIsWaitedFor() {
    String url = "jdbc:postgresql://127.0.0.1:" + port + "/away?user=postgres";

    assertThatThrownBy(() -> SERVER.connect(PostgresStore.at(url)))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Override
  protected StoreClient connect(Duration retention) {
    String url = "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
    return SERVER.connect(PostgresStore.at(url), retention);
  }
}
