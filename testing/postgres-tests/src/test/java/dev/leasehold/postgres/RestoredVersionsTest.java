package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper.View;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Versions jump once for each restore, whichever release's after_restore the backup brings. */
@Timeout(180)
class RestoredVersionsTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  /** More than two steps take. */
  private static final String ADD_ROWS =
      "insert into leasehold.rows (key, epoch, version, value)"
          + " select '\\x74ff'::bytea || int4send(i), 1, i, 'v' from generate_series(1, 5000) i";

  private final long startMicros = System.currentTimeMillis() * 1000;

  @Test
  void aDumpThatSaysItIsRestoredIsRaisedBeforeItIsServed() throws Exception {
    Past.FORMAT_3.load(SERVER);
    SERVER.sql(ADD_ROWS);
    SERVER.sql("call leasehold.after_restore()");

    TestMember member = SERVER.member("member");

    assertThat(lowestVersion()).isGreaterThanOrEqualTo(startMicros);
    assertThat(member.claim("new", 1).get().row().version()).isGreaterThanOrEqualTo(startMicros);
    assertThat(member.read("ada").get()).isEqualTo("sword");
  }

  @Test
  void aRestoreThatOnlyTheAnchorKnowsOfIsRaisedOnce() throws Exception {
    TestMemory memory = new TestMemory(1, 50);
    call(memory);
    SERVER.sql(ADD_ROWS);
    changeStore("lineage = gen_random_uuid(), horizon_millis = leasehold.now_millis()");

    call(memory);
    long raised = lowestVersion();
    changeStore("horizon_millis = horizon_millis + 1");
    call(memory);

    assertThat(raised).isGreaterThanOrEqualTo(startMicros).isEqualTo(lowestVersion());
  }

  @Test
  void aRestoreAfterAFastClockIsServedOnceItIsDeclaredAgain() throws Exception {
    TestMemory memory = new TestMemory(1, 50);
    call(memory);
    SERVER.sql(ADD_ROWS);
    long fastMillis = System.currentTimeMillis() + 3_600_000;
    View view = memory.view();
    var report =
        new Anchor.Report(view.anchor().id(), new Anchor.Call(1, 1), List.of(), fastMillis);
    assertThat(memory.record(report, view.stamp()).get()).isTrue();

    SERVER.sql("call leasehold.after_restore()");
    assertThatThrownBy(() -> call(memory)).hasMessageContaining("after_restore");
    assertThatThrownBy(() -> call(memory)).hasMessageContaining("after_restore");
    SERVER.sql("call leasehold.after_restore()");
    memory.beforeMove.set(
        () -> {
          throw new IllegalStateException("killed");
        });
    assertThatThrownBy(() -> call(memory)).hasMessage("killed");
    call(memory);

    assertThat(lowestVersion()).isGreaterThan(fastMillis * 1000);
    assertThat(SERVER.sql("select horizon_millis <= leasehold.now_millis() from leasehold.store"))
        .containsExactly("t");
  }

  /** A known issue. The doubt about the first restore put its versions a minute ahead. */
  @Test
  void aRestoreSoonAfterOneThatWasDeclaredTwiceLowersVersions() throws Exception {
    TestMemory memory = new TestMemory(1, 50);
    call(memory);
    SERVER.sql(ADD_ROWS);
    String note = SERVER.sql("select leasehold.coordinator_note()::text").get(0);
    SERVER.sql("call leasehold.after_restore()");
    // The old database answers one more call, so the first declaration comes too early.
    long lastCallMillis = Long.parseLong(SERVER.sql("select leasehold.now_millis() + 1").get(0));
    View view = memory.view();
    var report =
        new Anchor.Report(view.anchor().id(), new Anchor.Call(1, 1), List.of(), lastCallMillis);
    assertThat(memory.record(report, view.stamp()).get()).isTrue();
    assertThatThrownBy(() -> call(memory)).hasMessageContaining("after_restore");
    SERVER.sql("call leasehold.after_restore()");
    call(memory);
    long afterFirst = lowestVersion();
    assertThat(afterFirst).isGreaterThan(lastCallMillis * 1000);

    // This puts back what the backup holds.
    SERVER.sql(
        "set session_replication_role = replica;"
            + " update leasehold.rows set version = 1 where key < '\\xffff';"
            + " update leasehold.store set purged_version = 0;"
            + " do $$ begin perform leasehold.set_coordinator_note('%s'); end $$".formatted(note));
    SERVER.sql("call leasehold.after_restore()");
    call(memory);

    long declaredMillis =
        Long.parseLong(SERVER.sql("select horizon_millis from leasehold.store").get(0));
    assumeTrue(
        declaredMillis < lastCallMillis + 60_000, "the second restore came within the minute");
    assertThat(lowestVersion())
        .as("This now holds, so take it off the known issues: versions never go back")
        .isLessThan(afterFirst);
  }

  @Test
  void aDumpThatWasOnlyMovedKeepsItsVersions() throws Exception {
    Past.FORMAT_3.load(SERVER);
    SERVER.sql(ADD_ROWS);

    SERVER.member("member");

    assertThat(lowestVersion()).isLessThanOrEqualTo(1);
  }

  private static void changeStore(String assignments) throws SQLException {
    SERVER.sql("set session_replication_role = replica; update leasehold.store set " + assignments);
  }

  private static long lowestVersion() throws SQLException {
    return Long.parseLong(
        SERVER.sql("select min(version) from leasehold.rows where key < '\\xffff'").get(0));
  }

  private static void call(TestMemory memory) throws SQLException {
    try (Session session = SERVER.session(memory, () -> "postgres")) {
      session.heartbeat();
    }
  }
}
