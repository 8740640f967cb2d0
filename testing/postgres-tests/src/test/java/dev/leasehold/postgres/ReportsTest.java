package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.store.ClusterMemory;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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
    for (String change : List.of("update %s set value = ''", "delete from %s", "truncate %s")) {
      assertThatThrownBy(() -> SERVER.sql(change.formatted("leasehold.rows")))
          .hasMessageContaining("through a member");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NOTHING", "OPENED_BY_0_7_0"})
  void aViewOverTheViewNeedsNoRightToTheSchema(Past past) throws Exception {
    past.load(SERVER);
    TestMember member = SERVER.member("member");
    member.create("bo", "{\"gold\": 5}");
    member.create("cy", "{\"gold\": 6, \"name\": \"\\u0000\"}");
    SERVER.awaitAlterations();
    SERVER.sql(
        "create view public.gold as select value ->> 'gold' as gold, bytes from leasehold.entries"
            + " where key <> 'ada'; grant select on public.gold to pg_monitor");

    String asAnalyst = SERVER.postgres.url() + "&options=-c%20role=pg_monitor";
    assertThat(TestServer.run(asAnalyst, "select * from gold")).containsExactlyInAnyOrder("5", "6");
  }

  @ParameterizedTest
  @EnumSource(names = {"OPENED_BY_0_6_0", "OPENED_BY_0_7_0"})
  void anUpgradeKeepsAFilterThatAnOperatorHasPutInTheView(Past past) throws Exception {
    past.load(SERVER);
    String query = SERVER.sql("select pg_get_viewdef('leasehold.entries')").get(0);
    SERVER.sql(
        "create or replace view leasehold.entries as " + query.replace(";", " and r.version < 0"));

    SERVER.member("member").create("bo", "secret");
    SERVER.awaitAlterations();

    assertThat(SERVER.sql("select key from leasehold.entries")).isEmpty();
  }

  @Test
  void anUpgradeKeepsTheOptionsOfTheView() throws Exception {
    Past.OPENED_BY_0_6_0.load(SERVER);
    SERVER.sql("alter view leasehold.entries set (security_invoker, security_barrier)");

    SERVER.member("member");
    SERVER.awaitAlterations();

    assertThat(SERVER.sql("select pg_get_viewdef('leasehold.entries')").get(0))
        .contains("has_expired");
    assertThat(SERVER.sql("select unnest(reloptions) from pg_class where relname = 'entries'"))
        .containsExactly("security_invoker=true", "security_barrier=true");
  }

  @Test
  void callsOnAHotKeyReadNoMorePagesBecauseASnapshotHasBeenOpenForLong() throws Exception {
    try (Connection report = DriverManager.getConnection(SERVER.postgres.url());
        Session session = SERVER.session()) {
      Schema.install(session);
      report.createStatement().execute("begin isolation level repeatable read; select 1");

      pagesReadByCalls(session, 1, 256);
      long early = pagesReadByCalls(session, 257, 384);
      pagesReadByCalls(session, 385, 1536);

      assertThat(pagesReadByCalls(session, 1537, 1664)).isLessThan(early * 3 / 2);
    }
  }

  @Test
  void aPageOfAScanEndsEarlyRatherThanStepOverAllVersionsSinceALongSnapshot() throws Exception {
    TestMember member = SERVER.member("member");
    SERVER.sql(
        "insert into leasehold.rows (key, epoch, version, value) select"
            + " 'players\\377'::bytea || (n + 1000)::text::bytea, 1, 1, repeat('x', 1900)::bytea"
            + " from generate_series(1, 200) n");
    assertThat(pagesOfKeys(member)).containsExactly(200);

    try (Connection report = DriverManager.getConnection(SERVER.postgres.url())) {
      report.createStatement().execute("begin isolation level repeatable read; select 1");
      SERVER.sql(
          """
          do $$ begin
            perform set_config('leasehold.entered', 'yes', true);
            for n in 2 .. 200 loop
              update leasehold.rows set version = n, era = n >> 7 where value is not null;
            end loop;
          end $$
          """);

      List<Integer> pages = pagesOfKeys(member);
      assertThat(pages).hasSizeGreaterThan(1);
      assertThat(pages.stream().mapToInt(size -> size).sum()).isEqualTo(200);
    }
  }

  @Test
  void aScanStepsOverDeletedKeysOnlyWhileItsIndexIsMissing() throws Exception {
    TestMember member = SERVER.member("member");
    SERVER.sql(
        "insert into leasehold.rows (key, epoch, version, value, empty_since_millis) select"
            + " 'players\\377'::bytea || (n + 10000)::text::bytea, 1, 1,"
            + " case when n % 1000 = 0 then 'x'::bytea end,"
            + " case when n % 1000 > 0 then leasehold.now_millis() end"
            + " from generate_series(1, 5500) n; analyze leasehold.rows");
    assertThat(pagesOfKeys(member)).containsExactly(5);

    SERVER.sql("drop index leasehold.rows_with_values");
    assertThat(pagesOfKeys(member)).containsExactly(1, 1, 1, 1, 1, 0);
  }

  @Test
  void aTablesScanPassesAnotherTablesLongLine() throws Exception {
    TestMember member = SERVER.member("member");
    List<CompletableFuture<Scan.Page>> busy = new ArrayList<>();
    CompletableFuture<Long> answeredBefore;
    try (Connection lock = DriverManager.getConnection(SERVER.postgres.url())) {
      lock.createStatement().execute("begin; lock leasehold.rows");
      for (int i = 0; i < 300; i++) {
        busy.add(member.scan(new Scan("busy", "", null, 10, false)));
      }
      answeredBefore =
          member
              .scan(new Scan("other", "", null, 10, false))
              .thenApply(page -> busy.stream().filter(CompletableFuture::isDone).count());
    }
    assertThat(answeredBefore.get()).isLessThan(150);
  }

  private static List<Integer> pagesOfKeys(TestMember member) throws Exception {
    List<Integer> sizes = new ArrayList<>();
    String after = null;
    do {
      Scan.Page page = member.scan(new Scan("players", "", after, 1000, false)).get();
      sizes.add(page.items().size());
      after = page.next();
    } while (after != null);
    return sizes;
  }

  private static long pagesReadByCalls(Session session, int firstVersion, int lastVersion)
      throws Exception {
    String pages = "select sum(heap_blks_hit + idx_blks_hit)::bigint from pg_statio_user_tables";
    Loads loads = new Loads(new RowAges(() -> 0), () -> TestServer.RETENTION);
    IdsAhead idsAhead = new IdsAhead(ClusterMemory.NONE, new LocalAnchor(TestServer.RETENTION));
    long before = session.query(Long.class, pages);
    for (int version = firstVersion; version <= lastVersion; version++) {
      Key key = TestMember.key("bank");
      loads.send(
          session, List.of(Loads.claim(1, key, 1, claim -> {}), Loads.read(key, read -> {})));
      Commit commit = TestMember.commitOf(write("bank", 1, version, "x".repeat(500)));
      Commits.Pending pending = new Commits.Pending(commit, landed -> assertThat(landed).isTrue());
      new Commits(new RowAges(() -> 0), idsAhead, new IndexUpkeep(), () -> Duration.ofDays(1))
          .send(session, List.of(pending));
      pending.deliver();
    }
    Upkeep.purge(session, TestServer.RETENTION, 0);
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UTF8      | a\\u0000b \\\\u0000 Ł       | a\\u0000b \\u0000 Ł
          UTF8      | \\ud83d \\ud83d\\ude00 \\"  | \\ud83d 😀 "
          LATIN1    | é Ł                         | é \\305\\201
          LATIN1    | \\u00e9 \\u0141             | é \\u0141
          SQL_ASCII | é \\ud83d\\ude00            | é \\ud83d\\ude00
          """)
  void aLetterThatJsonbCannotHoldIsShownEscaped(String encoding, String written, String shown)
      throws Exception {
    String database = "game" + Math.abs((encoding + written).hashCode() / 2);
    SERVER.sql("create database %s template template0 encoding '%s'".formatted(database, encoding));
    TestMember member =
        new TestMember(SERVER.connect(PostgresStore.at(SERVER.postgres.url(database))));
    member.create("ada", "{\"gold\": 5, \"name\": \"" + written + "\"}");
    member.create("bo", "\"" + written + "\" is not JSON");

    assertThat(
            SERVER.sql(
                database,
                "select concat(value ->> 'gold', value ->> 'name') from leasehold.entries order by key"))
        .containsExactly("5" + shown, "");
  }

  @ParameterizedTest
  @EnumSource
  void statisticsHoldNoValueOrResultNotEvenFromBeforeAnUpgrade(Past past) throws Exception {
    past.load(SERVER);
    String samples =
        "select attname from pg_stats where schemaname = 'leasehold'"
            + " and attname in ('value', 'ledger', 'receipt')";
    SERVER.sql("analyze");
    assertThat(SERVER.sql(samples))
        .hasSize(past == Past.NOTHING || past.compareTo(Past.OPENED_BY_0_7_0) >= 0 ? 0 : 3);

    TestMember member = SERVER.member("member");
    member.claim("bo", 1).get();
    member.commit(write("bo", 1, 1, "{\"gold\": 5}", TestMember.receiptOfNow())).get();
    SERVER.awaitAlterations();
    SERVER.sql("analyze");

    assertThat(SERVER.sql(samples)).isEmpty();
    assertThat(SERVER.sql("select value ->> 'gold' from leasehold.entries")).contains("5");
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void oldSamplesOfAColumnThatAUsersViewReads() throws Exception {
    Past.OPENED_BY_0_4_1.load(SERVER);
    SERVER.sql("create view leasehold.raw as select receipt from leasehold.receipts; analyze");
    SERVER.member("member");
    SERVER.awaitAlterations();

    assertThat(SERVER.sql("select attname from pg_stats where schemaname = 'leasehold'"))
        .as("This now holds, so take it off the known issues: no sample is left")
        .doesNotContain("value", "ledger")
        .contains("receipt");
  }

  @Test
  void droppingTheSamplesReadsNoRowAndKeepsWhatAnalystsHaveBuilt() throws Exception {
    Past.OPENED_BY_0_4_1.load(SERVER);
    SERVER.sql(
        "create view leasehold.mine as select value from leasehold.entries;"
            + " create view leasehold.raw as select receipt from leasehold.receipts;"
            + " grant select on leasehold.entries to pg_monitor");
    String state =
        "select concat(pg_relation_filenode(relid), ' ', seq_tup_read, ' ',"
            + " has_table_privilege('pg_monitor', 'leasehold.entries', 'select'))"
            + " from pg_stat_user_tables where relname = 'rows'";
    try (Session session = SERVER.session()) {
      Schema.install(session);
      session.execute("select pg_stat_force_next_flush()");
      session.execute("select pg_stat_reset()");
      String before = session.query(String.class, state);

      TestServer.await(() -> session.query(Boolean.class, "select leasehold.alter_rows()"));

      session.execute("select pg_stat_force_next_flush()");
      assertThat(session.query(String.class, state)).isEqualTo(before).endsWith(" 0 t");
    }
    assertThat(SERVER.sql("select count(*) from leasehold.mine")).containsExactly("1");
  }
}
