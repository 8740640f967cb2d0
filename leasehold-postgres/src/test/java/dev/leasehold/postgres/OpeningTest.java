package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.Driver;
import org.postgresql.ds.PGSimpleDataSource;

/** Which databases and settings the store takes, and which it refuses. */
@Timeout(180)
class OpeningTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final Path FORMAT_ONE = Path.of("src/test/resources/postgres-v1.sql");

  @ParameterizedTest
  @CsvSource({
    "fsync,off",
    "full_page_writes,off",
    "synchronous_commit,off",
    "synchronous_commit,local",
    "synchronous_commit,remote_write"
  })
  void aSettingThatLosesWritesStopsNewAndRunningMembers(String name, String value)
      throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "old");
    CompletableFuture<Boolean> commit;
    try {
      configure(name, value);
      String reason = "With " + name + " = " + value;
      assertThatThrownBy(() -> SERVER.member("new")).hasMessageContaining(reason);
      commit = running.commit(TestMember.write("ada", 1, 2, "new"));
      TestServer.await(() -> SERVER.log().matches("(?s).*" + reason + ".*CALL leasehold.commit.*"));
      assertThat(commit).isNotDone();
    } finally {
      configure(name, "on");
    }
    assertThat(commit.get()).isTrue();
  }

  private static void configure(String name, String value) throws Exception {
    SERVER.sql("alter system set " + name + " = " + value);
    SERVER.sql("select pg_reload_conf()");
    TestServer.await(() -> SERVER.sql("show " + name).contains(value));
  }

  @Test
  void anUnloggedTableIsRefused() throws Exception {
    SERVER.member("first");
    SERVER.sql("alter table leasehold.receipts set unlogged");
    assertThatThrownBy(() -> SERVER.member("second")).hasMessageContaining("unlogged");
  }

  @Test
  void anotherClusterIsRefused() {
    SERVER.member("first");
    assertThatThrownBy(
            () ->
                PostgresStore.at(SERVER.postgres.url())
                    .open("other", TestServer.RETENTION, Runnable::run))
        .hasMessageContainingAll(TestServer.CLUSTER, "other");
  }

  @Test
  void aNewerFormatIsRefused() throws Exception {
    SERVER.member("first");
    SERVER.sql("update leasehold.store set format = 2");
    assertThatThrownBy(() -> SERVER.member("second")).hasMessageContaining("format 2");
  }

  /** These URLs are only parsed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "db1/game|verify-full",
        "localhost,db2:5433/game|verify-full",
        "127.0.0.1.db/game|verify-full",
        "db1/game?sslmode=disable|disable",
        "localhost,127.0.0.1:5433,[::1]:5434/game|"
      })
  void beyondLoopbackTlsIsVerifiedUnlessTheUrlSaysOtherwise(String rest, String mode) {
    String url = "jdbc:postgresql://" + rest;
    assertThat(Driver.parseURL(url, PostgresStore.defaultsFor(url)).getProperty("sslmode"))
        .isEqualTo(mode);
  }

  @Test
  void aServerWithoutTlsIsRefusedWithTheWayOut() {
    PostgresStore store = PostgresStore.at(SERVER.postgres.url() + "&sslmode=verify-full");
    assertThatThrownBy(() -> SERVER.connect(store)).hasMessageContaining("sslmode=disable");
  }

  @Test
  void aUrlThatIsNotJdbcIsRefusedWithoutShowingItsPassword() {
    assertThatThrownBy(() -> PostgresStore.at("postgres://game:secret@127.0.0.1/game"))
        .hasMessageContaining("jdbc:postgresql://")
        .hasMessageNotContaining("secret");
  }

  @Test
  void membersThatStartTogetherCreateOneSchemaWhateverTheDefaultIsolation() throws Exception {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(SERVER.postgres.url());
    source.setOptions(
        "-c default_transaction_isolation=serializable -c client_min_messages=debug1");
    Callable<TestMember> start = () -> new TestMember(SERVER.connect(PostgresStore.from(source)));
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<TestMember>> members = threads.invokeAll(Collections.nCopies(8, start));
    threads.shutdown();
    members.get(0).get().create("ada", "sword");
    for (Future<TestMember> member : members) {
      assertThat(member.get().read("ada").get()).isEqualTo("sword");
    }
  }

  @Test
  void aUserWhoOwnsOnlyAnEmptySchemaIsEnough() throws Exception {
    SERVER.sql("create user game; create schema leasehold authorization game");
    String url = SERVER.postgres.url().replace("user=postgres", "user=game");
    TestMember member = new TestMember(SERVER.connect(PostgresStore.at(url)));
    member.create("ada", "sword");
    assertThat(member.read("ada").get()).isEqualTo("sword");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgingReadsNoRowThatHasAValue(boolean madeByTheFirstRelease) throws Exception {
    if (madeByTheFirstRelease) {
      SERVER.sql(Files.readString(FORMAT_ONE));
    }
    String url = SERVER.postgres.url();
    try (Session session = new Session(() -> DriverManager.getConnection(url), new Progress())) {
      Loads loads = new Loads(Schema.open(session, TestServer.CLUSTER), TestServer.RETENTION);
      SERVER.sql(
          "insert into leasehold.rows (key, epoch, version, value)"
              + " select int4send(n), 1, 1, 'sword' from generate_series(1, 20000) n;"
              + " analyze leasehold.rows");

      // The server may change its plan from the sixth call on.
      for (int i = 0; i < 10; i++) {
        loads.tidy(session);
      }

      session.execute("select pg_stat_force_next_flush()");
      String scanned = "select seq_tup_read from pg_stat_user_tables where relname = 'rows'";
      // Making the stored sample scans its few rows.
      assertThat(session.query(Long.class, scanned)).isLessThan(100);
    }
  }

  @Test
  void aUserWhoMayNotReplaceAnOldProcedureUsesItAsItIs() throws Exception {
    SERVER.sql(Files.readString(FORMAT_ONE));
    SERVER.sql("create user guest in role pg_read_all_data, pg_write_all_data");
    String url = SERVER.postgres.url().replace("user=postgres", "user=guest");

    TestMember member = new TestMember(SERVER.connect(PostgresStore.at(url)));

    assertThat(member.read("ada").get()).isEqualTo("sword");
  }

  @Test
  void aStoredDatabaseOfFormatOneIsOpened() throws Exception {
    SERVER.sql(Files.readString(FORMAT_ONE));
    TestMember member = SERVER.member("member");
    RequestId order = RequestId.of("order", Instant.parse("2100-01-01T00:00:00Z"));

    assertThat(member.read("ada").get()).isEqualTo("sword");
    assertThat(member.claim("ada", 6).get().epoch()).isEqualTo(7);
    assertThat(member.client().findReceipt(TestMember.key("ada"), order).receipt().result())
        .containsExactly(9);
    assertThat(member.commit(TestMember.write("ada", 7, 2, "shield")).get()).isTrue();
  }
}
