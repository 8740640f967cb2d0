package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A database that was restored in part is never served, and no table is changed by hand. */
@Timeout(180)
class WholeDatabaseTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private static final String[] TABLES = {"rows", "receipts", "store", "calls", "last_server"};

  @ParameterizedTest
  @ValueSource(strings = {"rows", "receipts", "store", "last_server"})
  void aTableWhoseDataWasLeftOutIsRefusedEvenAsARestore(String table) throws Exception {
    TestMember first = SERVER.member("first");
    first.create("ada", "sword");
    first.client().store().close();

    SERVER.sql("set session_replication_role = replica; delete from leasehold." + table);
    SERVER.sql("call leasehold.after_restore()");

    assertThatThrownBy(() -> SERVER.member("second"))
        .hasMessageContaining("leasehold." + table + " is not whole");
  }

  static Stream<Arguments> pastsAndTables() {
    return Stream.of(Past.values())
        .filter(past -> past != Past.NOTHING)
        .flatMap(
            past ->
                Stream.of(TABLES)
                    .limit(past == Past.FORMAT_1 ? 3 : TABLES.length)
                    .map(table -> Arguments.of(past, table)));
  }

  @ParameterizedTest
  @MethodSource("pastsAndTables")
  void aRestoreOfAnyReleaseThatHasNotReachedATablesKeyIsRefusedAndLeftAlone(Past past, String table)
      throws Exception {
    past.load(SERVER);
    SERVER.sql("alter table leasehold.%s drop constraint %s_pkey".formatted(table, table));
    String functions = "select prosrc from pg_proc where pronamespace = 'leasehold'::regnamespace";
    var before = SERVER.sql(functions);

    assertThatThrownBy(() -> SERVER.member("member"))
        .hasMessageContaining("leasehold." + table + " is not whole");

    assertThat(SERVER.sql(functions)).containsExactlyInAnyOrderElementsOf(before);
  }

  @ParameterizedTest
  @CsvSource({
    "FORMAT_1, rows",
    "FORMAT_2, receipts",
    "OPENED_BY_0_6_0, rows",
    "OPENED_BY_0_6_0, receipts"
  })
  void anEmptyTableInAnEarlierReleasesDumpIsRefusedUntilItIsDeclared(Past past, String table)
      throws Exception {
    past.load(SERVER);
    SERVER.sql("set session_replication_role = replica; delete from leasehold." + table);
    String declaration = "COMMENT ON TABLE leasehold." + table + " IS 'empty'";

    assertThatThrownBy(() -> SERVER.member("member")).hasMessageContaining(declaration);

    SERVER.sql(declaration);
    SERVER.member("member").create("bo", "sword");
  }

  @ParameterizedTest
  @EnumSource(names = "NOTHING", mode = EnumSource.Mode.EXCLUDE)
  void aRestoreThatHasNotReachedItsLastIndexIsRefused(Past past) throws Exception {
    past.load(SERVER);
    SERVER.sql("drop index if exists leasehold.receipts_name, leasehold.rows_empty");

    assertThatThrownBy(() -> SERVER.member("member")).hasMessageContaining("is not whole");
  }

  @Test
  void eachIndexOfHistoryFeedsOrTimersThatARestoreLacksIsBuiltAsItWas() throws Exception {
    SERVER.member("first").client().store().close();
    String indexes =
        " from pg_indexes where schemaname = 'leasehold'"
            + " and tablename not in ('rows', 'receipts') and indexname not like '%pkey' order by 1";
    List<String> definitions = SERVER.sql("select indexdef" + indexes);
    assertThat(definitions).hasSize(7);

    for (String index : SERVER.sql("select indexname" + indexes)) {
      SERVER.sql("drop index leasehold." + index);
      SERVER.member("member");
      String isValid =
          "select indisvalid from pg_index where indexrelid = to_regclass('leasehold.%s')";
      TestServer.await(() -> SERVER.sql(isValid.formatted(index)).contains("t"));
    }

    assertThat(SERVER.sql("select indexdef" + indexes)).isEqualTo(definitions);
  }

  @Test
  void everyTableGetsTheTriggerThatARestoreDidNotReach() throws Exception {
    loadFormat4();
    List<String> tables =
        SERVER.sql("select tablename from pg_tables where schemaname = 'leasehold'");
    for (String table : tables) {
      SERVER.sql("drop trigger only_by_members on leasehold." + table);
    }

    SERVER.member("member");
    SERVER.awaitAlterations();

    for (String table : tables) {
      assertThatThrownBy(() -> SERVER.sql("delete from leasehold." + table))
          .hasMessageContaining("through a member");
    }
  }

  @Test
  void anOldDumpBesideTheHistoryOfALaterTimeIsRefusedEvenAsARestore() throws Exception {
    loadFormat4();
    SERVER.sql("set session_replication_role = replica; update leasehold.store set format = 3");
    SERVER.sql("call leasehold.after_restore()");

    assertThatThrownBy(() -> SERVER.member("member")).hasMessageContaining("from a later time");
  }

  private static void loadFormat4() throws Exception {
    SERVER.sql(Files.readString(Path.of("src/test/resources/postgres-v4.sql")));
  }

  @Test
  void anEmptyTableIsAcceptedWhereAnEarlierReleaseHasServedIt() throws Exception {
    Past.OPENED_BY_0_6_0.load(SERVER);
    SERVER.sql("delete from leasehold.receipts; select leasehold.await_predecessor()");

    assertThat(SERVER.member("member").read("ada").get()).isEqualTo("sword");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FORMAT_1        | insert into leasehold.lanes values (7, 1)
          OPENED_BY_0_6_0 | select leasehold.enter_2('{7, 1, 0}', null, 'fsync,full_page_writes')
          """)
  void aDumpThatHasBeenServedIsStillKnownForThatAfterARestart(Past past, String call)
      throws Exception {
    past.load(SERVER);
    SERVER.sql("delete from leasehold.receipts");
    SERVER.sql(call);
    SERVER.postgres.restart();

    assertThat(SERVER.member("member").read("ada").get()).isEqualTo("sword");
  }

  @Test
  void aDumpWhoseTablesGotTheirFormerNumbersIsStillADump() throws Exception {
    Past.OPENED_BY_0_6_0.load(SERVER);
    SERVER.sql(
        "delete from leasehold.receipts;"
            + " update leasehold.last_server set name = '1' || leasehold.server()");

    assertThatThrownBy(() -> SERVER.member("member")).hasMessageContaining("is from a dump");
  }

  @Test
  void anEmptyTableIsAcceptedInADatabaseThatNoDumpMade() throws Exception {
    SERVER.member("first").client().store().close();
    SERVER.sql(
        "set session_replication_role = replica; delete from leasehold.rows;"
            + " delete from leasehold.receipts; drop function leasehold.revision");
    SERVER.postgres.restart();

    assertThat(SERVER.member("member").read("ada").get()).isNull();
  }

  @Test
  void aStartDeletesNoCallThatOnlyTheDatabasesClockTakesForOld() throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "1");
    addCall(7, 8);
    // The procedures then see a clock that has jumped, and no process does.
    SERVER.sql(
        """
        create function leasehold.now() returns timestamptz language sql
          as $$ select pg_catalog.now() + interval '8 days' $$;
        do $$ declare source text; begin
          for source in select pg_get_functiondef(oid) from pg_proc
            where pronamespace = 'leasehold'::regnamespace and prosrc like '%7 days%'
          loop execute replace(source, 'now()', 'leasehold.now()'); end loop;
        end $$
        """);

    SERVER.member("new");

    assertThat(SERVER.sql("select call from leasehold.calls where lane = 7")).containsExactly("1");
    assertThat(running.commit(TestMember.write("ada", 1, 2, "2")).get()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void noTableOfAnyReleaseTakesAChangeByHand(Past past) throws Exception {
    past.load(SERVER);
    SERVER.member("member").create("bo", "sword");
    SERVER.awaitAlterations();

    for (String table : TABLES) {
      String column =
          SERVER
              .sql(
                  "select attname from pg_attribute where attnum = 1 and attrelid = 'leasehold.%s'::regclass"
                      .formatted(table))
              .get(0);
      for (String change :
          new String[] {"delete from %s", "truncate %s", "update %s set %s = %2$s"}) {
        assertThatThrownBy(() -> SERVER.sql(change.formatted("leasehold." + table, column)))
            .hasMessageContaining("through a member");
      }
    }
    SERVER.sql("call leasehold.after_restore()");
    assertThat(SERVER.member("later").read("bo").get()).isEqualTo("sword");
  }

  @Test
  void aRunningProcessDeletesNoCallWhenItsServerComesBackAWeekLater() throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "1");
    addCall(7, 11);
    addCall(8, 3);
    String oldCall = "select call from leasehold.calls where lane = 7";

    SERVER.postgres.restart();

    assertThat(running.commit(TestMember.write("ada", 1, 2, "2")).get()).isTrue();
    assertThat(SERVER.sql(oldCall)).containsExactly("1");
    SERVER.member("new");
    assertThat(SERVER.sql(oldCall)).isEmpty();
  }

  /** Another process that is starting may just have read such a call in the anchor. */
  @Test
  void aStartAfterALongStopDeletesNoneOfTheLastCallsBeforeIt() throws Exception {
    SERVER.member("first").client().store().close();
    addCall(7, 30);

    SERVER.member("second");

    assertThat(SERVER.sql("select call from leasehold.calls where lane = 7")).containsExactly("1");
  }

  private static void addCall(int lane, int daysAgo) throws Exception {
    SERVER.sql(
        "insert into leasehold.calls values (%s, 1, now() - interval '%s days')"
            .formatted(lane, daysAgo));
  }

  @Test
  void theRowsThatProveATableWholeAreNeitherShownNorPurged() throws Exception {
    SERVER.member("first").client().store().close();
    try (Session session = SERVER.session()) {
      Upkeep.purge(session, Duration.ZERO, Long.MIN_VALUE);
    }

    SERVER.member("second");

    assertThat(SERVER.sql("select key from leasehold.entries")).isEmpty();
  }
}
