package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.ds.PGSimpleDataSource;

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

  @Test
  void aMembersStatementsArePreparedUnlessAPoolIsBetween() throws Exception {
    try (PgBouncer pool =
        PgBouncer.before(SERVER.folder, SERVER.postgres.primaryPort(), "pool_mode = session")) {
      PostgresStore pooled = PostgresStore.from(source(URL.formatted(pool.port())));

      assertThat(prepares(PostgresStore.at(SERVER.postgres.url()))).isTrue();
      assertThat(prepares(PostgresStore.from(source(SERVER.postgres.url())))).isTrue();
      assertThat(prepares(pooled)).isFalse();
      assertThat(prepares(PostgresStore.at(URL.formatted(pool.port())).preparingStatements()))
          .isFalse();
      assertThat(prepares(pooled.preparingStatements())).isTrue();
    }
  }

  @Test
  void theServerDropsAVanishedClientWithinAMinuteUnlessItIsSetOtherwise() throws Exception {
    String direct = URL.formatted(SERVER.postgres.primaryPort());
    try (PgBouncer pool =
        PgBouncer.before(SERVER.folder, SERVER.postgres.primaryPort(), "pool_mode = session")) {
      assertThat(keepAlive(direct)).isEqualTo("30 10 3 60000");
      assertThat(keepAlive(direct + "&options=-c%20tcp_keepalives_idle=300")).startsWith("300 10");
      assertThat(keepAlive(URL.formatted(pool.port()))).doesNotStartWith("30 ");
    }
  }

  private static String keepAlive(String url) throws Exception {
    try (Session session = new Session(PostgresStore.at(url).database())) {
      return session.query(
          String.class,
          "select concat_ws(' ', current_setting('tcp_keepalives_idle'),"
              + " current_setting('tcp_keepalives_interval'), current_setting('tcp_keepalives_count'),"
              + " current_setting('tcp_user_timeout'))");
    }
  }

  private static DataSource source(String url) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(url);
    return source;
  }

  /** Whether a connection leaves named statements in the server. */
  private static boolean prepares(String url) throws Exception {
    return prepares(PostgresStore.at(url));
  }

  private static boolean prepares(PostgresStore store) throws Exception {
    try (Session session = new Session(store.database())) {
      long named = 0;
      for (int i = 0; i < 10; i++) {
        named = session.query(Long.class, "select count(*) from pg_prepared_statements");
      }
      return named > 0;
    }
  }
}
