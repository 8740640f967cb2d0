package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Two databases that both have all of a cluster's data never both answer for it. */
@Timeout(180)
class OneServerTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1, "wal_level = logical");

  private final TestMemory memory = new TestMemory();

  @BeforeEach
  void copyADatabaseThatHasData() throws Exception {
    SERVER.sql("drop database if exists game with (force)");
    SERVER.sql("drop database if exists copy with (force)");
    SERVER.sql("create database game");
    TestMember first = on("game");
    first.create("ada", "1");
    first.client().store().close();
    SERVER.shutAndCopy("game", "copy");
    SERVER.allowConnections("game");
  }

  @Test
  void aStartOnTheOriginalJustAheadOfOneOnTheCopyShutsTheCopyOut() throws Exception {
    CompletableFuture<TestMember> original = new CompletableFuture<>();
    memory.beforeMove.set(() -> original.complete(on("game")));

    assertThatThrownBy(() -> on("copy")).hasMessageContaining("Check the URL");

    assertThat(original.get().commit(write("ada", 1, 2, "2")).get()).isTrue();
  }

  @Test
  void aSubscriberIsRefusedUntilItsSubscriptionIsDropped() throws Exception {
    SERVER.sql("game", "create publication reports for table leasehold.rows");
    SERVER.sql("game", "select pg_create_logical_replication_slot('reports', 'pgoutput')");
    SERVER.sql(
        "copy",
        "create subscription reports connection 'host=127.0.0.1 user=postgres dbname=game port=%d'"
                .formatted(SERVER.postgres.primaryPort())
            + " publication reports with (create_slot = false, copy_data = false)");
    try {
      assertThatThrownBy(() -> on("copy")).hasMessageContaining("logical replica");
    } finally {
      SERVER.sql("copy", "drop subscription reports");
    }

    assertThat(on("copy").read("ada").get()).isEqualTo("1");
  }

  @Test
  void aCopyThatFollowsByAnyMeansIsRefusedWhileTheOriginalIsInUse() throws Exception {
    makeTheCopyFollow();
    TestMember real = on("game");

    var copy = new TimelyHeartbeats(PostgresStore.at(SERVER.postgres.url("copy")));
    assertThatThrownBy(() -> SERVER.connect(memory.of(copy)))
        .hasMessageContaining("using another server");

    assertThat(real.commit(write("ada", 1, 2, "2")).get()).isTrue();
  }

  @Test
  void aProcessThatReconnectsToSuchACopyGetsNoAnswerThereAndHaltsNothing() throws Exception {
    makeTheCopyFollow();
    on("game");
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(SERVER.postgres.url("game") + "&ApplicationName=stray");
    TestMember stray =
        new TestMember(SERVER.connect(memory.of(new TimelyHeartbeats(PostgresStore.from(source)))));
    List<String> calls = SERVER.sql("copy", "select count(*) from leasehold.calls");

    source.setDatabaseName("copy");
    disconnect("application_name = 'stray'");
    var commit = stray.commit(write("ada", 1, 2, "2"));
    String asked = "select count(*) > %s + 5 from leasehold.calls".formatted(calls.get(0));
    TestServer.await(() -> commit.isDone() || SERVER.sql("copy", asked).contains("t"));
    assertThat(commit).isNotDone();

    source.setDatabaseName("game");
    disconnect("application_name = 'stray'");
    assertThat(commit.get()).isTrue();
    assertThat(SERVER.sql("copy", "select version from leasehold.entries")).containsExactly("1");
    assertThat(SERVER.sql("game", "select version from leasehold.entries")).containsExactly("2");
  }

  @Test
  void withoutTheCoordinatorNoCallIsAnswered() throws Exception {
    TestMember member = on("game");
    memory.isAway = true;
    var commit = member.commit(write("ada", 1, 2, "2"));
    member.expectNoAnswer(commit);
    var read = member.read("absent");
    member.expectNoAnswer(
        CompletableFuture.anyOf(
            read,
            member.claim("bo", 1),
            member.findReceipt("ada", TestMember.receiptOfNow()),
            member.scan(new Scan("players", "", null, 9, true))));

    memory.isAway = false;
    assertThat(commit.get()).isTrue();
    assertThat(read.get()).isNull();
  }

  @Test
  void aProcessThatWasCutOffWhileTheClusterMovedToACopyGetsNoAnswerFromTheOriginal()
      throws Exception {
    TestMemory cutOff = memory.link();
    TestMember running =
        new TestMember(SERVER.connect(cutOff.of(PostgresStore.at(SERVER.postgres.url("game")))));
    cutOff.isAway = true;
    copyAgain();

    assertThat(on("copy").commit(write("ada", 1, 2, "on the copy")).get()).isTrue();
    var commit = running.commit(write("ada", 1, 2, "on the original"));
    running.expectNoAnswer(commit);
    cutOff.isAway = false;
    running.expectNoAnswer(commit);
  }

  @Test
  void aCopyThatLacksOnlyTheLastAnswerIsRefusedThoughNoProcessRemembersThat() throws Exception {
    try (Session killed = SERVER.session(memory, () -> "game")) {
      killed.heartbeat();
      killed.discard();
      copyAgain();
      killed.heartbeat();
    }

    assertThatThrownBy(() -> on("copy")).hasMessageContaining("a copy, an old backup");
    assertThat(on("game").read("ada").get()).isEqualTo("1");
  }

  @Test
  void aCopyThatIsGivenTheOriginalsNameIsStillAnotherServer() throws Exception {
    try (Session paused = SERVER.session(memory, () -> "game");
        Session other = SERVER.session(memory, () -> "game")) {
      paused.heartbeat();
      paused.discard();
      copyAgain();
      other.heartbeat();
      SERVER.sql("drop database game with (force)");
      SERVER.sql("alter database copy rename to game");

      assertThatThrownBy(paused::heartbeat).hasMessageContaining("a copy, an old backup");
    }
  }

  /** An open bug. All that a clone with its memory has over a copy is its original's name. */
  @Test
  void aCloneOfARunningServerServesOlderData() throws Exception {
    AtomicReference<String> reached = new AtomicReference<>("game");
    try (Session reader = SERVER.session(memory, reached::get)) {
      assertThat(adaBy(reader)).isEqualTo("1");
      reader.discard();
      copyAgain();
      SERVER.sql(
          "copy",
          "create or replace function leasehold.server() returns text language sql as $$ select '%s' $$"
              .formatted(SERVER.sql("game", "select leasehold.server()").get(0)));
      assertThat(on("game").commit(write("ada", 1, 2, "2")).get()).isTrue();

      reached.set("copy");

      assertThat(adaBy(reader))
          .as("This now holds, so take it off the known issues: the clone gives no answer")
          .isEqualTo("1");
    }
  }

  private static @Nullable String adaBy(Session session) throws SQLException {
    CompletableFuture<Store.Reading> reading = new CompletableFuture<>();
    Loads.Ask read = Loads.read(TestMember.key("ada"), reading::complete);
    new Loads(new RowAges(System::nanoTime), () -> TestServer.RETENTION)
        .send(session, List.of(read));
    read.deliver();
    return TestMember.valueOf(reading.join().row());
  }

  @Test
  void anAdmissionThatHangsHoldsUpNoOtherConnection() throws Exception {
    TestMember member = on("game");
    CompletableFuture<Void> released = new CompletableFuture<>();
    CompletableFuture<Void> hangs = new CompletableFuture<>();
    memory.beforeMove.set(
        () -> {
          hangs.complete(null);
          released.join();
        });
    try {
      SERVER.postgres.restart();
      hangs.get();

      assertThat(member.commit(write("ada", 1, 2, "2")).get()).isTrue();
    } finally {
      released.complete(null);
    }
  }

  @Test
  void aConnectionsCallsOnACopyDoNotHideACallOfItsOwnThatIsRecordedLate() throws Exception {
    AtomicReference<String> reached = new AtomicReference<>("game");
    try (Session session = SERVER.session(memory, reached::get)) {
      session.heartbeat();
      session.discard();
      copyAgain();
      Anchor.Call call =
          session
              .callIn(Server.of(session), Admission.ANY_COORDINATOR, String.class, "heartbeat")
              .call();
      AnchorKeeper.View view = memory.view();
      memory.record(new Anchor.Report(view.anchor().id(), call, List.of(), 0), view.stamp()).get();
      reached.set("copy");
      session.discard();

      assertThatThrownBy(session::heartbeat).hasMessageContaining("a copy, an old backup");
    }
  }

  @Test
  void theCallsOfProcessesThatHaveGoneLeaveTheAnchor() throws Exception {
    for (int i = 0; i < 40; i++) {
      try (Session killed = SERVER.session(memory, () -> "game")) {
        killed.heartbeat();
      }
    }
    assertThat(memory.view().anchor().calls()).hasSizeGreaterThan(40);

    on("game");
    TestServer.await(() -> memory.view().anchor().calls().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows", "receipts", "store", "calls"})
  void aTableThatIsEmptiedUnderTheSameServersNameIsNotServed(String table) throws Exception {
    TestMember member = on("game");
    TestServer.await(() -> member.client().read(TestMember.key("ada")).waitNanos() == 0);

    // The crash of one server process does this to an unlogged table.
    SERVER.sql("game", "set session_replication_role = replica; truncate leasehold." + table);

    member.expectNoAnswer(
        table.equals("rows")
            ? member.read("ada")
            : member.findReceipt("ada", TestMember.receiptOfNow()));
  }

  private static void copyAgain() throws SQLException {
    SERVER.sql("drop database copy");
    SERVER.shutAndCopy("game", "copy");
    SERVER.allowConnections("game");
  }

  /** It then seems to have every call of the original's, as a replica without lag does. */
  private static void makeTheCopyFollow() throws SQLException {
    SERVER.sql(
        "copy",
        "create or replace function leasehold.lacks(answered bigint[]) returns boolean"
            + " language sql as 'select false'");
  }

  private static void disconnect(String condition) throws SQLException {
    SERVER.sql("select pg_terminate_backend(pid, 60000) from pg_stat_activity where " + condition);
  }

  private TestMember on(String database) {
    return new TestMember(
        SERVER.connect(memory.of(PostgresStore.at(SERVER.postgres.url(database)))));
  }
}
