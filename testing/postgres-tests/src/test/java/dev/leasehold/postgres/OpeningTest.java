package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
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
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Which databases and settings the store takes, and which it refuses. */
@Timeout(180)
class OpeningTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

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

  @Test
  void stringsThatDoNotConformStopNewAndRunningMembers() throws Exception {
    TestMember running = SERVER.member("running");
    running.create("ada", "old");
    CompletableFuture<String> absent;
    try {
      configure("standard_conforming_strings", "off");
      assertThatThrownBy(() -> SERVER.member("new"))
          .hasMessageContaining("With standard_conforming_strings = off");
      TestServer.await(() -> running.client().store().silentNanos() > 2_000_000_000L);
      absent = running.read("bo");
    } finally {
      configure("standard_conforming_strings", "on");
    }
    assertThat(absent.get()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fa-IR", "tr-TR"})
  void aLocaleWithDigitsOrLettersOfItsOwnChangesNoStatement(String tag) throws Exception {
    Past.FORMAT_2.load(SERVER);
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag(tag));
    try {
      TestMember member = SERVER.member("member");
      SERVER.awaitAlterations();

      assertThat(member.read("ada").get()).isEqualTo("sword");
    } finally {
      Locale.setDefault(usual);
    }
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
    SERVER.sql("set session_replication_role = replica; update leasehold.store set format = 5");
    assertThatThrownBy(() -> SERVER.member("second")).hasMessageContaining("format 5");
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
    assertThat(new JdbcUrl(url).settings().getProperty("sslmode")).isEqualTo(mode);
  }

  @Test
  void aServerWithoutTlsIsRefusedWithTheWayOut() {
    PostgresStore store = PostgresStore.at(SERVER.postgres.url() + "&sslmode=verify-full");
    assertThatThrownBy(() -> SERVER.connect(store)).hasMessageContaining("sslmode=disable");
  }

  @Test
  void membersThatStartTogetherCreateOneSchemaWhateverTheDefaultIsolation() throws Exception {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(SERVER.postgres.url());
    source.setOptions(
        "-c default_transaction_isolation=serializable -c client_min_messages=debug1");
    Callable<TestMember> start =
        () ->
            new TestMember(
                SERVER.connect(
                    PostgresStore.from(source, TestServer.source(SERVER.postgres.standbyPort()))));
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

  @Test
  void aSettingMayBeOffOnlyIfItIsDeclaredByName() throws Exception {
    PostgresStore store = PostgresStore.at(SERVER.postgres.url());
    try {
      configure("full_page_writes", "off");

      assertThatThrownBy(() -> SERVER.connect(store.durableWithout("fsync")))
          .hasMessageContaining("durable-without=full_page_writes");
      new TestMember(SERVER.connect(store.durableWithout(" Full-Page-Writes"))).create("ada", "1");
    } finally {
      configure("full_page_writes", "on");
    }
    assertThatThrownBy(() -> store.durableWithout("synchronous_commit"))
        .hasMessageContaining("only fsync, full_page_writes");
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "FORMAT_2",
        "OPENED_BY_0_4_1",
        "OPENED_BY_0_6_0",
        "OPENED_BY_0_7_0",
        "OPENED_BY_0_7_2",
        "FORMAT_3"
      })
  void aStoredDatabaseOfFormatTwoOrThreeIsOpened(Past past) throws Exception {
    past.load(SERVER);
    TestMember member = SERVER.member("member");
    RequestId order = RequestId.of("order", Instant.parse("2100-01-01T00:00:00Z"));

    assertThat(member.read("ada").get()).isEqualTo("sword");
    assertThat(member.claim("ada", 6).get().epoch()).isEqualTo(7);
    assertThat(member.client().findReceipt(TestMember.key("ada"), order).receipt().result())
        .containsExactly(9);
    assertThat(member.commit(TestMember.write("ada", 7, 2, "shield")).get()).isTrue();
    assertThat(SERVER.sql("select leasehold.revision()")).containsExactly("17");
  }
}
