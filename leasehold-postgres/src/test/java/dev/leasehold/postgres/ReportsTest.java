package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Analysts can read the data, and what they do costs the game nothing. */
@Timeout(180)
class ReportsTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @Test
  void theViewShowsTableKeyAndJsonAndTakesNoWrite() throws Exception {
    TestMember member = SERVER.member("owner");
    member.create("ada", "{\"gold\": 5}");
    member.create("b\0o", "\0 is not JSON");
    member.create("deleted", null);
    SERVER.sql(
        "create user analyst; grant usage on schema leasehold to analyst;"
            + " grant select on leasehold.entries to analyst");

    try (Connection analyst =
        DriverManager.getConnection(
            SERVER.postgres.url().replace("user=postgres", "user=analyst"))) {
      var rows =
          analyst
              .createStatement()
              .executeQuery(
                  "select string_agg(concat_ws(' ', table_name, key, value ->> 'gold'), ', ' order by key)"
                      + " from leasehold.entries");
      rows.next();
      assertThat(rows.getString(1)).isEqualTo("players ada 5, players b\\000o");
    }
    assertThatThrownBy(() -> SERVER.sql("delete from leasehold.entries"))
        .hasMessageContaining("cannot delete from view");
  }

  @Test
  void aCallReadsNoMorePagesBecauseASnapshotHasBeenOpenForLong() throws Exception {
    SERVER.member("first").client().store().close();
    try (Connection report = DriverManager.getConnection(SERVER.postgres.url());
        Session session = SERVER.session()) {
      report.createStatement().execute("begin isolation level repeatable read; select 1");

      long early = pagesReadByCalls(session, 200);
      pagesReadByCalls(session, 2000);

      assertThat(pagesReadByCalls(session, 200)).isLessThan(early * 2);
    }
  }

  private static long pagesReadByCalls(Session session, int calls) throws Exception {
    String pages = "select sum(heap_blks_hit + idx_blks_hit)::bigint from pg_statio_user_tables";
    long before = session.query(Long.class, pages);
    for (int i = 0; i < calls; i++) {
      Upkeep.purge(session, TestServer.RETENTION, 0);
    }
    session.execute("select pg_stat_force_next_flush()");
    return session.query(Long.class, pages) - before;
  }

  @Test
  void purgingReadsNoRowThatHasAValue() throws Exception {
    try (Session session = SERVER.session()) {
      Schema.install(session);
      SERVER.sql(
          "insert into leasehold.rows (key, epoch, version, value)"
              + " select int4send(n), 1, 1, 'sword' from generate_series(1, 20000) n;"
              + " analyze leasehold.rows");

      // The server may change its plan from the sixth call on.
      for (int i = 0; i < 10; i++) {
        Upkeep.purge(session, TestServer.RETENTION, 0);
      }

      session.execute("select pg_stat_force_next_flush()");
      String scanned = "select seq_tup_read from pg_stat_user_tables where relname = 'rows'";
      assertThat(session.query(Long.class, scanned)).isZero();
    }
  }
}
