package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.HistorySetting;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A thousand topics each have an entry whose time has passed. */
@Timeout(120)
class HistoryPurgeTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private static final int TOPICS = 1000;

  @BeforeEach
  void fileOldEntries() throws Exception {
    TestMember member = SERVER.member("member");
    member.client().setHistory(new HistorySetting("players", 1, 1, 60_000, 1));
    member.client().store().close();
    SERVER.sql(
        """
        set leasehold.entered = yes;
        select leasehold.add_setting(('leasehold.events/' || n)::bytea, 1, 1000)
          from generate_series(1, %d) n;
        insert into leasehold.feed_entries (filed_millis, feed_id, part, place, key, body)
          select 1, id, id %% 16, int8send(1::bigint) || int8send(1::bigint), 'key', 'body'
          from leasehold.history_tables where leasehold.is_feed(name)
        """
            .formatted(TOPICS));
  }

  @Test
  void aStepTakesOneRangeOfTopicsAndAPassTakesAll() throws Exception {
    HistoryPurge purge = new HistoryPurge();
    purge.beginPass(false);
    try (Session session = SERVER.session()) {
      for (HistoryPurge.Step step = purge.next(); step != null; step = purge.next()) {
        int before = entries();
        purge.ended(step, step.run(session));
        assertThat(before - entries()).isLessThanOrEqualTo(HistoryPurge.RANGE_IDS);
      }
    }
    assertThat(entries()).isZero();
  }

  @Test
  void aStoreMakesItsPassesByItself() throws Exception {
    SERVER.member("another");

    TestServer.await(() -> entries() == 0);
    assertThat(entries()).isZero();
  }

  @Test
  void aRangeThatAlwaysHasMoreTakesTurnsWithTheOthers() {
    HistoryPurge purge = new HistoryPurge();
    purge.beginPass(false);
    List<Integer> ranges = new ArrayList<>();
    for (int answer : new int[] {3, 2, 3, 0, 3}) {
      HistoryPurge.Step step = purge.next();
      ranges.add(step.firstId() / HistoryPurge.RANGE_IDS);
      purge.ended(step, answer);
    }
    assertThat(ranges).containsExactly(0, 1, 0, 2, 0);
    assertThat(purge.isInPass()).isFalse();
  }

  private static int entries() throws SQLException {
    return Integer.parseInt(
        SERVER.sql("select count(*) from leasehold.feed_entries where feed_id > 0").get(0));
  }
}
