package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeouts that an operator gives the game's user stop nothing for good. */
@Timeout(120)
class TimeoutsTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  @Test
  void aStatementTimeoutBelowTheWaitForAPredecessorOutlivesARestart() throws Exception {
    TestMember member = SERVER.member("member");
    member.create("ada", "1");
    SERVER.sql("create user brief superuser; alter user brief set statement_timeout = '290ms'");
    member.client().store().close();
    member = startedAs("brief");

    SERVER.postgres.restart();

    assertThat(member.commit(write("ada", 1, 2, "2")).get()).isTrue();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStatementTimeoutBelowTheWaitForATableStopsNoUpgradeBesideAReport() throws Exception {
    Past.OPENED_BY_0_6_0.load(SERVER);
    SERVER.sql("create user hasty superuser; alter user hasty set statement_timeout = '490ms'");
    String isDue = "select 'leasehold.rows'::regclass = any (leasehold.unaltered_tables())";

    try (Connection report = DriverManager.getConnection(SERVER.postgres.url())) {
      report.createStatement().execute("begin; select count(*) from leasehold.entries");
      startedAs("hasty").create("newcomer", "1");
      assertThat(SERVER.sql(isDue)).containsExactly("t");
    }

    TestServer.await(() -> SERVER.sql(isDue).contains("f"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"statement_timeout", "lock_timeout"})
  void anIndexIsBuiltInOneGoHoweverLongItMustWait(String timeout) throws Exception {
    SERVER.member("first").client().store().close();
    SERVER.sql("drop index leasehold.receipts_name");
    SERVER.sql("create user %s superuser; alter user %1$s set %1$s = '500ms'".formatted(timeout));
    String building =
        "select pid from pg_stat_activity where state = 'active' and query like 'CREATE INDEX%'"
            + " and query_start < now() - interval '1 s'";

    try (Connection report = DriverManager.getConnection(SERVER.postgres.url())) {
      report.createStatement().execute("begin isolation level repeatable read; select 1");
      startedAs(timeout);
      TestServer.await(() -> !SERVER.sql(building).isEmpty());
    }

    String isValid =
        "select indisvalid from pg_index where indexrelid = 'leasehold.receipts_name'::regclass";
    TestServer.await(() -> SERVER.sql(building).isEmpty());
    assertThat(SERVER.sql(isValid)).containsExactly("t");
  }

  @Test
  void anErasureThatOutlastsTheStatementTimeoutEndsAndLetsOtherWritesThrough() throws Exception {
    TestMember first = SERVER.member("first");
    Receipt receipt = TestMember.receiptOfNow();
    first.claim("guild", 1).get();
    first.commit(write("guild", 1, 1, "gold", receipt)).get();
    first.client().store().close();
    // This stands for very many receipts.
    SERVER.sql(
        """
        create function leasehold.dawdle() returns trigger language plpgsql
        as $$ begin perform pg_sleep(1.2); return new; end $$;
        create trigger dawdles before update on leasehold.receipts
          for each row execute function leasehold.dawdle();
        create user eraser superuser; alter user eraser set statement_timeout = '1s'
        """);
    TestMember member = startedAs("eraser");
    Row empty = new Row(2, 0, new byte[0], null);

    var erasure =
        member.commit(
            new Commit.Write(TestMember.key("guild"), 1, empty, List.of(), Margins.NONE, true));

    assertThat(erasure.get(1, TimeUnit.MINUTES)).isTrue();
    assertThat(member.findReceipt("guild", receipt).get().receipt()).isEqualTo(receipt.erased());
    member.create("ada", "1");
  }

  @Test
  void aCommitThatTakesLongerThanTheUsualPatienceLands() throws Exception {
    TestMember member = SERVER.member("member");
    member.create("ada", "1");
    SERVER.sql(
        """
        create function leasehold.dawdle() returns trigger language plpgsql
        as $$ begin perform pg_sleep(6); return new; end $$;
        create trigger dawdles before update on leasehold.rows
          for each row execute function leasehold.dawdle()
        """);

    assertThat(member.commit(write("ada", 1, 2, "2")).get(50, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aLongErasureHoldsUpNoOtherCall() throws Exception {
    TestMember member = SERVER.member("member");
    var erasure = eraseUntilAdaIsThere(member);
    Thread.sleep(1000L * Link.PATIENCE_SECONDS + 1500);
    assertThat(SERVER.sql("select wait_event from pg_stat_activity"))
        .as("no second copy waits for the first")
        .doesNotContain("transactionid");

    member.create("ada", "1");

    assertThat(erasure.get()).isTrue();
  }

  /** An open bug. Its copy takes one connection, and the other waits for its predecessor. */
  @Test
  @Timeout(240)
  void anErasureThatOutlastsItsPatienceHoldsUpOtherWrites() throws Exception {
    TestMember member = SERVER.member("member");
    TestMember other = SERVER.member("other");
    member.create("bo", "1");
    var erasure = eraseUntilAdaIsThere(member);
    try {
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
      TestServer.await(
          () ->
              SERVER.sql("select wait_event from pg_stat_activity").contains("transactionid")
                  || System.nanoTime() - endNanos > 0);
      long version = 1;
      do {
        assertThat(endNanos - System.nanoTime())
            .as("This now holds, so take it off the known issues: no write waits for a second")
            .isPositive();
      } while (member
          .commit(write("bo", 1, ++version, "more"))
          .thenApply(landed -> true)
          .completeOnTimeout(false, 1, TimeUnit.SECONDS)
          .get());
    } finally {
      other.create("ada", "1");
    }
    assertThat(erasure.get()).isTrue();
  }

  /** Returns once the erasure is under way. */
  private static CompletableFuture<Boolean> eraseUntilAdaIsThere(TestMember member)
      throws Exception {
    member.claim("guild", 1).get();
    member.commit(write("guild", 1, 1, "gold", TestMember.receiptOfNow())).get();
    SERVER.sql(
        """
        create function leasehold.dawdle() returns trigger language plpgsql as $$ begin
          while not exists (select from leasehold.entries where key = 'ada') loop
            perform pg_sleep(0.01);
          end loop;
          return new;
        end $$;
        create trigger dawdles before update on leasehold.receipts
          for each row execute function leasehold.dawdle()
        """);
    Row empty = new Row(2, 0, new byte[0], null);
    var erasure =
        member.commit(
            new Commit.Write(TestMember.key("guild"), 1, empty, List.of(), Margins.NONE, true));
    TestServer.await(
        () -> SERVER.sql("select wait_event from pg_stat_activity").contains("PgSleep"));
    return erasure;
  }

  /** A busy machine can run into the timeout at any statement, and a process then starts again. */
  private static TestMember startedAs(String user) {
    while (true) {
      try {
        return new TestMember(SERVER.connect(PostgresStore.at(SERVER.postgres.url(), user, null)));
      } catch (UncheckedIOException outage) {
        assertThat(outage).hasMessageContaining("timeout");
      }
    }
  }
}
