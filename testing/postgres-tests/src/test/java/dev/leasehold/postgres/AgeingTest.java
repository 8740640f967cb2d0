package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestFeed.emitting;
import static dev.leasehold.postgres.TestHistory.trading;
import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Records and entries that are kept for a minute stay for one, whatever the clocks do. */
@Timeout(180)
class AgeingTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private static final long DAY_SECONDS = 86_400;

  private TestMember member;
  private long version;

  @BeforeEach
  void writeOnce() throws Exception {
    member = SERVER.member("member");
    for (String name : List.of("players", TestFeed.NAME)) {
      member.client().setHistory(new HistorySetting(name, 1, 1, 60_000, 1));
    }
    member.claim("ada", 1).get();
    writeAgain();
  }

  @Test
  void aStepOfBothClocksDropsNothingEarly() throws Exception {
    pass(3);
    stepClocks(DAY_SECONDS);
    pass(3);
    stepClocks(DAY_SECONDS);
    assertThat(recordsAndEntries()).containsExactly("1", "1");

    pass(9);
    assertThat(recordsAndEntries()).containsExactly("0", "0");
  }

  @Test
  void entriesThatBothClocksDatedAheadLeaveAfterTheCorrection() throws Exception {
    stepClocks(-DAY_SECONDS);
    writeAgain();
    pass(6);
    assertThat(recordsAndEntries()).endsWith("2");

    pass(9);
    assertThat(recordsAndEntries()).endsWith("0");
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void aPurgingProcessWhoseClockIsBehind() throws SQLException {
    assertThat(timeMovesWithAClockThatIsBehindBy(0)).isTrue();

    assertThat(timeMovesWithAClockThatIsBehindBy(DAY_SECONDS))
        .as("This now holds, so take it off the known issues: the clean-up goes on")
        .isFalse();
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void aRecordThatItsWriterDatedAhead() throws Exception {
    HistoryRecord ahead =
        new HistoryRecord(
            new History.Id(++version, 0),
            System.currentTimeMillis() + DAY_SECONDS * 1000,
            History.Kind.PUT,
            RequestId.of("order-10", Instant.ofEpochMilli(1400)),
            "",
            0,
            History.ArgumentStatus.KEPT,
            new byte[0],
            List.of(),
            new byte[] {0, 1});
    var put = write("ada", 1, version, "shield").with(new Attachment.Records(List.of(ahead)));
    assertThat(member.commit(emitting(put)).get()).isTrue();
    writeAgain();

    pass(15);

    assertThat(recordsAndEntries())
        .as("This now holds, so take it off the known issues: it and the next leave in a minute")
        .containsExactly("2", "0");
  }

  private static boolean timeMovesWithAClockThatIsBehindBy(long seconds) throws SQLException {
    try (Connection locked =
            SERVER.transaction(
                "set leasehold.entered = yes; select pg_advisory_xact_lock(1818583411, 5);"
                    + " update leasehold.history_tables set horizon_millis = leasehold.now_millis() - 10000 where id = 0");
        Statement statement = locked.createStatement();
        ResultSet moved =
            statement.executeQuery(
                "select before < upper(leasehold.count_time(leasehold.now_millis() - %d, 0)) from (select leasehold.noted_millis() offset 0) noted(before)"
                    .formatted(seconds * 1000))) {
      return moved.next() && moved.getBoolean(1);
    }
  }

  private void writeAgain() throws Exception {
    assertThat(member.commit(emitting(trading(write("ada", 1, ++version, "sword"), 1))).get())
        .isTrue();
  }

  private static void pass(int purges) throws SQLException {
    for (int i = 0; i < purges; i++) {
      stepClocks(5);
    }
  }

  /** Moves every stored time the other way, and purges. */
  private static void stepClocks(long seconds) throws SQLException {
    SERVER.sql(
        """
        set leasehold.entered = yes;
        select pg_advisory_xact_lock(1818583411, 5);
        update leasehold.records set filed_millis = filed_millis - (%1$s);
        update leasehold.feed_entries set filed_millis = filed_millis - (%1$s);
        update leasehold.history_tables
          set horizon_millis = horizon_millis - (%1$s), purged_millis = purged_millis - (%1$s),
            dropped[1] = (select range_agg(int8range(lower(s) - (%1$s), upper(s) - (%1$s)))::text::bytea
                          from unnest(encode(dropped[1], 'escape')::int8multirange) s)
          where id = 0
        """
            .formatted(seconds * 1000));
    try (Session session = SERVER.session()) {
      new HistoryPurge.Step(0, true).run(session);
    }
  }

  private static List<String> recordsAndEntries() throws SQLException {
    return SERVER.sql(
        "select count(*) from leasehold.records where table_id > 0"
            + " union all select count(*) from leasehold.feed_entries where feed_id > 0");
  }
}
