package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Ranking;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Table;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.value.Value;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  void aLostIdThatWasDatedAheadStaysUnknownWhileNewRequestsRun() throws Exception {
    Instant ahead = Instant.now().plusSeconds(3300);
    RequestId kept = RequestId.of("kept", ahead);
    RequestId order = RequestId.of("order", ahead);
    RequestId rounded = RequestId.of("order", ahead.truncatedTo(ChronoUnit.SECONDS));
    try (Leasehold member = direct()) {
      gold(member).put("ada", 1000L);
      gold(member).put("cy", 1L, kept);
      SERVER.postgres.backUp(backup);
      gold(member).put("ada", 2000L, order);
      gold(member).put("bo", 2000L, order);
    }

    for (int restores = 0; restores < 2; restores++) {
      restore();
      try (Leasehold member = direct()) {
        Table<Long> gold = gold(member);
        gold.put("new", 1L, RequestId.of("new", Instant.now()));
        gold.put("new", 2L, RequestId.of("less ahead", ahead.minusSeconds(5 + 5L * restores)));
        gold.put("new", 3L);

        for (String key : List.of("ada", "bo")) {
          assertThat(member.outcomeOf(order, gold.key(key))).isEqualTo(RequestOutcome.UNKNOWN);
          assertThatThrownBy(() -> gold.put(key, 2000L, rounded))
              .isInstanceOf(OutcomeUnknownException.class);
        }
        assertThat(gold.get("ada")).isEqualTo(1000);
        assertThat(gold.get("bo")).isNull();
        assertThat(member.outcomeOf(kept, gold.key("cy"))).isEqualTo(RequestOutcome.APPLIED);
      }
    }
  }

  @Test
  void aLostIdInARowIsUnknownThoughTheRowHasALaterOneAndOtherMembersIdsAreNot() throws Exception {
    TestMemory memory = new TestMemory();
    long nowMillis = System.currentTimeMillis();
    Receipt ahead = receipt(7, nowMillis + 1_000_000);
    Ledger ledger = new Ledger();
    ledger.add(receipt(8, nowMillis + 3_000_000), false, Value.ABSENT);
    ledger.add(ahead, false, Value.ABSENT);
    TestMember before = new TestMember(SERVER.connect(memory.of(store)));
    before.claim("ada", 1).get();
    SERVER.postgres.backUp(backup);
    Row row = ledger.row(1, Value.ABSENT);
    assertThat(before.commit(new Commit.Write(TestMember.key("ada"), 1, row, List.of())).get())
        .isTrue();
    before.client().store().close();
    restore();

    TestMember after = new TestMember(SERVER.connect(memory.of(store)));

    long aheadMillis = ahead.id().issuedAtMillis();
    assertThat(after.claim("ada", 2).get().horizonMillis()).isGreaterThanOrEqualTo(aheadMillis);
    assertThat(after.findReceipt("ada", ahead).get().horizonMillis()).isEqualTo(aheadMillis);
    assertThat(after.findReceipt("ada", receipt(9, aheadMillis)).get().horizonMillis())
        .isLessThan(System.currentTimeMillis());
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aLostIdThatWasDatedAheadWhenTheCoordinatorIsLostToo() throws Exception {
    RequestId order = RequestId.of("order", Instant.now().plusSeconds(3300));
    try (Leasehold member = direct()) {
      gold(member).put("ada", 1000L);
      SERVER.postgres.backUp(backup);
      gold(member).put("ada", 2000L, order);
    }
    servers.rebuildCoordinator();
    restore();
    SERVER.sql("call leasehold.adopt(2)");

    Leasehold member = direct();

    assertThat(member.outcomeOf(order, gold(member).key("ada")))
        .as("This now holds, so take it off the known issues: the outcome is unknown")
        .isEqualTo(RequestOutcome.NOT_SO_FAR);
  }

  private static Receipt receipt(long member, long issuedMillis) {
    return new Receipt(
        new RequestId("", member, 1, issuedMillis), 0, Receipt.Outcome.APPLIED, null);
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

  record Lot(long price) {}

  @Test
  void anIndexAndARankingGoBackWithTheValues() throws Exception {
    try (Leasehold member = direct()) {
      Table<Lot> lots = member.table("lot", Codecs.json(Lot.class));
      lots.changes().keepFor(Duration.ofHours(1));
      lots.index("price").create();
      lots.putAll(Map.of("axe", new Lot(1), "bow", new Lot(2)));
      SERVER.postgres.backUp(backup);
      lots.putAll(Map.of("axe", new Lot(9), "cap", new Lot(3)));
      lots.delete("bow");
    }
    restore();

    Table<Lot> lots = direct().table("lot", Codecs.json(Lot.class));
    lots.put("dart", new Lot(5));
    TestServer.await(lots.index("price")::isReady);
    assertThat(lots.index("price").keys(null, 9).items()).containsExactly("axe", "bow", "dart");
    Ranking board = lots.ranking("price");
    board.catchUp().join();
    assertThat(board.top(9)).extracting(Ranking.Place::key).containsExactly("dart", "bow", "axe");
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
