package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import dev.leasehold.testkit.StoreClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stored sample of format 1 opens whole. */
@Timeout(180)
class MigrationTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final RequestId ORDER =
      RequestId.of("order", Instant.parse("2100-01-01T00:00:00Z"));

  @BeforeEach
  void loadTheSample() throws Exception {
    SERVER.sql(Files.readString(Path.of("src/test/resources/postgres-v1.sql")));
  }

  @Test
  void itsRowsEpochsAndReceiptsAreKept() throws Exception {
    TestMember member = SERVER.member("member");

    assertThat(member.read("ada").get()).isEqualTo("sword");
    assertThat(member.claim("ada", 6).get().epoch()).isEqualTo(7);
    assertThat(member.client().findReceipt(TestMember.key("ada"), ORDER).receipt().result())
        .containsExactly(9);
    assertThat(member.commit(write("ada", 7, 2, "shield")).get()).isTrue();
  }

  @Test
  void itsRowsNameOwnersOnceNoReportHoldsTheTable() throws Exception {
    Key ada = TestMember.key("ada");
    StoreClient store;
    try (Connection report = SERVER.transaction("select from leasehold.rows limit 1")) {
      store = SERVER.member("member").client();
      assertThat(store.claimFor(5, ada, 8).row()).isNotNull();
      assertThat(store.read(ada).owner()).isEqualTo(Store.Reading.UNKNOWN);
      report.rollback();
    }
    SERVER.awaitAlterations();
    assertThat(store.read(ada).owner()).isEqualTo(Store.Reading.UNKNOWN);

    store.claimFor(6, ada, 9);

    assertThat(store.read(ada).owner()).isEqualTo(6);
  }

  @Test
  void aProcessOfThatFormatIsShutOutAndWhatItWroteIsKept() throws Exception {
    assertThat(oldCommit(2, "axe")).containsExactly("L");

    TestMember member = SERVER.member("member");

    assertThatThrownBy(() -> oldCommit(3, "bow")).hasMessageContaining("does not exist");
    assertThat(TestMember.valueOf(member.claim("ada", 8).get().row())).isEqualTo("axe");
  }

  private static List<String> oldCommit(long version, String value) throws Exception {
    return SERVER.sql(
        """
        call leasehold.commit('{5,2}', null, '{9}', '{%d}', '{50}', '{1}',
          array['players\\377ada'::bytea], '{7}', '{%d}', '{0}', '{""}', '{%s}',
          '{}', '{}', '{}', '{}', '{}', null)
        """
            .formatted(version, version, value));
  }

  @Test
  void itWaitsForNoReportAndIndexesTheReceiptsInTheBackground() throws Exception {
    TestMember member;
    try (Connection report = DriverManager.getConnection(SERVER.postgres.url())) {
      report
          .createStatement()
          .execute(
              "begin isolation level repeatable read;"
                  + " select from leasehold.rows, leasehold.store, leasehold.receipts limit 1");

      member = SERVER.member("member");
      assertThat(member.commit(write("ada", 7, 2, "shield")).get()).isTrue();
      assertThat(member.client().store().canErase()).isFalse();
    }
    TestServer.await(member.client().store()::canErase);

    Row empty = new Row(3, 0, new byte[0], null);
    member
        .commit(new Commit.Write(TestMember.key("ada"), 7, empty, List.of(), Margins.NONE, true))
        .get();
    assertThat(member.client().findReceipt(TestMember.key("ada"), ORDER).receipt())
        .isEqualTo(new Receipt(ORDER, Receipt.ERASED, Receipt.Outcome.APPLIED, null));
  }

  @ParameterizedTest
  @CsvSource({"0", "50000"})
  void itsReceiptsAreFoundByNameHoweverManyTheyAre(int others) throws Exception {
    SERVER.sql(
        "insert into leasehold.receipts select 4102444800000, int4send(n), '', ''"
            + " from generate_series(1, %d) n".formatted(others));
    TestMember member = SERVER.member("member");
    if (others > 0) {
      TestServer.await(member.client().store()::canErase);
    }

    RequestId again = RequestId.of(ORDER.name(), Instant.now());
    assertThat(member.client().findReceipt(TestMember.key("ada"), again).receipt().id())
        .isEqualTo(ORDER);
  }

  @Test
  void aRetryWithARoundedTimeFindsItsReceiptBeforeTheyAreIndexed() throws Exception {
    SERVER.sql(
        "insert into leasehold.receipts select 4102444800000, int4send(n), '', ''"
            + " from generate_series(1, 50000) n");
    Instant ordered = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Receipt receipt =
        new Receipt(RequestId.of("pay", ordered.plusMillis(999)), 0, Receipt.Outcome.APPLIED, null);
    try (Connection report = DriverManager.getConnection(SERVER.postgres.url())) {
      report.createStatement().execute("begin isolation level repeatable read; select 1");
      TestMember member = SERVER.member("member");
      member.commit(write("ada", 7, 2, "axe", receipt)).get();

      for (Instant rounded : List.of(ordered, ordered.plusSeconds(1))) {
        assertThat(
                member
                    .client()
                    .findReceipt(TestMember.key("ada"), RequestId.of("pay", rounded))
                    .receipt())
            .isEqualTo(receipt);
      }
      assertThat(member.client().store().canErase()).isFalse();

      // Any other look-up by name has no answer until the index can give the true one.
      var reused = member.findReceipt("ada", named("pay", ordered.plusSeconds(5)));
      var fresh = member.findReceipt("ada", named("ask", ordered));
      assertThat(member.claim("bo", 9).get().row()).isNotNull();
      assertThat(member.findReceipt("ada", receipt).get().receipt()).isEqualTo(receipt);
      report.createStatement().execute("commit");

      assertThat(reused.get().receipt()).isEqualTo(receipt);
      assertThat(fresh.get().receipt()).isNull();
    }
  }

  private static Receipt named(String name, Instant issued) {
    return new Receipt(RequestId.of(name, issued), 0, Receipt.Outcome.APPLIED, null);
  }

  @Test
  void aUserWhoMayNotMigrateIsToldSoAndWorksOnceTheOwnerHas() throws Exception {
    SERVER.sql("create user guest in role pg_read_all_data, pg_write_all_data");
    PostgresStore guest =
        PostgresStore.at(SERVER.postgres.url().replace("user=postgres", "user=guest"));
    assertThatThrownBy(() -> SERVER.connect(guest)).hasMessageContaining("must own that schema");

    SERVER.member("owner");

    assertThat(new TestMember(SERVER.connect(guest)).read("ada").get()).isEqualTo("sword");
  }

  @Test
  void finishingTheUpgradeUnderARunningMemberKeepsItsRows() throws Exception {
    TestMember member = SERVER.member("member");
    for (long version = 2; version < 300; version++) {
      if (version == 150) {
        SERVER.sql("call leasehold.finish_upgrade()");
      }
      assertThat(member.commit(write("ada", 7, version, "" + version)).get()).isTrue();
      assertThat(member.claim("ada", 7).get().row().version()).isEqualTo(version);
      assertThat(member.read("ada").get()).isEqualTo("" + version);
    }
    assertThat(SERVER.sql("select max(era) from leasehold.rows")).containsExactly("2");
    assertThat(SERVER.member("later").read("ada").get()).isEqualTo("299");
  }
}
