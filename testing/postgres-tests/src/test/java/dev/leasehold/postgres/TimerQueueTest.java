package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Timer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the store's contract cannot ask of timers: the floor of a queue, failovers and the view. */
@Timeout(180)
class TimerQueueTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private TestMember member;
  private long version;

  @BeforeEach
  void connect() {
    member = SERVER.member("member");
  }

  @Test
  void lookingForTimersShutsNoEarlierReleaseOutButExpectingThemDoes() throws Exception {
    assertThat(member.timers()).isEmpty();
    assertThat(new TestFeed(member).drain().entries).isEmpty();
    assertThat(SERVER.sql("select format from leasehold.store")).containsExactly("3");

    member.expectTimers().get();

    assertThat(SERVER.sql("select format from leasehold.store")).containsExactly("4");
  }

  @Test
  void aTimerThatIsPutBelowTheFloorIsFound() throws Exception {
    change(List.of(), List.of(timer("late", 9000)));
    assertThat(names()).containsExactly("late");

    change(List.of(), List.of(timer("early", 0)));

    assertThat(names()).containsExactly("early", "late");
  }

  @Test
  void soIsOneWhoseCommitWasStillRunningWhenTheFloorWasNoted() throws Exception {
    member.expectTimers().get();
    try (Connection slow =
        SERVER.transaction(
            "set leasehold.entered = yes; select leasehold.put_timers('{}', '{0}',"
                + " array['players\\377bo'::bytea], '{slow}', '{1}', '{5}', '{0}', '{0}', '{close}', '{lot}')")) {
      change(List.of(), List.of(timer("late", 9000)));
      assertThat(names()).containsExactly("late");
      slow.commit();
    }

    assertThat(names()).containsExactly("slow", "late");
  }

  @Test
  void aFloorThatAnotherServerNotedCountsForNothing() throws Exception {
    change(List.of(), List.of(timer("early", 5)));

    SERVER.sql(
        "set leasehold.entered = yes; update leasehold.timer_floors"
            + " set floor_millis = 9000, seen = 'dumped 999999999:999999999:'");

    assertThat(names()).containsExactly("early");
  }

  @Test
  void timersThatHaveRunAreNotSteppedOverAgainWhileAReportKeepsThem() throws Exception {
    List<Timer> run = IntStream.range(0, 10_000).mapToObj(i -> timer("run" + i, i)).toList();
    change(List.of(), run);
    try (Connection report =
            SERVER.transaction("set transaction isolation level repeatable read; select");
        Connection reader =
            SERVER.transaction(
                "set leasehold.entered = yes; set enable_seqscan = off; set enable_bitmapscan = off")) {
      change(run, List.of(timer("waiting", 20_000)));
      assertThat(names()).containsExactly("waiting");

      ResultSet found =
          reader
              .createStatement()
              .executeQuery(
                  "select leasehold.timer_floor(false, leasehold.server() || ' ' || pg_current_snapshot()),"
                      + " pg_stat_get_xact_tuples_returned('leasehold.timer_queue_due'::regclass)");
      found.next();
      assertThat(found.getLong(1)).isEqualTo(20_000);
      assertThat(found.getLong(2)).isOne();
      report.rollback();
    }
  }

  @Test
  void aRunThatTheStandbyLacksIsResentAndAppliesOnce() throws Exception {
    List<Timer> due = List.of(timer("close", 5));
    change(List.of(), due);
    SERVER.postgres.stopStandby();
    var run = member.commit(changing(due, List.of()));
    try {
      // The owner cancels its wait after a few seconds, which makes the commit visible.
      TestServer.await(() -> SERVER.sql("select 1 from leasehold.timers").isEmpty());
    } finally {
      SERVER.postgres.promoteStandby();
    }

    assertThat(run.get()).isTrue();
    assertThat(names()).isEmpty();
    assertThat(member.commit(changing(due, List.of())).get()).isFalse();
  }

  @Test
  void aCommitThatPutsOneTimerTwiceIsRejectedAndStopsNoOther() throws Exception {
    Timer twice = timer("twice", 5);
    var both = new Attachment.Timers(List.of(), List.of(), List.of(twice, twice));
    var faulty = member.commit(write("bo", 1, 1, "axe").claiming().with(both));

    change(List.of(), List.of(timer("once", 5)));

    assertThat(faulty.get()).isFalse();
    assertThat(names()).containsExactly("once");
  }

  @Test
  void theViewShowsEveryTimerAndTakesNoWrite() throws Exception {
    change(List.of(), List.of(timer("soon", 1500), timer("ne\0ver", Long.MAX_VALUE)));

    assertThat(
            SERVER.sql(
                "select concat_ws(' ', table_name, key, name, extract(epoch from due)::float, command, failures)"
                    + " from leasehold.timers order by due"))
        .containsExactly("players ada soon 1.5 close 0", "players ada ne\\000ver Infinity close 0");
    assertThatThrownBy(() -> SERVER.sql("delete from leasehold.timers"))
        .hasMessageContaining("view");
  }

  static Timer timer(String name, long dueMillis) {
    return new Timer(TestMember.key("ada"), name, 7, dueMillis, 0, "close", new byte[] {0, 1});
  }

  private List<String> names() throws Exception {
    return member.timers().stream().map(Timer::name).toList();
  }

  private void change(List<Timer> run, List<Timer> put) throws Exception {
    assertThat(member.commit(changing(run, put)).get()).isTrue();
  }

  private Commit.Write changing(List<Timer> run, List<Timer> put) {
    return write("ada", 1, ++version, "sword")
        .claiming()
        .with(
            new Attachment.Timers(
                run.stream().map(Timer::ref).toList(),
                run.stream().map(Timer::name).toList(),
                put));
  }
}
