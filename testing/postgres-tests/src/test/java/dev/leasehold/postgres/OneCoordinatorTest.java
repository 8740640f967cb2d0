package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.store.Commit;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The database serves one coordinator, and only a successor takes its place. */
@Timeout(180)
class OneCoordinatorTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String REFUSAL = "This database serves coordinators of generation";

  private final TestMemory first = new TestMemory(1, 50);
  private final TestMemory rebuilt = new TestMemory(2, 60);

  @Test
  void aRebuiltCoordinatorServesOnceTheDatabaseIsAdopted(@TempDir Path folder) throws Exception {
    PostgresStore store = PostgresStore.at(SERVER.postgres.url());
    try (TestGateways servers = new TestGateways(folder, TestServer.RETENTION)) {
      servers.gateway(store);
      Table<Long> gold = servers.start(servers.builder()).table("gold", Codecs.int64());
      gold.put("ada", 1L);

      servers.rebuildCoordinator();
      TestServer.await(() -> SERVER.log().contains("ERROR:  The coordinator has been rebuilt"));
      SERVER.sql("call leasehold.adopt(2)");

      assertThat(gold.update("ada", coins -> coins + 1)).isEqualTo(2);
    }
  }

  @Test
  void aMemberWithNoCommandShowsOverdueTimersAfterARebuild(@TempDir Path folder) throws Exception {
    Command<Long, Void, Void> pay =
        new Command<>("pay", 1, Codecs.none(), Codecs.none(), (cell, none) -> null);
    Command<Long, Void, Void> invest =
        new Command<>(
            "invest",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.set(1L);
              cell.schedule("pay", cell.now(), pay, null);
              return null;
            });
    try (TestGateways servers = new TestGateways(folder, TestServer.RETENTION)) {
      servers.gateway(PostgresStore.at(SERVER.postgres.url()));
      try (Leasehold game = servers.start(servers.builder().register(invest))) {
        game.table("gold", Codecs.int64()).apply("ada", invest, null);
      }
      servers.rebuildCoordinator();
      SERVER.sql("call leasehold.adopt(2)");

      Leasehold watcher = servers.start(servers.builder());

      TestServer.await(() -> watcher.stats().timersLateMillis() > 0);
    }
  }

  @Test
  void aSecondCoordinatorOfTheSameGenerationIsRefusedAndGetsNoAnchor() throws Exception {
    TestMemory link = first.link();
    TestMemory rival = new TestMemory(1, 60);
    try (Session running = session(link)) {
      running.heartbeat();
      link.leadTo(rival);

      assertThatThrownBy(running::heartbeat).hasMessageContaining("another coordinator");
      assertThatThrownBy(running::heartbeat).hasMessageContaining(REFUSAL);
      assertThatThrownBy(() -> call(rival)).hasMessageContaining(REFUSAL);
      assertThat(rival.view().anchor().isNone()).isTrue();
      link.leadTo(first);
      running.heartbeat();
    }
  }

  @Test
  void aGenerationIsGrantedOnlyByNameAndOnlyOnce() throws Exception {
    call(first);
    assertThatThrownBy(() -> call(rebuilt)).hasMessageContaining("leasehold.adopt(2)");
    SERVER.sql("call leasehold.adopt(20)");
    assertThatThrownBy(() -> call(rebuilt)).hasMessageContaining("leasehold.adopt(2)");
    call(first);

    SERVER.sql("call leasehold.adopt(2)");
    call(rebuilt);

    assertThatThrownBy(() -> call(new TestMemory(2, 70))).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> call(new TestMemory(20, 70))).hasMessageContaining("adopt(20)");
    assertThatThrownBy(() -> SERVER.sql("call leasehold.adopt(2)")).hasMessageContaining("already");
    assertThatThrownBy(() -> SERVER.sql("call leasehold.adopt(null)"))
        .hasMessageContaining("from 2");
  }

  @Test
  void aCopyThatIsMadeAfterAdoptDoesNotHaveItsGrant() throws Exception {
    SERVER.sql("create database adopted");
    call(first, "adopted");
    SERVER.sql("adopted", "call leasehold.adopt(2)");
    SERVER.shutAndCopy("adopted", "stale");
    SERVER.allowConnections("adopted");
    call(rebuilt, "adopted");

    assertThatThrownBy(() -> call(new TestMemory(2, 70), "stale"))
        .hasMessageContaining("leasehold.adopt(2)");
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void anOldCopyThatIsAdoptedByMistakeIsServed() throws Exception {
    SERVER.sql("create database newer");
    call(first, "newer");
    SERVER.shutAndCopy("newer", "older");
    SERVER.allowConnections("newer");
    call(first, "newer");

    SERVER.sql("older", "call leasehold.adopt(2)");

    assertThatCode(() -> call(rebuilt, "older"))
        .as("This now holds, so take it off the known issues: the older database is refused")
        .doesNotThrowAnyException();
  }

  @Test
  void aRebuiltCoordinatorTakesNoEmptyDatabase() {
    assertThatThrownBy(() -> call(rebuilt)).hasMessageContaining("empty");
  }

  @Test
  void theNextGenerationShutsOutTheProcessesAndEpochsOfTheLast() throws Exception {
    PostgresStore store = PostgresStore.at(SERVER.postgres.url());
    TestMember left = new TestMember(SERVER.connect(first.of(store)));
    left.create("ada", "1");
    Commit landed = TestMember.commitOf(TestMember.write("ada", 1, 2, "2"));
    assertThat(left.client().commit(landed)).isTrue();

    SERVER.sql("call leasehold.adopt(2)");
    TestMember gateway = new TestMember(SERVER.connect(rebuilt.of(store)));

    left.expectNoAnswer(left.commit(TestMember.write("ada", 1, 3, "3")));
    assertThat(gateway.client().commit(landed)).isTrue();
    assertThat(gateway.commit(TestMember.write("ada", 1, 3, "3")).get()).isFalse();
    assertThat(gateway.claim("ada", 2).get().row()).isNull();
    assertThat(gateway.claim("bo", 2).get().row()).isNull();
    assertThat(TestMember.valueOf(gateway.claim("ada", (1L << 52) + 1).get().row())).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 50", "2 40 a,b,c", ""})
  void aRestoreWithAnEarlierNoteTakesOnlyTheCoordinatorThatHasTheAnchor(String note)
      throws Exception {
    call(first);
    SERVER.sql("call leasehold.adopt(2)");
    call(rebuilt);
    SERVER.sql("select leasehold.set_coordinator_note(string_to_array('%s', ' '))".formatted(note));
    SERVER.sql("call leasehold.after_restore()");

    assertThatThrownBy(() -> call(new TestMemory(2, 70))).hasMessageContaining("coordinator");
    call(rebuilt);
    assertThatThrownBy(() -> call(first)).hasMessageContaining(REFUSAL);
  }

  private static Session session(TestMemory memory) {
    return SERVER.session(memory, () -> "postgres");
  }

  private static void call(TestMemory memory) throws SQLException {
    call(memory, "postgres");
  }

  private static void call(TestMemory memory, String database) throws SQLException {
    try (Session session = SERVER.session(memory, () -> database)) {
      session.heartbeat();
    }
  }
}
