package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What an operator does to a database changes no answer, and stops no write for long. */
@Timeout(180)
class MaintenanceTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String WAITING = "select pid from pg_locks where not granted";

  @AfterEach
  void dropThePublication() throws Exception {
    SERVER.sql("drop publication if exists everything");
  }

  static Stream<Arguments> pastsAndLevels() {
    return Stream.of(Past.values())
        .flatMap(
            past ->
                Stream.of("read%5C%20committed", "repeatable%5C%20read", "serializable")
                    .map(level -> Arguments.of(past, level)));
  }

  @ParameterizedTest
  @MethodSource("pastsAndLevels")
  void callsThatWaitedForARewriteSeeWhatIsStored(Past past, String level) throws Exception {
    past.load(SERVER);
    TestMember member =
        new TestMember(
            SERVER.connect(
                PostgresStore.at(
                        SERVER.postgres.url()
                            + "&options=-c%20default_transaction_isolation="
                            + level)
                    .connections(6)));
    SERVER.awaitAlterations();
    member.claim("bo", 1).get();
    var receipt = TestMember.receiptOfNow();
    member.commit(write("bo", 1, 1, "sword", receipt)).get();
    member.create("cy", "1");
    long version = 1;

    for (String rewrite : rewrites()) {
      // Now the row is old, and the standby has just answered, so the read takes the quick way.
      TestServer.await(() -> member.client().read(TestMember.key("bo")).waitNanos() == 0);
      CompletableFuture<String> read;
      CompletableFuture<Boolean> commit;
      try (Connection operator = SERVER.transaction("select")) {
        member.claim("cy", 1).get();
        operator.createStatement().execute(rewrite);
        read = member.read("bo");
        TestServer.await(() -> read.isDone() || !SERVER.sql(WAITING).isEmpty());
        commit = member.commit(write("cy", 1, ++version, "more"));
        var claim = member.claim("bo", 1);
        var lookUp = member.findReceipt("bo", receipt);
        TestServer.await(() -> commit.isDone() || SERVER.sql(WAITING).size() > 1);
        operator.commit();

        assertThat(TestMember.valueOf(claim.get().row())).as(rewrite).isEqualTo("sword");
        assertThat(lookUp.get().receipt()).as(rewrite).isEqualTo(receipt);
      }
      assertThat(read.get()).as(rewrite).isEqualTo("sword");
      assertThat(commit.get()).as(rewrite).isTrue();
    }
    assertThat(SERVER.sql("select halted from leasehold.store")).containsExactly("f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"alter table leasehold.receipts add noise float", "analyze leasehold.receipts"})
  void theBuildOfAnIndexGivesWayToAnOperatorWhomItWaitsFor(String maintenance) throws Exception {
    Past.FORMAT_2.load(SERVER);
    // With these timeouts, it is always the operator who finds a deadlock, and fails.
    try (Connection operator =
        SERVER.transaction(
            "set transaction isolation level repeatable read; set deadlock_timeout = '30s'; select")) {
      SERVER.connect(PostgresStore.at(SERVER.postgres.url() + "&options=-c%20deadlock_timeout=1h"));
      awaitBuildThatWaitsFor(operator);

      assertThatCode(() -> operator.createStatement().execute(maintenance))
          .doesNotThrowAnyException();
      operator.commit();
    }
    SERVER.awaitAlterations();
  }

  private static void awaitBuildThatWaitsFor(Connection operator) throws Exception {
    String waitsForOperator =
        "select 1 from pg_stat_progress_create_index where current_locker_pid = "
            + operator.unwrap(PGConnection.class).getBackendPID();
    TestServer.await(() -> !SERVER.sql(waitsForOperator).isEmpty());
  }

  /** An open bug. A process that is paused or dead watches no more than this one can. */
  @Test
  void aBuildThatNobodyWatchesFailsAnOperator() throws Exception {
    Past.FORMAT_2.load(SERVER);
    AtomicBoolean isFull = new AtomicBoolean();
    Database.Connector onlyOnce =
        () -> {
          if (isFull.getAndSet(true)) {
            throw new SQLException("too many clients already", "53300");
          }
          return DriverManager.getConnection(
              SERVER.postgres.url() + "&options=-c%20deadlock_timeout=1h");
        };
    IndexStatement index =
        new IndexStatement(
            new Database(onlyOnce, ""),
            "leasehold.receipts",
            "create index concurrently on leasehold.receipts (key)");
    FutureTask<Boolean> build =
        new FutureTask<>(
            () -> {
              index.run();
              return true;
            });
    try (Connection operator =
        SERVER.transaction("set transaction isolation level repeatable read; select")) {
      new Thread(build).start();
      awaitBuildThatWaitsFor(operator);

      assertThatThrownBy(
              () ->
                  operator
                      .createStatement()
                      .execute("alter table leasehold.receipts add noise float"),
              "This now holds, so take it off the known issues: the build gives way")
          .hasMessageContaining("deadlock detected");
    }
    build.get();
  }

  /** CLUSTER stands for VACUUM FULL too, which is the same code but cannot be held open. */
  private static List<String> rewrites() throws SQLException {
    return Stream.of(
            Stream.of("cluster leasehold.rows using rows_pkey"),
            SERVER
                .sql(
                    "select 'call leasehold.finish_upgrade()' from leasehold.store where format = 1")
                .stream(),
            Stream.of("rows", "receipts", "store", "calls", "last_server")
                .map("alter table leasehold.%s add noise float default random()"::formatted))
        .flatMap(statements -> statements)
        .toList();
  }

  /** These are the statements of 0.4.0 too, which gets the mended functions with no restart. */
  @ParameterizedTest
  @MethodSource("pastsAndLevels")
  void aQuickReadThatWaitedForARewriteGivesNoAnswer(Past past, String level) throws Exception {
    past.load(SERVER);
    SERVER.member("member").create("bo", "sword");
    SERVER.awaitAlterations();
    String read =
        "select length(leasehold.read_old_5(lineage, 0, 0, leasehold.server() || ' '"
            + " || pg_current_snapshot(), 999, array['players\\377bo'::bytea])) from leasehold.store";
    String url = SERVER.postgres.url() + "&options=-c%20default_transaction_isolation=" + level;
    try (Session reader = new Session(new Database(() -> DriverManager.getConnection(url), ""))) {
      assertThat(reader.query(Integer.class, read)).isPositive();
      int pid = reader.query(Integer.class, "select pg_backend_pid()");
      try (Connection operator =
          SERVER.transaction("alter table leasehold.rows add noise float default random()")) {
        var committed = CompletableFuture.runAsync(() -> commitOnceAwaited(operator, pid));
        assertThat(reader.query(Integer.class, read)).isZero();
        committed.get();
      }
      assertThat(reader.query(Integer.class, read)).isPositive();
    }
  }

  private static void commitOnceAwaited(Connection operator, int waiter) {
    try {
      TestServer.await(() -> !SERVER.sql(WAITING + " and pid = " + waiter).isEmpty());
      operator.commit();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FORMAT_1", "MIGRATED_BY_0_4_0"})
  void aDumpThatBeganBeforeTheUpgradeWasFinishedHasEveryRowAndCanUseTheIndex(Past past)
      throws Exception {
    past.load(SERVER);
    TestMember member = SERVER.member("member");
    try (Connection dump =
        SERVER.transaction("set transaction isolation level repeatable read; select")) {
      member.commit(write("ada", 7, 2, "later")).get();
      SERVER.sql("call leasehold.finish_upgrade()");

      ResultSet rows = dump.createStatement().executeQuery("select bytes from leasehold.entries");
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBytes(1)).asString().isEqualTo("sword");
    }
    assertThat(SERVER.sql("select indexrelid from pg_index where indcheckxmin")).isEmpty();
  }

  @Test
  void finishingTheUpgradeWaitsForTheLastStepOfAnIndexsBuild() throws Exception {
    Past.FORMAT_1.load(SERVER);
    SERVER.member("member");
    SERVER.awaitAlterations();

    var finished = beginInTheLastStepOf("rows_by_name", "call leasehold.finish_upgrade()");

    assertThatCode(finished::get).doesNotThrowAnyException();
  }

  /** An open bug. PostgreSQL lets go of the table before it commits that step. */
  @Test
  void anOperatorsRewriteFailsInTheLastStepOfAnIndexsBuild() throws Exception {
    // No member runs, since one could take the index for abandoned, and drop it.
    Past.FORMAT_2.load(SERVER);
    SERVER.sql("create index by_key on leasehold.receipts (key)");

    var rewrite = beginInTheLastStepOf("by_key", "vacuum full leasehold.receipts");

    assertThatThrownBy(
            rewrite::get, "This now holds, so take it off the known issues: the rewrite waits")
        .hasMessageContaining("tuple concurrently updated");
  }

  private static FutureTask<List<String>> beginInTheLastStepOf(String index, String statement)
      throws Exception {
    String mark = "update pg_index set indisvalid = %s where indexrelid = 'leasehold.%s'::regclass";
    SERVER.sql(mark.formatted(false, index));

    var finished = new FutureTask<>(() -> SERVER.sql(statement));
    try (Connection lastStep = SERVER.transaction(mark.formatted(true, index))) {
      new Thread(finished).start();
      String waits =
          "select 1 from pg_stat_activity where query = '%s' and wait_event in ('PgSleep', 'transactionid')"
              .formatted(statement);
      TestServer.await(() -> finished.isDone() || !SERVER.sql(waits).isEmpty());
      lastStep.commit();
    }
    return finished;
  }

  @ParameterizedTest
  @EnumSource
  void aPublicationOfAllTablesStopsNothing(Past past) throws Exception {
    past.load(SERVER);
    SERVER.sql("create publication everything for all tables");
    TestMember member = SERVER.member("member");
    member.create("bo", "sword");
    if (SERVER.sql("select to_regproc('leasehold.finish_upgrade') is not null").contains("t")) {
      SERVER.sql("call leasehold.finish_upgrade()");
    }

    for (long version = 2; version <= 130; version++) {
      assertThat(member.commit(write("bo", 1, version, version < 130 ? "axe" : null)).get())
          .isTrue();
    }
    assertThat(SERVER.sql("select era from leasehold.rows where version = 130"))
        .containsExactly("1");
    try (Session session = SERVER.session()) {
      TestServer.await(
          () -> {
            Upkeep.purge(session, Duration.ZERO, 0);
            return SERVER.sql("select 1 from leasehold.rows where version = 130").isEmpty();
          });
    }
    assertThat(member.claim("bo", 2).get().row().version()).isEqualTo(130);
    assertThat(member.commit(write("bo", 2, 131, "bow")).get()).isTrue();
    assertThat(member.read("bo").get()).isEqualTo("bow");
  }

  static Stream<Arguments> pastsAndLocks() {
    return Stream.of(Past.FORMAT_1, Past.FORMAT_2)
        .flatMap(
            past ->
                Stream.of("share update exclusive", "access share", "row exclusive")
                    .map(mode -> Arguments.of(past, mode)));
  }

  /** The locks are those of a vacuum, a report, and a commit that waits for its standby. */
  @ParameterizedTest
  @MethodSource("pastsAndLocks")
  void noCallQueuesBehindAMigrationThatMustWait(Past past, String mode) throws Exception {
    past.load(SERVER);
    String blocksCalls =
        WAITING + " and locktype = 'relation' and mode <> 'ShareUpdateExclusiveLock'";
    TestMember member;
    try (Connection holder =
        SERVER.transaction(
            "lock leasehold.rows, leasehold.receipts, leasehold.store in " + mode + " mode")) {
      var starting = CompletableFuture.supplyAsync(() -> SERVER.member("member"));
      while (!starting.isDone()) {
        assertThat(SERVER.sql(blocksCalls)).isEmpty();
      }
      member = starting.get();
      member.create("bo", "sword");
      holder.commit();
    }

    String altered =
        "select 1 from pg_trigger where tgname = 'only_by_members'"
            + " and not exists (select from pg_attribute where attgenerated <> '')";
    TestServer.await(() -> !SERVER.sql(altered).isEmpty() && member.client().store().canErase());
    assertThatThrownBy(() -> SERVER.sql("delete from leasehold.rows"))
        .hasMessageContaining("through a member");
    assertThat(member.commit(write("bo", 1, 2, "axe")).get()).isTrue();
  }

  @Test
  void anEarlierRevisionLeavesTheProceduresOfALaterOne() throws Exception {
    SERVER.member("later");
    SERVER.sql(
        "create or replace function leasehold.revision() returns integer language sql as 'select 999'");

    SERVER.member("earlier").create("bo", "sword");

    assertThat(SERVER.sql("select leasehold.revision()")).containsExactly("999");
  }

  @Test
  void aWarningThatIsNotAboutTheStandbyLeavesCallsTheirAnswers() throws Exception {
    SERVER.member("first");
    SERVER.sql(
        """
        create function leasehold.warn() returns trigger language plpgsql
        as $$ begin raise warning 'database must be vacuumed soon'; return null; end $$;
        create trigger warns after insert on leasehold.calls execute function leasehold.warn()
        """);

    TestMember member = SERVER.member("second");
    member.create("ada", "sword");

    assertThat(member.read("ada").get()).isEqualTo("sword");
  }
}
