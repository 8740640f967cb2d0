package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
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

/** A primary is served only if a promotion of its standby would keep what it acknowledged. */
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
  @ValueSource(strings = {"*", "ANY 1 (*)"})
  void aWildcardStopsNewAndRunningProcessesUntilTheStandbyIsNamed(String names) throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "1");

    configure(SERVER.postgres.primaryPort(), NAMES, names);
    assertThatThrownBy(() -> SERVER.member("new")).hasMessageContaining("Name the standby");
    TestServer.await(() -> running.client().store().silentNanos() > 2_000_000_000L);
    CompletableFuture<Boolean> commit = running.commit(write("ada", 1, 2, "2"));
    new TestMember(SERVER.connect(store().durableWithout("standby_names"))).create("bo", "1");
    assertThat(commit).isNotDone();

    configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
    assertThat(commit.get()).isTrue();
    SERVER.member("new").create("cy", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FIRST 1 (walreceiver, spare)", "ANY 1 (*, b)", "walreceiver,spare"})
  void aSpareStandbyStopsNewAndRunningProcessesUnlessItIsDeclared(String names) throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "1");
    CompletableFuture<Boolean> commit;
    try {
      configure(SERVER.postgres.primaryPort(), NAMES, names);
      assertThatThrownBy(() -> SERVER.member("new")).hasMessageContainingAll(NAMES, "1 of 2");
      commit = running.commit(write("ada", 1, 2, "2"));

      PostgresStore declared =
          names.contains("*")
              ? store().durableWithout("every_standby", "standby_names")
              : store().durableWithout("every_standby");
      new TestMember(SERVER.connect(declared)).create("bo", "1");
      assertThat(commit).isNotDone();
    } finally {
      configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
    }
    assertThat(commit.get()).isTrue();
  }

  @Test
  void aSecondFollowerUnderAWildcardIsSeenEvenByAPlainUser() throws Exception {
    SERVER.sql("create user plain; create schema leasehold authorization plain");
    PostgresStore plain = underAWildcard(PostgresStore.at(SERVER.postgres.url(), "plain", null));
    Connection backup = sender("database", "pg_basebackup");
    try (backup) {
      SERVER.connect(plain);
      Connection second = sender("database", "second");
      try (second) {
        assertThatThrownBy(() -> SERVER.connect(plain)).hasMessageContaining("1 of 2");
      }
    }
  }

  @Test
  void aPlainUserTellsAStandbyFromASubscriberAndFromABackupOfAnyName() throws Exception {
    SERVER.member("first").client().store().close();
    SERVER.sql("create user onlooker; grant usage on schema leasehold to onlooker");
    SERVER.sql("grant select on leasehold.last_server to onlooker");
    String onlooker = url(SERVER.postgres.primaryPort()).replace("=postgres", "=onlooker");
    Connection subscriber = sender("database", "analysts");
    try (subscriber;
        Connection files = sender("true", "nightly");
        Connection log = sender("true", "nightly");
        Session session =
            new Session(new Database(() -> DriverManager.getConnection(onlooker), "", false))) {
      log.createStatement().execute("CREATE_REPLICATION_SLOT pg_basebackup_1 TEMPORARY PHYSICAL");
      String slowly = "BASE_BACKUP (TARGET 'blackhole', MAX_RATE 32, CHECKPOINT 'fast')";
      Future<Boolean> backup =
          Session.HELPERS.submit(() -> files.createStatement().execute(slowly));
      TestServer.await(() -> !SERVER.sql("select 1 from pg_stat_progress_basebackup").isEmpty());

      Survey survey = Survey.of(session);

      SERVER.sql("select pg_terminate_backend(pid) from pg_stat_progress_basebackup");
      assertThatThrownBy(backup::get).hasCauseInstanceOf(SQLException.class);
      assertThat(survey.followers())
          .extracting(each -> each.name() + " " + each.isNoStandby())
          .containsExactlyInAnyOrder("walreceiver false", "analysts true");
      // This is the form that 0.7.0 reads.
      String[] lines = session.query(String.class, "select leasehold.survey()").split("\n", -1);
      assertThat(lines[3].split("\t", -1)).containsExactlyInAnyOrder("walreceiver", "analysts", "");
      assertThat(lines[4]).isEqualTo("analysts\t");
    }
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

  @Test
  void aStandbyThatCannotBeAskedMustBeDeclaredAndThatExcusesNoPrimary() throws Exception {
    PostgresStore primaryOnly = PostgresStore.at(url(SERVER.postgres.primaryPort()));
    assertThatThrownBy(() -> SERVER.connect(primaryOnly))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("durable-without=standby_fsync");

    PostgresStore declared = primaryOnly.durableWithout("standby_fsync");
    SERVER.connect(declared);
    try {
      configure(SERVER.postgres.primaryPort(), "fsync", "off");
      assertThatThrownBy(() -> SERVER.connect(declared)).hasMessageContaining("With fsync = off");
    } finally {
      configure(SERVER.postgres.primaryPort(), "fsync", "on");
    }
  }

  @Test
  void aStandbyThatMayBeAnotherReplicaVouchesForNobody() throws Exception {
    PostgresStore store = storeOfNewUser("doubter");
    configure(SERVER.postgres.primaryPort(), NAMES, "walreceiver");
    try (Connection replica = sender("true", "reports")) {
      assertThatThrownBy(() -> SERVER.connect(store)).hasMessageContaining("other replicas");

      SERVER.sql("grant pg_read_all_stats to doubter");
      new TestMember(SERVER.connect(store)).create("ada", "1");
      assertThat(replica.isClosed()).isFalse();
    } finally {
      configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
    }
  }

  @Test
  void noCommitIsAcknowledgedWhileASubscriberMayHaveStoodInForTheStandby() throws Exception {
    TestMember running = new TestMember(SERVER.connect(underAWildcard(storeOfNewUser("wary"))));
    running.create("ada", "1");
    CompletableFuture<Boolean> commit;

    Connection subscriber = sender("database", "analysts");
    try (subscriber) {
      commit = running.commit(write("ada", 1, 2, "2"));
      TestServer.await(
          () -> commit.isDone() || running.client().store().silentNanos() > 2_000_000_000L);
      assertThat(commit).isNotDone();
    }

    assertThat(commit.get()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"walreceiver, true", "WalReceiver, false", "nightly, true"})
  void noCommitIsAcknowledgedBesideABackupWithTheStandbysName(String name, boolean copiesFiles)
      throws Exception {
    TestMember running =
        new TestMember(
            SERVER.connect(
                storeOfNewUser(name.equals("nightly") ? name : "cloner_" + copiesFiles)));
    running.create("ada", "1");
    CompletableFuture<Boolean> commit;

    try (Connection backup = sender("true", name)) {
      if (copiesFiles) {
        String slowly = "BASE_BACKUP (TARGET 'blackhole', MAX_RATE 32, CHECKPOINT 'fast')";
        var unused = Session.HELPERS.submit(() -> backup.createStatement().execute(slowly));
        TestServer.await(() -> !SERVER.sql("select 1 from pg_stat_progress_basebackup").isEmpty());
      } else {
        backup
            .createStatement()
            .execute("CREATE_REPLICATION_SLOT pg_basebackup_2 TEMPORARY PHYSICAL");
      }
      try {
        commit = running.commit(write("ada", 1, 2, "2"));
        if (name.equals("nightly")) {
          assertThat(commit.get()).isTrue();
        } else {
          TestServer.await(
              () -> commit.isDone() || running.client().store().silentNanos() > 2_000_000_000L);
          assertThat(commit).isNotDone();
        }
      } finally {
        SERVER.sql("select pg_terminate_backend(pid) from pg_stat_progress_basebackup");
      }
    }

    assertThat(commit.get()).isTrue();
  }

  /** A plain user knows an archiver by its name, and any other by its replaying nothing. */
  @ParameterizedTest
  @CsvSource({"pg_receivewal, false", "archive, true"})
  void anArchiverOfTheLogDoesNotStandInForTheStandby(String name, boolean isPrivileged)
      throws Exception {
    PostgresStore store = underAWildcard(isPrivileged ? store() : storeOfNewUser("thrifty"));
    TestMember running = new TestMember(SERVER.connect(store));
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
  void sendersThatNoCommitWaitsForComeAndGoBetweenAnyCalls() throws Exception {
    configure(SERVER.postgres.primaryPort(), NAMES, "walreceiver");
    try {
      TestMember running = new TestMember(SERVER.connect(storeOfNewUser("calm")));
      running.create("ada", "1");
      for (int version = 2; version < 12; version++) {
        Connection subscriber = sender("database", "analysts");
        try (subscriber) {
          assertThat(running.commit(write("ada", 1, version, "" + version)).get()).isTrue();
        }
        assertThat(running.claim("ada", 1).get().row().version()).isEqualTo(version);
      }
    } finally {
      configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
    }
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

      // The standbys are looked at every 5 s, and a process that is refused never answers.
      long endNanos = System.nanoTime() + 7_000_000_000L;
      for (int version = 2; System.nanoTime() - endNanos < 0; version++) {
        assertThat(running.commit(write("ada", 1, version, "2")).get(1, TimeUnit.MINUTES)).isTrue();
      }
    } finally {
      signal("-CONT", lost);
      configure(SERVER.postgres.primaryPort(), NAMES, STANDBY);
    }
  }

  private static void signal(String name, String pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill " + name + " " + pid).start().waitFor())
        .isZero();
  }

  private static PostgresStore underAWildcard(PostgresStore store) throws Exception {
    configure(SERVER.postgres.primaryPort(), NAMES, "*");
    return store.durableWithout("standby_names");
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

  private static String url(int port) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
  }

  private static void configure(int port, String name, String value) throws Exception {
    TestServer.run(url(port), "alter system set %s = '%s'".formatted(name, value));
    TestServer.run(url(port), "select pg_reload_conf()");
    TestServer.await(() -> TestServer.run(url(port), "show " + name).contains(value));
  }
}
