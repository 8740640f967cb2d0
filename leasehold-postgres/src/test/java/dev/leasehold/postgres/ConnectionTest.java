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

/** What a member does when a connection stalls, is refused, or leads to another server. */
@Timeout(120)
class ConnectionTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @Test
  void aBatchThatTheServerStopsReadingIsResentOnAnotherConnection() throws Exception {
    TestMember owner = SERVER.member("owner");
    owner.create("ada", "old");
    owner.create("bo", "old");
    List<ProcessHandle> reader =
        SERVER
            .sql("select pid from pg_stat_activity where query like 'CALL leasehold.commit%'")
            .stream()
            .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
            .toList();
    assertThat(reader).isNotEmpty();
    String value = "x".repeat(Limits.MAX_VALUE_BYTES);

    Commands.signal("STOP", reader);
    try {
      assertThat(owner.commit(write("ada", 1, 2, value), write("bo", 1, 2, value)).get()).isTrue();
    } finally {
      Commands.signal("CONT", reader);
    }

    assertThat(owner.read("bo").get()).isEqualTo(value);
  }

  @Test
  void aDeposedPrimaryThatIsBehindDoesNotHaltItsSuccessor() throws Exception {
    SERVER.sql("create database deposed");
    String deposedUrl = SERVER.postgres.url("deposed");
    try (Session other =
            new Session(() -> DriverManager.getConnection(deposedUrl), new Progress());
        Connection deposed = DriverManager.getConnection(deposedUrl);
        Connection primary = DriverManager.getConnection(SERVER.postgres.url())) {
      UUID lineage = Schema.open(other, TestServer.CLUSTER);
      SERVER.member("first");
      SERVER.sql("update leasehold.store set lineage = '" + lineage + "'");
      Connection pool = pool(new ArrayDeque<>(List.of(primary, deposed, primary)));
      Session session = new Session(() -> pool, new Progress());
      Loads loads = new Loads(lineage, TestServer.RETENTION);
      loads.tidy(session);

      assertThatThrownBy(() -> loads.tidy(session))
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
                    : null);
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
}
