package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.testkit.StoreClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
  @RegisterExtension
  static final TestServer SERVER =
      new TestServer(1, "wal_level = logical", "listen_addresses = '127.0.0.1,127.0.0.2'");

  private final TestMemory memory = new TestMemory();

  @BeforeEach
  void copyADatabaseThatHasData() throws Exception {
    SERVER.sql("drop database if exists game with (force)");
    SERVER.sql("drop database if exists copy with (force)");
    SERVER.sql("create database game");
    TestMember first = on("game");
    first.create("ada", "1");
    first.client().store().close();
    disconnect("datname = 'game'");
    SERVER.sql("create database copy template game");
  }

  @Test
  void aStartOnTheOriginalJustAheadOfOneOnTheCopyShutsTheCopyOut() throws Exception {
    CompletableFuture<TestMember> original = new CompletableFuture<>();
    memory.beforeReplace.set(() -> original.complete(on("game")));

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

    assertThatThrownBy(() -> on("copy")).hasMessageContaining("using another server");

    assertThat(real.commit(write("ada", 1, 2, "2")).get()).isTrue();
  }

  @Test
  void aProcessThatReconnectsToSuchACopyGetsNoAnswerThereAndHaltsNothing() throws Exception {
    makeTheCopyFollow();
    on("game");
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(SERVER.postgres.url("game") + "&ApplicationName=stray");
    TestMember stray = new TestMember(SERVER.connect(memory.of(PostgresStore.from(source))));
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
  void withoutTheCoordinatorAProcessKeepsItsServerButTakesNoOther() throws Exception {
    TestMember member = on("game");
    memory.isAway = true;
    Thread.sleep(3000);
    assertThat(member.commit(write("ada", 1, 2, "2")).get()).isTrue();

    SERVER.postgres.restart();
    var commit = member.commit(write("ada", 1, 3, "3"));
    String isTakenOver = "select name = leasehold.server() from leasehold.last_server";
    TestServer.await(() -> SERVER.sql("game", isTakenOver).contains("t"));
    Thread.sleep(1000);
    assertThat(commit).isNotDone();

    memory.isAway = false;
    assertThat(commit.get()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyFromWhileAProcessWasCutOffIsRefusedUnlessThatOneHadStopped(boolean hadStopped)
      throws Exception {
    TestMemory.View cutOff = memory.new View();
    TestMember running =
        new TestMember(SERVER.connect(cutOff.of(PostgresStore.at(SERVER.postgres.url("game")))));
    cutOff.isAway = true;
    TestServer.await(() -> cutOff.failures.get() > 2);
    assertThat(running.commit(write("ada", 1, 2, "2")).get()).isTrue();
    if (hadStopped) {
      running.client().store().close();
    }
    SERVER.sql("drop database copy");
    SERVER.sql("alter database game allow_connections false");
    disconnect("datname = 'game'");
    SERVER.sql("create database copy template game");
    SERVER.sql("alter database game allow_connections true");

    if (!hadStopped) {
      assertThatThrownBy(() -> on("copy")).hasMessageContaining("may still be using");
      assertThat(running.commit(write("ada", 1, 3, "3")).get()).isTrue();
      running.client().store().close();
      SERVER.sql("copy", "call leasehold.after_restore()");
    }
    assertThat(on("copy").read("ada").get()).isEqualTo("2");
  }

  @Test
  void aRestartIsNoCopyEvenIfAProcessWasCutOffBeforeIt() throws Exception {
    TestMemory.View cutOff = memory.new View();
    SERVER.connect(cutOff.of(PostgresStore.at(SERVER.postgres.url("game"))));
    cutOff.isAway = true;
    TestServer.await(() -> cutOff.failures.get() > 2);

    SERVER.postgres.restart();

    assertThat(on("game").read("ada").get()).isEqualTo("1");
  }

  @Test
  void aRestartInOrderIsNoCopyAtAnotherAddressEither() throws Exception {
    cutOffAt("127.0.0.1");

    SERVER.postgres.restartInOrder();

    assertThat(new TestMember(SERVER.connect(memory.of(at("127.0.0.2")))).read("ada").get())
        .isEqualTo("1");
  }

  @Test
  void afterACrashOneOfTwoAddressesProvesTheServerUnlessEveryHostHasIt() throws Exception {
    cutOffAt("127.0.0.1", "127.0.0.2");

    SERVER.postgres.restart();

    assertThatThrownBy(() -> on("game")).hasMessageContaining("may still be using");
    SERVER.sql(
        "game", "create or replace function leasehold.is_loopback() returns boolean return false");
    assertThat(on("game").read("ada").get()).isEqualTo("1");
  }

  @Test
  void aBackupFromWhileAProcessWasCutOffIsACopyAtAnotherAddress() throws Exception {
    List<StoreClient> cutOff = cutOffAt("127.0.0.1");
    Path backup = SERVER.folder.resolve("backup");
    SERVER.postgres.backUp(backup);
    // It would reach the backup, miss its later calls there, and halt it.
    cutOff.get(0).store().close();

    SERVER.postgres.restore(backup);

    assertThatThrownBy(() -> SERVER.connect(memory.of(at("127.0.0.2"))))
        .hasMessageContaining("may still be using");
  }

  /**
   * Leaves a process at each address that has noted its use, and reaches the coordinator no more.
   */
  private List<StoreClient> cutOffAt(String... addresses) throws Exception {
    TestMemory.View cutOff = memory.new View();
    List<StoreClient> processes =
        Stream.of(addresses).map(each -> SERVER.connect(cutOff.of(at(each)))).toList();
    cutOff.isAway = true;
    String noted =
        "select distinct lane from leasehold.calls where call < 0 and called_at > to_timestamp(%s / 1000.0)";
    TestServer.await(
        () ->
            SERVER.sql("game", noted.formatted(Mark.parse(memory.mark()).wallMillis())).size()
                == addresses.length);
    return processes;
  }

  private static PostgresStore at(String address) {
    return PostgresStore.at(
        SERVER.postgres.url("game").replace("127.0.0.1", address) + "&sslmode=disable");
  }

  @Test
  void afterARebuildOfTheCoordinatorAStartWaitsToHearFromThoseThatRun() throws Exception {
    TestMemory.View cutOff = memory.new View();
    TestMember running =
        new TestMember(SERVER.connect(cutOff.of(PostgresStore.at(SERVER.postgres.url("game")))));
    cutOff.isAway = true;
    assertThat(running.commit(write("ada", 1, 2, "2")).get()).isTrue();
    TestServer.await(() -> cutOff.failures.get() > 0);
    byte[] mark = memory.mark();
    memory.replaceMark(mark, new byte[0]);
    TestMemory.View stray = memory.new View();
    // The running process is back only once the other has found nothing for the third time.
    stray.afterLook =
        looks -> {
          if (looks == 3) {
            memory.replaceMark(new byte[0], mark);
          }
        };

    assertThatThrownBy(
            () -> SERVER.connect(stray.of(PostgresStore.at(SERVER.postgres.url("copy")))))
        .hasMessageContaining("a copy, an old backup");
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
