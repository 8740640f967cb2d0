package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.Table;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every process keeps receipts for as long as the coordinator says. */
@Timeout(180)
class RetentionTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final Duration RAISED = Duration.ofDays(1);

  @TempDir Path folder;

  private TestGateways servers;
  private PostgresStore store;

  @BeforeEach
  void start() throws Exception {
    servers = new TestGateways(folder, Duration.ofSeconds(10));
    store = PostgresStore.at(SERVER.postgres.url());
  }

  @AfterEach
  void stop() {
    servers.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningProcessesFollowARaisedRetention(boolean direct) throws Exception {
    Table<Long> gold = gold(direct);

    servers.restartCoordinator(RAISED);
    TestServer.await(() -> pays(gold, "probe", Instant.now().minusSeconds(3600)));

    assertKeepsReceipts(gold);
  }

  @Test
  void aGatewayThatStartsWithAnOldFileKeepsReceipts() throws Exception {
    servers.restartCoordinator(RAISED);

    assertKeepsReceipts(gold(false));
  }

  @Test
  void anIdFromTheEarliestTimeIsToldThatItIsTooOld() throws Exception {
    Table<Long> gold = gold(true);
    RequestId id = RequestId.of("order", Instant.ofEpochMilli(Long.MIN_VALUE));

    assertThatThrownBy(() -> gold.put("ada", 1L, id)).hasMessageContaining("too old");
    assertThat(gold.get("ada")).isNull();
  }

  /** The caller's dates are 15 s behind the clocks of the database and of its process. */
  @Test
  void clocksThatAreAheadOfTheCallersDropNoReceiptEarly() throws Exception {
    Duration retention = Duration.ofSeconds(20);
    TestMember member = new TestMember(SERVER.connect(store, retention));
    member.claim("ada", 1).get();
    long begunNanos = System.nanoTime();
    Instant issued = Instant.now().minusSeconds(15);
    Receipt receipt = new Receipt(RequestId.of("order", issued), 0, Receipt.Outcome.APPLIED, null);
    Row row = new Row(1, issued.toEpochMilli(), new byte[0], new byte[1]);
    var write = new Commit.Write(TestMember.key("ada"), 1, row, List.of(receipt));
    assertThat(member.commit(write).get()).isTrue();

    String count = "select count(*) from leasehold.receipts where issued_millis = ";
    TestServer.await(() -> SERVER.sql(count + issued.toEpochMilli()).equals(List.of("0")));

    assertThat(Duration.ofNanos(System.nanoTime() - begunNanos))
        .isGreaterThan(retention.minusSeconds(3));
  }

  private static void assertKeepsReceipts(Table<Long> gold) throws Exception {
    Instant issued = Instant.now().minusSeconds(3600);
    assertThat(pays(gold, "ada", issued)).isTrue();
    // A purge goes no further than the dates of the requests.
    gold.put("cy", 1L);
    // Once this receipt has gone, a purge has had its chance at the other.
    Instant last = Instant.now().minus(RAISED).plusSeconds(15);
    assertThat(pays(gold, "bo", last)).isTrue();
    String count = "select count(*) from leasehold.receipts where issued_millis = ";
    TestServer.await(() -> SERVER.sql(count + last.toEpochMilli()).equals(List.of("0")));
    gold.release("ada");

    assertThat(SERVER.sql(count + issued.toEpochMilli())).containsExactly("1");
    assertThat(pays(gold, "ada", issued)).isTrue();
    assertThatThrownBy(() -> pays(gold, "ada", Instant.now()))
        .isInstanceOf(RequestIdReusedException.class);
    assertThat(gold.get("ada")).isEqualTo(100);
  }

  private static boolean pays(Table<Long> gold, String key, Instant issued) {
    try {
      gold.update(
          key,
          "add 100",
          coins -> coins == null ? 100 : coins + 100,
          RequestId.of("reward", issued));
      return true;
    } catch (OutcomeUnknownException tooOld) {
      return false;
    }
  }

  private Table<Long> gold(boolean direct) throws Exception {
    if (!direct) {
      servers.gateway(store);
    }
    return servers
        .start(direct ? servers.builder().store(store) : servers.builder())
        .table("gold", Codecs.int64());
  }
}
