package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.server.gateway.Gateway;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Members with no driver and no credentials, and what becomes of them when gateways come and go.
 */
@Timeout(180)
class GatewayTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @TempDir Path folder;

  private TestGateways servers;
  private PostgresStore store;

  @BeforeEach
  void start() throws Exception {
    servers = new TestGateways(folder, TestServer.RETENTION);
    store = PostgresStore.at(SERVER.postgres.url());
  }

  @AfterEach
  void stop() {
    servers.close();
  }

  @Test
  void aRunningClusterSwitchesToGatewaysOneMemberAtATime() throws Exception {
    assertThatThrownBy(servers.builder()::start).hasMessageContaining("needs store(...)");
    Leasehold direct = servers.start(servers.builder().store(store));
    gold(direct).put("ada", 1L);

    servers.gateway(store);
    Leasehold switched = servers.start(servers.builder());
    gold(switched).put("bo", gold(switched).get("ada") + 1);
    gold(direct).prefer("bo");
    gold(direct).update("bo", coins -> coins + 1);
    direct.close();

    assertThat(gold(switched).get("bo")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredKeysLeaveTheDatabaseAndReportsReadTheOthers(boolean direct) throws Exception {
    if (!direct) {
      servers.gateway(store);
    }
    Leasehold member = servers.start(direct ? servers.builder().store(store) : servers.builder());
    Table<String> mail = member.table("mail", Codecs.string());
    mail.expiringAfter(Duration.ofDays(1)).put("kept", "{\"gold\": 5}");
    mail.expiringAfter(Duration.ofMillis(1)).putAll(Map.of("read", "{}", "unread", "{}"));
    TestServer.await(() -> mail.get("read") == null);

    TestServer.await(
        () ->
            SERVER
                .sql("select count(*) from leasehold.entries where table_name = 'mail'")
                .equals(List.of("1")));
    assertThat(
            SERVER.sql("select value ->> 'gold' from leasehold.entries where table_name = 'mail'"))
        .containsExactly("5");
  }

  @Test
  void keysAreCopiedAndRepairedThroughAGateway() throws Exception {
    servers.gateway(store);
    String file = folder.resolve("t.jsonl").toString();
    assertThat(servers.operate("put", "t/a", "sword")).contains("was written");
    assertThat(servers.operate("export", "t", file)).contains("Wrote 1 keys");
    assertThat(servers.operate("import", "u", file)).contains("Imported 1 keys");
    assertThat(servers.operate("erase", "t/a")).contains("was erased");
    assertThat(servers.operate("keys", "t")).isEmpty();
    assertThat(servers.operate("get", "u/a")).contains("sword");
  }

  @Test
  void writesApplyOnceWhileEveryGatewayIsReplacedAndTheDatabaseFailsOver() throws Exception {
    Gateway serving = servers.gateway(store);
    Table<Long> gold = gold(servers.start(servers.builder()));
    gold.put("ada", 0L);
    AtomicLong acknowledged = new AtomicLong();
    CompletableFuture<Void> enough = new CompletableFuture<>();
    CompletableFuture<Void> stream =
        CompletableFuture.runAsync(
            () -> {
              while (!enough.isDone()) {
                gold.update("ada", coins -> coins + 1);
                acknowledged.incrementAndGet();
              }
            });

    for (int round = 0; round < 3; round++) {
      Gateway next = servers.gateway(store);
      if (round == 0) {
        serving.close();
      } else {
        serving.abort();
      }
      if (round == 2) {
        SERVER.postgres.promoteStandby();
      }
      serving = next;
      long before = acknowledged.get();
      TestServer.await(() -> stream.isDone() || acknowledged.get() > before + 20);
    }
    enough.complete(null);
    stream.get();

    gold.release("ada");
    assertThat(gold.get("ada")).isEqualTo(acknowledged.get());
  }

  @Test
  void membersLeaveAGatewayThatRunsButHasLostItsDatabase() throws Exception {
    SERVER.sql("create user cut superuser");
    servers.gateway(PostgresStore.at(SERVER.postgres.url(), "cut", null));
    Table<Long> gold = gold(servers.start(servers.builder()));
    gold.put("ada", 1L);
    servers.gateway(store);

    SERVER.sql("alter user cut nologin");
    SERVER.sql(
        "select pg_terminate_backend(pid, 9000) from pg_stat_activity where usename = 'cut'");

    assertThat(gold.update("ada", coins -> coins + 1)).isEqualTo(2);
  }

  @Test
  void aGatewayOnAnotherDatabaseStopsWithTheReason() throws Exception {
    servers.gateway(store);

    Gateway stray = servers.gateway(PostgresStore.at(SERVER.postgres.url("template1")));

    assertThat(stray.failure().get()).hasMessageContaining("This database is empty");
  }

  @Test
  void theOperatorsCommandsNeedNoMemberAndShowADatabaseThatIsAway() throws Exception {
    Gateway gateway = servers.gateway(store);
    RequestId id = RequestId.of("order-17", Instant.now());
    try (Leasehold member = servers.builder().start()) {
      member.table("t", Codecs.string()).put("a", "sword", id);
    }

    assertThat(servers.operate("get", "t/a")).contains("sword");
    assertThat(servers.operate("request", "t/a", id.toString())).contains("It happened");
    assertThat(servers.operate("status")).contains("is healthy", "gateways", "serving");

    SERVER.postgres.stopStandby();
    try {
      TestServer.await(() -> !gateway.isServing());
      assertThat(servers.operate("status")).contains("is down", "no-database");
      assertThat(gateway.figures())
          .filteredOn(figure -> figure.name().equals("gateway_ready"))
          .extracting(figure -> figure.value())
          .containsExactly(0L);
    } finally {
      SERVER.postgres.startStandby();
    }
  }

  @Test
  void statusShowsADatabaseThatIsAwayFromMembersThatConnectToIt() throws Exception {
    servers.start(servers.builder().store(store));
    assertThat(servers.operate("status")).contains("is healthy");

    SERVER.postgres.stopStandby();
    try {
      assertThat(servers.operate("status")).contains("is down", "The store");
    } finally {
      SERVER.postgres.startStandby();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCoordinatorsMetricSaysWhenTheDatabaseLastAnswered(boolean throughGateway)
      throws Exception {
    assertThat(answeredSeconds()).isZero();
    long started = nowSeconds();
    if (throughGateway) {
      servers.gateway(store);
    } else {
      servers.start(servers.builder().store(store));
    }
    TestServer.await(() -> answeredSeconds() > started + 1);
    assertThat(answeredSeconds()).isLessThanOrEqualTo(nowSeconds());

    SERVER.postgres.stopStandby();
    long stopped = nowSeconds();
    try {
      // The alert fires at this age.
      TestServer.await(() -> nowSeconds() - answeredSeconds() > 10);
      assertThat(answeredSeconds()).isGreaterThan(started);
    } finally {
      SERVER.postgres.startStandby();
    }
    TestServer.await(() -> answeredSeconds() > stopped + 10);
  }

  private long answeredSeconds() {
    return servers.coordinatorFigure("external_store_answered_seconds");
  }

  private static long nowSeconds() {
    return Instant.now().getEpochSecond();
  }

  private static Table<Long> gold(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }

  @Test
  void aMisspeltOptionIsNamedWithoutItsUrl() {
    assertThat(
            servers.operate(
                "server", "--listen=g:1", "--postgress=jdbc:postgresql:game?password=hunter2"))
        .contains("--postgress")
        .doesNotContain("hunter2");
  }
}
