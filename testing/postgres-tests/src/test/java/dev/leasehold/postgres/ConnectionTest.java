package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Limits;
import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.ds.PGSimpleDataSource;

/** What a member does when a connection stalls, is refused, or leads to another server. */
@Timeout(120)
class ConnectionTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @Test
  void aBatchThatTheServerStopsReadingIsResentOnAnotherConnection() throws Exception {
    TestMember owner = SERVER.member("owner&socketFactory=" + FreezingSockets.class.getName());
    owner.create("ada", "old");
    owner.create("bo", "old");
    List<ProcessHandle> reader =
        SERVER.sql("select pid from pg_stat_activity where application_name = 'owner'").stream()
            .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
            .toList();
    assertThat(reader).isNotEmpty();
    String value = "x".repeat(Limits.MAX_VALUE_BYTES);

    // The server stops after the connection has been tried, just before the batch is written.
    FreezingSockets.BEFORE_COMMIT.set(() -> Commands.signal("STOP", reader));
    try {
      assertThat(owner.commit(write("ada", 1, 2, value), write("bo", 1, 2, value)).get()).isTrue();
      assertThat(FreezingSockets.BEFORE_COMMIT).hasNullValue();
    } finally {
      Commands.signal("CONT", reader);
    }

    assertThat(owner.read("bo").get()).isEqualTo(value);
  }

  @Test
  void aDeposedPrimaryThatIsBehindDoesNotHaltItsSuccessor() throws Exception {
    SERVER.sql("create database deposed");
    String deposedUrl = SERVER.postgres.url("deposed");
    try (Connection deposed = DriverManager.getConnection(deposedUrl);
        Connection primary = DriverManager.getConnection(SERVER.postgres.url())) {
      SERVER.connect(PostgresStore.at(deposedUrl)).store().close();
      SERVER.member("first").client().store().close();
      UUID lineage = UUID.randomUUID();
      for (Connection server : List.of(deposed, primary)) {
        server
            .createStatement()
            .execute(
                "set leasehold.entered = yes; update leasehold.store set lineage = '"
                    + lineage
                    + "'");
      }
      Connection pool = pool(new ArrayDeque<>(List.of(primary, deposed, primary)));
      Database database = new Database(() -> pool, "");
      database.serve(lineage);
      Session session = new Session(database);
      Upkeep.purge(session, TestServer.RETENTION, 0);

      assertThatThrownBy(() -> Upkeep.purge(session, TestServer.RETENTION, 0))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("lost acknowledged writes");
    }

    assertThat(SERVER.sql("select halted from leasehold.store")).containsExactly("f");
  }

  /** Gives each statement to the next server, as a pooler may during a change of primary. */
  private static Connection pool(Queue<Connection> servers) {
    return (Connection)
        Proxy.newProxyInstance(
            ConnectionTest.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) ->
                method.getName().equals("prepareStatement")
                    ? method.invoke(servers.remove(), arguments)
                    : method.getName().equals("isValid") ? true : null);
  }

  @Test
  void aServerWithNoConnectionToSpareIsWaitedFor() throws Exception {
    SERVER.sql("create user crowded connection limit 0");
    String url =
        "jdbc:postgresql://127.0.0.1:" + SERVER.postgres.primaryPort() + "/postgres?user=crowded";

    assertThatThrownBy(() -> SERVER.connect(PostgresStore.at(url)))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("too many connections");
  }

  @Test
  void aServerThatStopsDuringTheTlsHandshakeIsWaitedFor() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var stopped = CompletableFuture.runAsync(() -> agreeToTlsAndStop(server));
      String url = "jdbc:postgresql://127.0.0.1:" + server.getLocalPort() + "/game?sslmode=require";

      assertThatThrownBy(() -> SERVER.connect(PostgresStore.at(url)))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("SSL")
          .hasMessageNotContaining("sslmode");
      stopped.get();
    }
  }

  private static void agreeToTlsAndStop(ServerSocket server) {
    try (Socket member = server.accept()) {
      member.getInputStream().skipNBytes(8);
      member.getOutputStream().write('S');
      member.getInputStream().skipNBytes(1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void oneConnectionIsEnoughForEverything() throws Exception {
    SERVER.sql("create user lone connection limit 1; create schema leasehold authorization lone");
    String url = SERVER.postgres.url().replace("user=postgres", "user=lone");
    TestMember member = new TestMember(SERVER.connect(PostgresStore.at(url)));

    member.create("ada", "sword");

    assertThat(member.read("ada").get()).isEqualTo("sword");
  }

  @Test
  void anIdleConnectionThatWasDroppedSilentlyIsReplacedBeforeItIsUsed() throws Exception {
    try (Session session = SERVER.session()) {
      int first = session.query(Integer.class, "select pg_backend_pid()");
      List<ProcessHandle> silent = ProcessHandle.of(first).stream().toList();
      Commands.signal("STOP", silent);
      try {
        Thread.sleep(300);
        assertThat(session.query(Integer.class, "select pg_backend_pid()")).isNotEqualTo(first);
      } finally {
        Commands.signal("CONT", silent);
      }
    }
  }

  @Test
  void aConnectionThatFailedDoesNotComeBackFromAPool() throws Exception {
    PGSimpleDataSource pool = new KeepingPool();
    pool.setUrl(SERVER.postgres.url());
    PGSimpleDataSource standby = TestServer.source(SERVER.postgres.standbyPort());
    // So only the pool leads to the promoted server.
    standby.setTargetServerType("secondary");
    standby.setHostRecheckSeconds(0);
    TestMember member =
        new TestMember(SERVER.connect(PostgresStore.from(pool, standby).connections(1)));
    member.create("ada", "1");

    // The old primary runs on, and refuses every call.
    String deposed =
        "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres"
            .formatted(SERVER.postgres.primaryPort());
    try (Connection promoted = SERVER.postgres.promoteStandbyBesidePrimary()) {
      pool.setUrl(promoted.getMetaData().getURL());
      promoted.createStatement().execute("alter system set synchronous_standby_names = ''");
      promoted.createStatement().execute("select pg_reload_conf()");
      TestServer.run(deposed, "alter system set synchronous_commit = off");
      TestServer.run(deposed, "select pg_reload_conf()");

      assertThat(member.commit(write("ada", 1, 2, "2")).get()).isTrue();

      promoted.createStatement().execute("alter system reset synchronous_standby_names");
      promoted.createStatement().execute("select pg_reload_conf()");
    } finally {
      SERVER.postgres.promoteStandby();
    }
  }

  /** Hands out one connection for as long as that is open, and takes it back when it is closed. */
  @SuppressWarnings("serial")
  private static final class KeepingPool extends PGSimpleDataSource {
    private Connection kept;

    @Override
    public synchronized Connection getConnection() throws SQLException {
      Connection open = kept == null || kept.isClosed() ? super.getConnection() : kept;
      kept = open;
      return (Connection)
          Proxy.newProxyInstance(
              ConnectionTest.class.getClassLoader(),
              new Class<?>[] {Connection.class},
              (proxy, method, arguments) ->
                  method.getName().equals("close") ? null : method.invoke(open, arguments));
    }
  }
}
