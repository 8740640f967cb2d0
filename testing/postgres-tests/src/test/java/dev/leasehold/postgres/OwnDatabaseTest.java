package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster serves from its own database, and from no other, whatever a URL says. */
@Timeout(180)
class OwnDatabaseTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private EmbeddedCluster cluster;
  private Leasehold first;

  @BeforeEach
  void startAClusterThatHasData() throws Exception {
    SERVER.sql("drop database if exists game with (force)");
    SERVER.sql("drop database if exists copy with (force)");
    SERVER.sql("create database game");
    cluster = EmbeddedCluster.start(PostgresStore.at(SERVER.postgres.url("game")));
    first = cluster.member();
    gold(first).put("ada", 1L);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anEmptyDatabaseIsRefusedAndLeftEmptyAlsoWhenNoMemberRuns() throws Exception {
    assertThatThrownBy(() -> memberOn("postgres")).hasMessageContaining("empty");
    first.close();
    assertThatThrownBy(() -> memberOn("postgres")).hasMessageContaining("empty");

    assertThat(SERVER.sql("select 1 from pg_namespace where nspname = 'leasehold'")).isEmpty();
    assertThat(gold(cluster.member()).get("ada")).isEqualTo(1);
  }

  @Test
  void aDatabaseThatComesBackEmptyIsRefused() throws Exception {
    SERVER.sql("drop database game with (force)");
    SERVER.sql("create database game");

    assertThatThrownBy(cluster::member).hasMessageContaining("empty");
  }

  @Test
  void anEmptyDatabaseIsRefusedByAClusterThatHasKeysButNoAnchorYet() {
    TestMemory upgraded = new TestMemory();
    upgraded.hasOwnedKeys = true;
    PostgresStore store = PostgresStore.at(SERVER.postgres.url());

    assertThatThrownBy(() -> store.open("one", TestServer.RETENTION, Runnable::run, upgraded))
        .hasMessageContaining("empty");
  }

  @Test
  void anOldCopyIsRefusedUntilItIsDeclaredARestoreAndThenTheOriginalIs() throws Exception {
    first.close();
    SERVER.sql("create database copy template game");
    try (Leasehold second = cluster.member()) {
      gold(second).put("ada", 2L);
    }
    assertThatThrownBy(() -> memberOn("copy")).hasMessageContaining("a copy, an old backup");

    afterRestore("copy");

    assertThat(gold(memberOn("copy")).get("ada")).isEqualTo(1);
    assertThatThrownBy(cluster::member).hasMessageContaining("not the database");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatLacksNothingYetIsRefusedWhileTheOriginalIsInUse(boolean declaredARestore)
      throws Exception {
    // With its connections ended, the running member makes no call until the copy is asked about.
    SERVER.shutAndCopy("game", "copy");
    if (declaredARestore) {
      afterRestore("copy");
    }
    SERVER.allowConnections("game");

    var copy = new TimelyHeartbeats(PostgresStore.at(SERVER.postgres.url("copy")));
    assertThatThrownBy(() -> cluster.member(builder -> builder.store(copy)))
        .hasMessageContaining("Check the URL");

    gold(first).put("ada", 2L);
    assertThat(gold(cluster.member()).get("ada")).isEqualTo(2);
  }

  @Test
  void aWholeMoveWhileNoMemberRunsIsFollowedAndLeavesTheOldDatabaseBehind() throws Exception {
    first.close();
    SERVER.sql("create database copy template game");

    gold(memberOn("copy")).put("ada", 2L);

    assertThatThrownBy(cluster::member).hasMessageContaining("a copy, an old backup");
  }

  @Test
  void aLaggingStandbyIsRefusedEvenIfEveryMemberThatSawTheLostWritesHasStopped() throws Exception {
    SERVER.postgres.stopStandby();
    SERVER.sql("alter system set synchronous_standby_names = ''");
    SERVER.sql("select pg_reload_conf()");
    try (Leasehold second = cluster.member()) {
      first.close();
      gold(second).put("ada", 2L);
    }
    SERVER.postgres.promoteStandby();

    assertThatThrownBy(cluster::member).hasMessageContaining("a standby that was behind");
  }

  @Test
  void aSynchronousStandbyIsFollowedByOldAndNewMembers() throws Exception {
    SERVER.postgres.promoteStandby();

    Leasehold second = cluster.member();
    gold(second).put("bo", 2L);

    assertThat(gold(second).get("ada")).isEqualTo(1);
    assertThat(gold(first).get("bo")).isEqualTo(2);
  }

  private Leasehold memberOn(String database) {
    return cluster.member(
        builder -> builder.store(PostgresStore.at(SERVER.postgres.url(database))));
  }

  private static void afterRestore(String database) throws Exception {
    try (Connection operator = DriverManager.getConnection(SERVER.postgres.url(database))) {
      operator.createStatement().execute("call leasehold.after_restore()");
    }
  }

  private static Table<Long> gold(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }
}
