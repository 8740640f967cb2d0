package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a pooler says of its server, or does with a statement, is not taken on trust. */
@Timeout(180)
@EnabledIf(
    value = "dev.leasehold.postgres.PgBouncer#isInstalled",
    disabledReason = "needs Debian's package pgbouncer")
class PoolerTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String URL = "jdbc:postgresql://127.0.0.1:%s/postgres?user=postgres";

  @Test
  void withAPoolBeforeEachHostWritesResumeAfterEachPromotion() throws Exception {
    try (PgBouncer first =
            PgBouncer.before(
                SERVER.folder, SERVER.postgres.primaryPort(), "server_login_retry = 1");
        PgBouncer second =
            PgBouncer.before(
                SERVER.folder, SERVER.postgres.standbyPort(), "server_login_retry = 1")) {
      // The second pool learns its greeting while its server is a standby.
      DriverManager.getConnection(URL.formatted(second.port())).close();
      String url = URL.formatted(first.port() + ",127.0.0.1:" + second.port());
      TestMember member =
          new TestMember(SERVER.connect(PostgresStore.at(url + "&targetServerType=primary")));
      member.create("ada", "1");

      for (long version = 2; version <= 3; version++) {
        SERVER.postgres.promoteStandby();
        assertThat(member.commit(write("ada", 1, version, "more")).get()).isTrue();
      }
    }
  }

  @Test
  void statementsArePreparedBehindAPoolOnlyIfTheUrlAsks() throws Exception {
    try (PgBouncer pool =
        PgBouncer.before(SERVER.folder, SERVER.postgres.primaryPort(), "pool_mode = session")) {
      assertThat(prepares(SERVER.postgres.url())).isTrue();
      assertThat(prepares(URL.formatted(pool.port()))).isFalse();
      assertThat(prepares(URL.formatted(pool.port()) + "&prepareThreshold=5")).isTrue();
    }
  }

  /** Whether a gateway's connection leaves named statements in the server. */
  private static boolean prepares(String url) throws Exception {
    JdbcUrl parsed = new JdbcUrl(url);
    try (Session session =
        new Session(new Database(Primary.among(parsed.hosts, parsed.settings()), "", true))) {
      long named = 0;
      for (int i = 0; i < 10; i++) {
        named = session.query(Long.class, "select count(*) from pg_prepared_statements");
      }
      return named > 0;
    }
  }
}
