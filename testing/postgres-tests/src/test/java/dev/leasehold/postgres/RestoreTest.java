package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Table;
import dev.leasehold.server.gateway.Gateway;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, nobody shows what it lost, and no request runs for a second time. */
@Timeout(180)
class RestoreTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  @TempDir Path folder;

  private final Path backup = SERVER.folder.resolve("backup-" + UUID.randomUUID());
  private final PostgresStore store = PostgresStore.at(SERVER.postgres.url());
  private TestGateways servers;

  @BeforeEach
  void start() throws Exception {
    servers = new TestGateways(folder, TestServer.RETENTION);
  }

  @AfterEach
  void stop() {
    servers.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatWasNotStoppedHasLostItsKeysBeforeAnyoneIsServed(boolean startsDirectly)
      throws Exception {
    Gateway gateway = servers.gateway(store);
    Table<Long> missed = gold(servers.start(servers.builder()));
    missed.put("bo", 0L);
    SERVER.postgres.backUp(backup);
    missed.put("bo", 400L);
    missed.prefer("bo");
    assertThat(missed.get("bo")).isEqualTo(400);
    gateway.close();
    restore();

    if (startsDirectly) {
      assertThat(gold(direct()).get("bo")).isZero();
    }
    servers.gateway(store);

    assertThat(missed.get("bo")).isZero();
    assertThat(missed.update("bo", coins -> coins + 1)).isEqualTo(1);
  }

  @Test
  void aNameWhoseReceiptWasBackedUpStaysUsed() throws Exception {
    try (Leasehold member = direct()) {
      gold(member).put("ada", 500L, RequestId.of("reward", Instant.now().minusSeconds(60)));
    }
    SERVER.postgres.backUp(backup);
    restore();

    Leasehold member = direct();
    RequestId again = RequestId.of("reward", Instant.now().plusSeconds(2));

    assertThat(member.outcomeOf(again, gold(member).key("ada"))).isEqualTo(RequestOutcome.APPLIED);
    assertThatThrownBy(() -> gold(member).put("ada", 1000L, again))
        .isInstanceOf(RequestIdReusedException.class);
  }

  @Test
  void aRetryWhoseReceiptWasLostIsUnknownHoweverFreshItIs() throws Exception {
    RequestId order;
    try (Leasehold member = direct()) {
      gold(member).put("ada", 1000L);
      SERVER.postgres.backUp(backup);
      order = RequestId.of("order", Instant.now());
      gold(member).put("ada", 2000L, order);
    }
    restore();

    Table<Long> gold = gold(direct());

    assertThatThrownBy(() -> gold.put("ada", 2000L, order))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(gold.get("ada")).isEqualTo(1000);
  }

  @Test
  void aKeysHistoryGoesOnAboveAllThatEarlierRestoresLost() throws Exception {
    try (Leasehold member = direct()) {
      gold(member).history().keepFor(Duration.ofDays(1));
      gold(member).put("ada", 1L);
    }
    SERVER.postgres.backUp(backup);
    List<History.Id> ids = new ArrayList<>(List.of(deposit("ada"), deposit("ada")));
    List<History.Id> newcomer = new ArrayList<>(List.of(deposit("bo")));

    restore();
    ids.add(deposit("ada"));
    newcomer.add(deposit("bo"));
    SERVER.sql("call leasehold.after_restore()");
    ids.add(deposit("ada"));
    restore();
    ids.add(deposit("ada"));

    assertThat(ids).isSorted().doesNotHaveDuplicates();
    assertThat(newcomer).isSorted().doesNotHaveDuplicates();
    assertThat(gold(direct()).history().list("ada", null, 10).entries())
        .extracting(entry -> entry.after().value())
        .containsExactly(2L, 1L);
  }

  private History.Id deposit(String key) {
    try (Leasehold member = direct()) {
      gold(member).update(key, coins -> coins == null ? 1 : coins + 1);
      return gold(member).history().list(key, null, 1).entries().get(0).id();
    }
  }

  private void restore() throws Exception {
    SERVER.postgres.restore(backup);
    SERVER.sql("call leasehold.after_restore()");
  }

  private Leasehold direct() {
    return servers.start(servers.builder().store(store));
  }

  private static Table<Long> gold(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }
}
