package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.testkit.StoreClient;
import dev.leasehold.testkit.StoreContract;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The pool is in transaction mode, and takes turns between server connections that it resets. */
@EnabledIf(
    value = "dev.leasehold.postgres.PgBouncer#isInstalled",
    disabledReason = "needs Debian's package pgbouncer")
class PgBouncerContractTest extends StoreContract {
  @RegisterExtension static final TestServer SERVER = new TestServer();
  private static PgBouncer pool;
  private static PgBouncer standbyPool;

  @BeforeAll
  static void startPgBouncer() throws Exception {
    pool =
        PgBouncer.before(
            SERVER.folder, SERVER.postgres.primaryPort(), "server_reset_query_always = 1");
    standbyPool =
        PgBouncer.before(
            SERVER.folder, SERVER.postgres.standbyPort(), "server_reset_query_always = 1");
  }

  @AfterAll
  static void stopPgBouncer() {
    pool.close();
    standbyPool.close();
  }

  @Test
  void aDatabaseThatIsAwayBehindThePoolIsWaitedFor() {
    String url = "jdbc:postgresql://127.0.0.1:" + pool.port() + "/away?user=postgres";

    assertThatThrownBy(() -> SERVER.connect(PostgresStore.at(url)))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Override
  protected StoreClient connect(Duration retention) {
    String url =
        "jdbc:postgresql://127.0.0.1:"
            + pool.port()
            + ",127.0.0.1:"
            + standbyPool.port()
            + "/postgres?user=postgres";
    return SERVER.connect(PostgresStore.at(url), retention);
  }
}
