package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static dev.leasehold.postgres.TestServer.configure;
import static dev.leasehold.postgres.TestServer.source;
import static dev.leasehold.postgres.TestServer.url;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** No answer is passed on until a standby itself has said that it has the call. */
@Timeout(180)
class StandbysTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String NAMES = "synchronous_standby_names";
  private static final String STANDBY = "walreceiver";

  @BeforeEach
  void awaitTheEndOfTheLastTestsSenders() throws Exception {
    awaitSenders(1);
    configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"*", "ANY 1 (*)", "FIRST 1 (walreceiver, spare)", "ANY 1 (spare, walreceiver)"})
  void anyNamesWillDoForNewAndRunningProcesses(String names) throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "1");
    configure(SERVER.postgres.primaryPort(), NAMES, names);

    assertThat(running.commit(write("ada", 1, 2, "2")).get()).isTrue();
    PostgresStore old = store().durableWithout("every_standby", "standby_names", "minor_release");
    assertThat(new TestMember(SERVER.connect(old)).read("ada").get()).isEqualTo("2");
  }

  @Test
  void aRunningProcessAsksTheStandbyFromTheMomentThatOneIsNamed() throws Exception {
    configure(SERVER.postgres.primaryPort(), NAMES, "");
    TestMember running = SERVER.member("running");
    String standby = url(SERVER.postgres.standbyPort());
    CompletableFuture<Boolean> commit;
    TestServer.run(standby, "select pg_wal_replay_pause()");
    try {
      running.create("ada", "1");
      configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
      commit = running.commit(write("ada", 1, 2, "2"));
      running.expectNoAnswer(commit);
    } finally {
      TestServer.run(standby, "select pg_wal_replay_resume()");
    }
    assertThat(commit.get()).isTrue();
  }

  @Test
  void noCallIsRecordedThatWouldGetTheStandbyRefusedAfterItsPromotion() throws Exception {
    TestMemory memory = new TestMemory();
    TestMember running = new TestMember(SERVER.connect(memory.of(store())));
    String standby = url(SERVER.postgres.standbyPort());
    TestServer.run(standby, "select pg_wal_replay_pause()");
    try {
      TestServer.await(
          () ->
              TestServer.run(standby, "select pg_get_wal_replay_pause_state()").contains("paused"));
      running.expectNoAnswer(running.claim("ada", 1));

      String anchored = Arrays.toString(Columns.pairs(memory.view().anchor().calls()));
      assertThat(TestServer.run(standby, "select leasehold.lacks(array" + anchored + ")"))
          .containsExactly("f");
    } finally {
      TestServer.run(standby, "select pg_wal_replay_resume()");
    }
  }

  @Test
  void aSourceForEachServerFollowsAPromotion() throws Exception {
    TestMember member = new TestMember(SERVER.connect(storeOfSources()));
    member.create("ada", "1");

    SERVER.postgres.promoteStandby();

    assertThat(member.commit(write("ada", 1, 2, "2")).get()).isTrue();
  }

  @Test
  void thePrimaryUnderASecondNameIsNoStandby() {
    int port = SERVER.postgres.primaryPort();
    String twice = url(port).replace("//", "//localhost:" + port + ",");

    assertThatThrownBy(() -> SERVER.connect(PostgresStore.at(twice)))
        .hasMessageContainingAll("No standby in the URL", "is not a standby");
  }

  @Test
  void aStandbyWithoutFsyncStopsNewAndRunningProcessesUnlessItIsDeclared() throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "1");
    CompletableFuture<Boolean> commit;
    try {
      configure(SERVER.postgres.standbyPort(), "fsync", "off");
      assertThatThrownBy(() -> SERVER.member("new")).hasMessageContaining("has fsync = off");
      // An idle process asks its database each second, so a long silence means that it is refused.
      TestServer.await(() -> running.client().store().silentNanos() > 6_000_000_000L);
      commit = running.commit(write("ada", 1, 2, "2"));

      new TestMember(SERVER.connect(store().durableWithout("standby_fsync"))).create("bo", "1");
      assertThat(commit).isNotDone();
    } finally {
      configure(SERVER.postgres.standbyPort(), "fsync", "on");
    }
    assertThat(commit.get()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full_page_writes", "standby_fsync", "fsync"})
  void aStandbyThatCannotBeAskedIsRefusedWhateverIsDeclared(String declared) throws Exception {
    int port = SERVER.postgres.primaryPort();
    for (PostgresStore primaryOnly :
        List.of(PostgresStore.at(url(port)), PostgresStore.from(source(port)))) {
      assertThatThrownBy(() -> SERVER.connect(primaryOnly.durableWithout(declared)))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContainingAll("List the synchronous standby in the URL", "DataSource");
    }
    assertThat(SERVER.sql("select 1 from pg_namespace where nspname = 'leasehold'")).isEmpty();
  }

  @Test
  void whatIsDeclaredOfTheStandbyExcusesNoPrimary() throws Exception {
    PostgresStore declared = store().durableWithout("standby_fsync");
    SERVER.connect(declared);
    try {
      configure(SERVER.postgres.primaryPort(), "fsync", "off");
      assertThatThrownBy(() -> SERVER.connect(declared)).hasMessageContaining("With fsync = off");
    } finally {
      configure(SERVER.postgres.primaryPort(), "fsync", "on");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "*, archive, full_page_writes, url",
    "walreceiver, walreceiver, full_page_writes, url",
    "walreceiver, walreceiver, fsync, url",
    "walreceiver, walreceiver, standby_fsync, url",
    "walreceiver, walreceiver, standby_fsync, sources"
  })
  void anArchiverOfTheLogDoesNotStandInForTheStandby(
      String names, String name, String declared, String way) throws Exception {
    configure(SERVER.postgres.primaryPort(), NAMES, names);
    PostgresStore store =
        way.equals("url") ? storeOfNewUser(name + "_" + declared) : storeOfSources();
    TestMember running = new TestMember(SERVER.connect(store.durableWithout(declared)));
    running.create("ada", "1");
    CompletableFuture<Boolean> commit;
    SERVER.postgres.stopStandby();
    awaitSenders(0);
    try (Connection archiver = sender("true", name)) {
      String end = "select pg_current_wal_flush_lsn()";
      PGReplicationStream log =
          archiver
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .physical()
              .withStartPosition(LogSequenceNumber.valueOf(SERVER.sql(end).get(0)))
              .start();
      commit = running.commit(write("ada", 1, 2, "2"));
      String acknowledged = "select 1 from pg_stat_replication where sync_state = 'sync'";
      for (int rounds = 0; rounds < 100 && !commit.isDone(); Thread.sleep(10)) {
        log.readPending();
        log.setFlushedLSN(LogSequenceNumber.valueOf(SERVER.sql(end).get(0)));
        log.forceUpdateStatus();
        rounds += SERVER.sql(acknowledged).size();
      }
      assertThat(commit).isNotDone();
    } finally {
      awaitSenders(0);
      SERVER.postgres.startStandby();
    }
    assertThat(commit.get()).isTrue();
  }

  private static void awaitSenders(int count) throws Exception {
    TestServer.await(() -> SERVER.sql("select pid from pg_stat_replication").size() == count);
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void aStandbysLostConnectionIsNotASecondStandby() throws Exception {
    configure(SERVER.postgres.primaryPort(), NAMES, "ANY 1 (walreceiver)");
    TestMember running = new TestMember(SERVER.connect(storeOfNewUser("patient")));
    running.create("ada", "1");
    String lost = SERVER.sql("select pid from pg_stat_replication").get(0);
    // A sender that is paused stays listed, as one does that has not heard of its connection's end.
    signal("-STOP", lost);
    try {
      TestServer.run(
          url(SERVER.postgres.standbyPort()),
          "select pg_terminate_backend(pid) from pg_stat_wal_receiver");
      TestServer.await(() -> SERVER.sql("select pid from pg_stat_replication").size() == 2);

      // For long enough that a periodic look at the standbys would meet both senders.
      long endNanos = System.nanoTime() + 7_000_000_000L;
      int version = 2;
      do {
        assertThat(running.commit(write("ada", 1, version++, "2")).get()).isTrue();
      } while (System.nanoTime() - endNanos < 0);
      assertThat(SERVER.member("new").read("ada").get()).isEqualTo("2");
    } finally {
      signal("-CONT", lost);
      configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
    }
  }

  private static void signal(String name, String pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill " + name + " " + pid).start().waitFor())
        .isZero();
  }

  private static PostgresStore storeOfNewUser(String name) throws SQLException {
    SERVER.sql("create user %s; create schema leasehold authorization %1$s".formatted(name));
    return PostgresStore.at(SERVER.postgres.url(), name, null);
  }

  private static Connection sender(String replication, String name) throws SQLException {
    return DriverManager.getConnection(
        url(SERVER.postgres.primaryPort())
            + "&preferQueryMode=simple&assumeMinServerVersion=15"
            + "&replication=%s&ApplicationName=%s".formatted(replication, name));
  }

  private static PostgresStore store() {
    return PostgresStore.at(SERVER.postgres.url());
  }

  private static PostgresStore storeOfSources() {
    return PostgresStore.from(
        source(SERVER.postgres.primaryPort()), source(SERVER.postgres.standbyPort()));
  }
}
