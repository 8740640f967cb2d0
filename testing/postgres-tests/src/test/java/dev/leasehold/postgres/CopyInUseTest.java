package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that runs reaches a whole copy, which has the note of one that was cut off. */
@Timeout(180)
class CopyInUseTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private static final long OTHER_PROCESS = 7;

  private final TestMemory memory = new TestMemory();
  private String reached = "game";
  private final Database database =
      new Database(() -> DriverManager.getConnection(SERVER.postgres.url(reached)), "", false);
  private final Admission admission = new Admission(database, memory, TestServer.CLUSTER);

  @BeforeEach
  void createTheOriginal() throws SQLException {
    SERVER.sql("drop database if exists game with (force)");
    SERVER.sql("drop database if exists copy with (force)");
    SERVER.sql("create database game");
    database.guardWith(admission);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, -3000})
  void itIsRefusedIfTheNoteIsAboutAsNewAsTheMark(int millisAfterMark) throws SQLException {
    reachCopyWithNote(OTHER_PROCESS, millisAfterMark);

    assertThatThrownBy(this::call).hasMessageContaining("may still be using");
  }

  @Test
  void aNoteFromLongBeforeTheMarkDoesNotCount() throws SQLException {
    reachCopyWithNote(OTHER_PROCESS, -6000);

    assertThat(call()).isTrue();
  }

  @Test
  void norDoesItsOwnOnceItHearsTheCoordinator() throws SQLException {
    reachCopyWithNote(admission.process, 1000);

    assertThat(call()).isTrue();
  }

  @Test
  void aProcessTakesItsNoteBackOnceItHearsTheCoordinator() throws Exception {
    String notes = "select 1 from leasehold.calls where call < 0";
    SERVER.connect(memory.of(PostgresStore.at(SERVER.postgres.url("game"))));
    memory.isAway = true;
    TestServer.await(() -> !SERVER.sql("game", notes).isEmpty());

    memory.isAway = false;

    TestServer.await(() -> SERVER.sql("game", notes).isEmpty());
  }

  private void reachCopyWithNote(long process, int millisAfterMark) throws SQLException {
    try (Session session = new Session(database)) {
      session.call(Boolean.class, "note_unmarked_use", process, true);
    }
    SERVER.sql(
        "select pg_terminate_backend(pid, 60000) from pg_stat_activity where datname = 'game'");
    SERVER.sql("create database copy template game");
    String noted =
        "select (1000 * extract(epoch from max(called_at)))::bigint from leasehold.calls where call < 0";
    long markedMillis = Long.parseLong(SERVER.sql("copy", noted).get(0)) - millisAfterMark;
    Mark mark = Mark.parse(memory.mark());
    memory.replaceMark(
        mark.toBytes(),
        new Mark(mark.lineage(), mark.server(), markedMillis, mark.call()).toBytes());
    reached = "copy";
  }

  private boolean call() throws SQLException {
    try (Session session = new Session(database)) {
      return session.call(Boolean.class, "note_unmarked_use", OTHER_PROCESS + 1, false);
    }
  }
}
