package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Nothing acknowledged is lost, and nothing is shown that could be. */
@Timeout(180)
class DurabilityTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String WAITING_FOR_STANDBY =
      " from pg_stat_activity where wait_event = 'SyncRep'";

  @Test
  void aStreamOfCommitsLandsOnceEachThroughRestartsAndPromotions() throws Exception {
    TestMember owner = SERVER.member("owner");
    owner.create("ada", "1");
    AtomicLong acknowledged = new AtomicLong(1);
    AtomicBoolean stop = new AtomicBoolean();
    CompletableFuture<Void> stream =
        CompletableFuture.runAsync(
            () -> {
              while (!stop.get()) {
                long version = acknowledged.get() + 1;
                // A lost predecessor would make this fail its check of the version.
                assertThat(owner.commit(write("ada", 1, version, "" + version)).join()).isTrue();
                acknowledged.set(version);
              }
            });
    for (int round = 0; round < 4; round++) {
      if (round % 2 == 0) {
        SERVER.postgres.restart();
      } else {
        SERVER.postgres.promoteStandby();
      }
      long before = acknowledged.get();
      TestServer.await(() -> stream.isDone() || acknowledged.get() > before + 20);
    }
    stop.set(true);
    stream.get();
    assertThat(SERVER.member("reader").read("ada").get()).isEqualTo("" + acknowledged.get());
  }

  @Test
  void aCommitCancelledWhileItWaitsForTheStandbyIsShownToNobody() throws Exception {
    TestMember owner = SERVER.member("owner");
    TestMember reader = SERVER.member("reader");
    TestMember finder = SERVER.member("finder");
    TestMember claimer = SERVER.member("claimer");
    owner.create("ada", "old");
    owner.create("bo", "old");
    Receipt receipt = TestMember.receiptOfNow();
    SERVER.postgres.stopStandby();
    var commit = owner.commit(write("ada", 1, 2, "new", receipt), write("bo", 1, 2, "new"));
    cancelWaitsUntilEachHasResent("owner CALL leasehold.commit");
    assertThat(SERVER.sql("select version from leasehold.entries")).containsExactly("2", "2");

    var read = reader.read("ada");
    var lookUp = finder.findReceipt("ada", receipt);
    var claim = claimer.claim("bo", 2);
    cancelWaitsUntilEachHasResent(
        "reader CALL leasehold.load", "finder CALL leasehold.load", "claimer CALL leasehold.load");
    assertThat(List.of(commit, read, lookUp, claim)).noneMatch(CompletableFuture::isDone);

    // The standby never got the commit, so its resend and the claim race on the new primary.
    SERVER.postgres.promoteStandby();
    String outcome = commit.get() ? "new" : "old";
    assertThat(TestMember.valueOf(claim.get().row())).isEqualTo(outcome);
    assertThat(read.get()).isIn("old", outcome);
    assertThat(reader.read("ada").get()).isEqualTo(outcome);
    assertThat(finder.findReceipt("ada", receipt).get().receipt() != null).isEqualTo(commit.get());
  }

  @Test
  void aCommitThatARestartMadeVisibleIsAcknowledgedOnlyOnceTheStandbyHasIt() throws Exception {
    TestMember owner = SERVER.member("owner");
    owner.create("ada", "old");
    SERVER.postgres.stopStandby();
    var commit = owner.commit(write("ada", 1, 2, "new"));
    awaitCommitWaitingForStandby();
    SERVER.postgres.restart();
    assertThat(SERVER.sql("select version from leasehold.entries")).containsExactly("2");
    // What waits now is the member's admission to the restarted server.
    TestServer.await(() -> !SERVER.sql("select pid" + WAITING_FOR_STANDBY).isEmpty());
    assertThat(commit).isNotDone();

    SERVER.postgres.startStandby();
    assertThat(commit.get()).isTrue();
    SERVER.postgres.promoteStandby();
    assertThat(owner.read("ada").get()).isEqualTo("new");
  }

  @Test
  void aCommitWhoseServerProcessIsEndedWhileItWaitsForTheStandbyIsNotAcknowledged()
      throws Exception {
    TestMember owner = SERVER.member("owner");
    owner.create("ada", "old");
    SERVER.postgres.stopStandby();
    var commit = owner.commit(write("ada", 1, 2, "new"));
    awaitCommitWaitingForStandby();

    SERVER.sql("select pg_terminate_backend(pid, 60000)" + WAITING_FOR_STANDBY);

    awaitCommitWaitingForStandby();
    assertThat(SERVER.sql("select version from leasehold.entries")).containsExactly("2");
    assertThat(commit).isNotDone();
    SERVER.postgres.startStandby();
    assertThat(commit.get()).isTrue();
  }

  @Test
  void resendsLeaveNoServerProcessBehindWhileTheStandbyIsAway() throws Exception {
    TestMember owner = SERVER.member("resender");
    SERVER.postgres.stopStandby();
    // It fails its check, so it holds no row's lock for its resends to queue behind.
    var commit = owner.commit(write("unclaimed", 1, 1, "new"));
    String processes = "select pid from pg_stat_activity where application_name = 'resender'";
    String commits = processes + " and query like 'CALL leasehold.commit%'";
    try {
      Set<String> seen = new HashSet<>();
      TestServer.await(() -> seen.addAll(SERVER.sql(commits)) && seen.size() > 2);
      assertThat(SERVER.sql(commits + " and state = 'active'")).hasSizeLessThan(2);
      TestServer.await(() -> SERVER.sql(processes).size() <= 2);
    } finally {
      SERVER.postgres.startStandby();
    }
    assertThat(commit.get()).isFalse();
  }

  @Test
  void aRestoreKeepsWhatTheBackupHeldAndShutsOutEarlierMembersAndRequests() throws Exception {
    TestMember leftover = SERVER.member("leftover");
    leftover.create("ada", "backed up");
    Path backup = SERVER.folder.resolve("backup");
    SERVER.postgres.backUp(backup);
    Receipt lost = TestMember.receiptOfNow();
    assertThat(leftover.commit(write("ada", 1, 2, "lost", lost)).get()).isTrue();

    SERVER.postgres.restore(backup);
    SERVER.sql("call leasehold.after_restore()");

    var late = leftover.commit(write("ada", 1, 2, "from before the restore"));
    TestServer.await(() -> SERVER.log().contains("restored or replaced"));
    TestMember fresh = SERVER.member("fresh");
    var restored = fresh.claim("ada", 2).get().row();
    assertThat(TestMember.valueOf(restored)).isEqualTo("backed up");
    Store.Lookup retry = fresh.findReceipt("ada", lost).get();
    assertThat(retry.receipt()).isNull();
    assertThat(retry.horizonMillis()).isGreaterThanOrEqualTo(lost.id().issuedAtMillis());
    assertThat(fresh.commit(write("ada", 2, restored.version() + 1, "new")).get()).isTrue();
    assertThat(late).isNotDone();
  }

  @Test
  void promotingAStandbyThatLacksAnAcknowledgedWriteStopsEveryMemberUntilTheLossIsAccepted()
      throws Exception {
    TestMember owner = SERVER.member("owner");
    owner.create("ada", "old");
    SERVER.postgres.stopStandby();
    SERVER.sql("alter system set synchronous_standby_names = ''");
    SERVER.sql("select pg_reload_conf()");
    assertThat(owner.commit(write("ada", 1, 2, "lost")).get()).isTrue();

    SERVER.postgres.promoteStandby();
    // The owner makes no further call, and is noticed all the same.
    TestServer.await(() -> SERVER.sql("select halted from leasehold.store").contains("t"));
    var read = owner.read("ada");
    assertThatThrownBy(() -> SERVER.member("newcomer"))
        .hasMessageContaining("lost acknowledged writes");

    SERVER.sql("call leasehold.after_restore()");
    assertThat(SERVER.member("fresh").read("ada").get()).isEqualTo("old");
    assertThat(read).isNotDone();
  }

  @Test
  void aMemberThatStartsWhileTheStandbyIsAwayWaitsForIt() throws Exception {
    PostgresStore store = PostgresStore.at(SERVER.postgres.url());
    AtomicLong tries = new AtomicLong();
    SERVER.postgres.stopStandby();
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(
            (id, retention, engine) -> {
              tries.incrementAndGet();
              return store.open(id, retention, engine);
            })) {
      var member =
          CompletableFuture.supplyAsync(
              () -> cluster.member(builder -> builder.startTimeout(Duration.ofMinutes(2))));
      TestServer.await(() -> member.isDone() || tries.get() > 1);
      SERVER.postgres.startStandby();

      assertThat(member.get().table("gold", Codecs.int64()).get("ada")).isNull();
    }
  }

  /** The first try on a new database waits for the standby while it creates the schema. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void triesToStartLeaveNoPileOfServerProcessesWhileTheStandbyIsAway(boolean isNew)
      throws Exception {
    if (!isNew) {
      SERVER.member("first").client().store().close();
    }
    SERVER.postgres.stopStandby();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      Callable<TestMember> start = () -> SERVER.member("starter");
      for (var each : threads.invokeAll(Collections.nCopies(10, start))) {
        assertThatThrownBy(each::get).hasCauseInstanceOf(UncheckedIOException.class);
      }

      String left = "select pid from pg_stat_activity where application_name = 'starter'";
      TestServer.await(() -> SERVER.sql(left).size() <= 4);
    } finally {
      threads.shutdown();
      SERVER.postgres.startStandby();
    }
  }

  private static void awaitCommitWaitingForStandby() throws Exception {
    TestServer.await(
        () ->
            !SERVER
                .sql("select pid" + WAITING_FOR_STANDBY + " and query like '%.commit_4(%'")
                .isEmpty());
  }

  /** A call seen waiting in two server processes was cancelled, got no reply, and was resent. */
  private static void cancelWaitsUntilEachHasResent(String... calls) throws Exception {
    Set<String> cancelled = new HashSet<>();
    TestServer.await(
        () -> {
          cancelled.addAll(
              SERVER.sql(
                  "select application_name || ' ' || split_part(query, '(', 1) || ' ' || pid,"
                      + " pg_cancel_backend(pid)"
                      + WAITING_FOR_STANDBY));
          return Arrays.stream(calls)
              .allMatch(call -> cancelled.stream().filter(c -> c.startsWith(call)).count() > 1);
        });
  }

  @Test
  void aDeposedPrimaryAnswersNoReadOnceItsSuccessorHasCommitted() throws Exception {
    String deposed =
        "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres"
            .formatted(SERVER.postgres.primaryPort());
    String promoted =
        deposed.replace(":" + SERVER.postgres.primaryPort(), ":" + SERVER.postgres.standbyPort());
    TestMemory memory = new TestMemory();
    // This member cannot follow the promotion: its second source takes only a standby.
    PGSimpleDataSource standby = TestServer.source(SERVER.postgres.standbyPort());
    standby.setTargetServerType("secondary");
    standby.setHostRecheckSeconds(0);
    PostgresStore stuck =
        PostgresStore.from(TestServer.source(SERVER.postgres.primaryPort()), standby);
    TestMember left = new TestMember(SERVER.connect(memory.of(stuck)));
    left.create("ada", "old");
    // Now the row is old enough for reads that do not wait for the standby.
    TestServer.await(() -> left.client().read(TestMember.key("ada")).waitNanos() == 0);
    try (Connection successor = SERVER.postgres.promoteStandbyBesidePrimary()) {
      successor.createStatement().execute("alter system set synchronous_standby_names = ''");
      successor.createStatement().execute("select pg_reload_conf()");
      TestServer.await(
          () -> TestServer.run(promoted, "show synchronous_standby_names").contains(""));
      TestMember next = new TestMember(SERVER.connect(memory.of(PostgresStore.at(promoted))));
      assertThat(next.commit(write("ada", 1, 2, "new")).get()).isTrue();

      left.expectNoAnswer(left.read("ada"));
      successor.createStatement().execute("alter system reset synchronous_standby_names");
      successor.createStatement().execute("select pg_reload_conf()");
    } finally {
      SERVER.postgres.promoteStandby();
    }
  }

  @Test
  void aQuickReadGivesNoAbsentKeyTheVersionOfAPurgeThatMayNotBeDurable() throws Exception {
    TestMember member = SERVER.member("member");
    member.create("ada", "kept");
    member.create("gone", null);
    String snapshot = "select leasehold.server() || ' ' || pg_current_snapshot()";
    String before = SERVER.sql(snapshot).get(0);
    try (Session session = SERVER.session()) {
      TestServer.await(
          () -> {
            Upkeep.purge(session, Duration.ZERO, 0);
            return SERVER.sql("select purged_version from leasehold.store").contains("1");
          });
    }

    String isAnswered =
        "select get_byte(leasehold.read_old_5(lineage, 0, 0, '%s', 999,"
            + " array['players\\377%s'::bytea]), 8) from leasehold.store";
    assertThat(SERVER.sql(isAnswered.formatted(before, "absent"))).containsExactly("0");
    assertThat(SERVER.sql(isAnswered.formatted(before, "ada"))).containsExactly("1");
    assertThat(SERVER.sql(isAnswered.formatted(SERVER.sql(snapshot).get(0), "absent")))
        .containsExactly("1");
  }
}
