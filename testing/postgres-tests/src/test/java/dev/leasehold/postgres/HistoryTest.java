package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestHistory.OFF;
import static dev.leasehold.postgres.TestHistory.ON;
import static dev.leasehold.postgres.TestHistory.newest;
import static dev.leasehold.postgres.TestHistory.trade;
import static dev.leasehold.postgres.TestHistory.trading;
import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the store's contract cannot ask of history: migrations, failovers and the tables. */
@Timeout(180)
class HistoryTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String RECORDS = " from leasehold.records where table_id > 0";

  @ParameterizedTest
  @EnumSource(names = "NOTHING", mode = EnumSource.Mode.EXCLUDE)
  void aDatabaseOfAnyReleaseKeepsHistory(Past past) throws Exception {
    past.load(SERVER);
    TestMember member = SERVER.member("member");
    assertThat(
            SERVER.sql(
                "select 1 from leasehold.records union select 1 from leasehold.history_tables"))
        .isEmpty();

    HistorySetting none = HistorySetting.none(ON.table());
    assertThat(member.client().setHistory(none)).isEqualTo(none);
    assertThat(SERVER.sql("select format from leasehold.store")).containsExactly("3");

    member.client().setHistory(ON);

    assertThat(SERVER.sql("select format from leasehold.store")).containsExactly("4");
    assertThat(member.commit(write("ada", 7, 2, "axe")).get()).isFalse();
    assertThat(member.commit(trading(write("ada", 7, 2, "axe"), 1)).get()).isTrue();
    assertThat(newest(SERVER.member("other"), "ada"))
        .usingRecursiveComparison()
        .isEqualTo(List.of(trade(2, 0)));
  }

  @Test
  void theStoredSampleOpensWithItsRecordsEntriesAndTimers() throws Exception {
    SERVER.sql(Files.readString(Path.of("src/test/resources/postgres-v4.sql")));
    TestMember member = SERVER.member("member");

    assertThat(member.read("ada").get()).isEqualTo("sword");
    assertThat(member.client().historySettings())
        .containsExactlyInAnyOrder(ON, new HistorySetting(TestFeed.NAME, 1, 1, ON.keepMillis(), 1));
    assertThat(newest(member, "ada"))
        .usingRecursiveComparison()
        .isEqualTo(List.of(trade(1, 1), trade(1, 0)));
    TestFeed feed = new TestFeed(member).drain();
    assertThat(feed.versionsOf("ada")).containsExactly(1L);
    assertThat(feed.entries.get(0).body()).asString().isEqualTo("bought");
    assertThat(member.timers())
        .usingRecursiveComparison()
        .isEqualTo(List.of(TimerQueueTest.timer("auction", 9000)));
  }

  @Test
  void aUserWhoWasGrantedEachTableByNameGetsTheNewOnes() throws Exception {
    Past.FORMAT_3.load(SERVER);
    SERVER.sql(
        "create user guest; grant usage on schema leasehold to guest;"
            + " grant all on all tables in schema leasehold to guest");
    SERVER.member("owner");

    TestMember guest =
        new TestMember(SERVER.connect(PostgresStore.at(SERVER.postgres.url(), "guest", null)));
    guest.client().setHistory(ON);

    assertThat(guest.commit(trading(write("ada", 7, 2, "axe"), 1)).get()).isTrue();
    assertThat(newest(guest, "ada")).hasSize(1);
  }

  @Test
  void noRecordIsShownThatTheStandbyLacksAndAResendAfterItsPromotionIsFiledOnce() throws Exception {
    TestMember owner = withTrades(1);
    TestMember reader = SERVER.member("reader");
    SERVER.postgres.stopStandby();
    var commit = owner.commit(trading(write("ada", 1, 2, "axe"), 1));
    // The owner cancels its wait after a few seconds, which makes the commit visible.
    TestServer.await(() -> SERVER.sql("select version" + RECORDS).contains("2"));
    var page = reader.history(new HistoryQuery(TestMember.key("ada"), null, 9));
    try {
      reader.expectNoAnswer(page);
    } finally {
      SERVER.postgres.promoteStandby();
    }

    assertThat(commit.get()).isTrue();
    assertThat(page.get().records()).hasSize((int) page.get().reading().row().version());
    assertThat(newest(reader, "ada")).map(record -> record.id().version()).containsExactly(2L, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "history_tables", "feed_entries", "feed_round", "timer_queue"})
  void aTableTakesNoChangeByHandAndIsRefusedOnceEmptied(String table) throws Exception {
    TestMember running = withTrades(1);
    String emptying = "delete from leasehold." + table;
    assertThatThrownBy(() -> SERVER.sql(emptying)).hasMessageContaining("through a member");

    SERVER.sql("set session_replication_role = replica; " + emptying);

    running.expectNoAnswer(running.commit(write("ada", 1, 2, "unrecorded")));
    assertThatThrownBy(() -> SERVER.member("new")).hasMessageContainingAll(table, "is not whole");
  }

  @Test
  void aDiscardedHistoryLeavesTheDatabaseAlsoIfItIsPublished() throws Exception {
    SERVER.sql("create publication everything for all tables");
    try {
      TestMember member = withTrades(2 * HistoryRemovals.STEP_RECORDS + 1);

      member.client().setHistory(OFF);

      assertThat(SERVER.sql("select 1 from leasehold.history")).isEmpty();
      TestServer.await(() -> SERVER.sql("select count(*)" + RECORDS).contains("0"));
    } finally {
      SERVER.sql("drop publication everything");
    }
  }

  @Test
  void aRecordThatASlowCommitFiledBehindTheHorizonIsHiddenAndThenDropped() throws Exception {
    TestMember member = withTrades(1);
    byHand(
        "update leasehold.history_tables set keep_millis = 9, purged_era = 1, purged_millis = 9, horizon_millis = 9;"
            + " update leasehold.records set filed_millis = 5");

    assertThat(newest(member, "ada")).isEmpty();
    SERVER.member("new");
    TestServer.await(() -> SERVER.sql("select 1" + RECORDS).isEmpty());
  }

  @Test
  void aClockThatGoesBackFilesNoRecordBeforeItsKeysLast() throws Exception {
    TestMember member = withTrades(1);
    byHand("update leasehold.records set filed_millis = filed_millis + 3600000");

    member.commit(trading(write("ada", 1, 2, "axe"), 1)).get();

    assertThat(SERVER.sql("select version" + RECORDS + " order by filed_millis, version"))
        .containsExactly("1", "2");
  }

  @Test
  void anErasureReachesMoreArgumentsThanOneStepTakes() throws Exception {
    TestMember member = withTrades(2 * HistoryRemovals.STEP_RECORDS + 1);

    member.client().eraseArguments(TestMember.key("zed"), 2);
    assertThat(SERVER.sql("select distinct argument_status from leasehold.history"))
        .containsExactly("kept");

    member.client().eraseArguments(TestMember.key("zed"), 3);

    assertThat(
            SERVER.sql(
                "select distinct concat(argument_bytes, argument_status) from leasehold.history"))
        .containsExactly("erased");
  }

  @Test
  void theCommitThatErasesAKeyRemovesItsArgumentsAlsoFromRecordsThatItBrings() throws Exception {
    TestMember member = withTrades(3);
    member.claim("zed", 1).get();
    Ledger ledger = new Ledger();
    ledger.erase(4);
    Commit.Write erasing =
        ledger
            .seal(TestMember.key("zed"), 1, 1, null, Value.ABSENT, 0)
            .with(new Attachment.Records(List.of()));

    assertThat(member.commit(trading(write("ada", 1, 2, "axe"), 1), erasing).get()).isTrue();

    assertThat(SERVER.sql("select concat(argument_bytes, argument_status) from leasehold.history"))
        .containsExactly("erased", "erased", "erased", "erased");
  }

  @Test
  void anErasureLeavesNothingOfADiscardedHistoryNorInTheStatistics() throws Exception {
    TestMember member = withTrades(3);
    SERVER.sql("analyze");
    member.client().setHistory(OFF);
    Row empty = new Row(2, 0, new byte[0], null);

    member
        .commit(new Commit.Write(TestMember.key("ada"), 1, empty, List.of(), Margins.NONE, true))
        .get();

    assertThat(SERVER.sql("select 1" + RECORDS)).isEmpty();
    assertThat(SERVER.sql("select attname from pg_stats where tablename = 'records'"))
        .isNotEmpty()
        .doesNotContain("argument", "undo", "request");
  }

  private static TestMember withTrades(int count) throws Exception {
    TestMember member = SERVER.member("member");
    member.client().setHistory(ON);
    member.claim("ada", 1).get();
    assertThat(member.commit(trading(write("ada", 1, 1, "sword"), count)).get()).isTrue();
    return member;
  }

  private static void byHand(String change) throws Exception {
    SERVER.sql("set leasehold.entered = yes; " + change);
  }
}
