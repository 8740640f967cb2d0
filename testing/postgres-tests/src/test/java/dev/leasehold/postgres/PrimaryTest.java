package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Which host a session tries after a failure. Any other host may be silent, and cost seconds. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PrimaryTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private final List<String> tried = new CopyOnWriteArrayList<>();
  private final List<Connection> late = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Void> thawed = new CompletableFuture<>();

  @AfterEach
  void thaw() {
    thawed.complete(null);
  }

  private Database.Connector frozen(String name) {
    return () -> {
      Connection connection = host(name).connect();
      late.add(connection);
      thawed.join();
      return connection;
    };
  }

  private Database.Connector host(String name) {
    return () -> {
      tried.add(name);
      return DriverManager.getConnection(TestServer.url(SERVER.postgres.primaryPort()));
    };
  }

  private void failAndReconnect(String statement) throws SQLException {
    Database.Connector search = new Primary(List.of(host("a"), host("b")), false).forSession();
    try (Link link = new Link(search)) {
      // A connection that is slow by chance would have the next host dialled too.
      search.passOverNoHost();
      assertThatThrownBy(() -> link.execute(statement)).isInstanceOf(SQLException.class);
      link.connectToNextPrimary();
    }
  }

  @Test
  void aDroppedConnectionIsMadeAgainToTheSameHost() throws SQLException {
    failAndReconnect("select pg_terminate_backend(pg_backend_pid()), pg_sleep(60)");
    assertThat(tried).containsExactly("a", "a");
  }

  @Test
  void aHostThatRefusesACallIsLeft() throws SQLException {
    failAndReconnect("select 1 / 0");
    assertThat(tried).containsExactly("a", "b");
  }

  @Test
  void aFrozenHostHoldsUpNoSearchAndIsAskedOnlyOnce() throws SQLException {
    Database.Connector search = new Primary(List.of(host("a"), frozen("b")), false).forSession();

    for (int failures = 0; failures < 3; failures++) {
      search.connect().close();
      assertThat(search.host()).isZero();
    }

    assertThat(tried).containsOnlyOnce("b");
  }

  @Test
  void aPrimaryThatReturnsIsFoundWhileAnotherHostIsFrozen() throws SQLException {
    Database.Connector restarting =
        () -> {
          if (!tried.contains("b")) {
            throw new SQLException("Connection refused");
          }
          return host("a").connect();
        };
    Database.Connector search = new Primary(List.of(restarting, frozen("b")), false).forSession();

    search.connect().close();

    assertThat(search.host()).isZero();
  }

  @Test
  void aSlowPrimaryIsFoundBesideTwoQuickDeposedOnes() throws Exception {
    Database.Connector search =
        new Primary(List.of(frozen("a"), host("b"), host("c")), false).forSession();
    search.connect().close();
    thawed.complete(null);
    while (late.isEmpty() || !late.get(0).isClosed()) {
      Thread.sleep(10);
    }

    for (int searches = 0; searches < 2 && search.host() != 0; searches++) {
      thawed = new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.SECONDS);
      search.connect().close();
    }

    assertThat(search.host()).isZero();
  }

  @Test
  void aSlowPrimaryIsFoundBesideAQuickDeposedOne() throws Exception {
    Database.Connector search = new Primary(List.of(host("a"), frozen("b")), false).forSession();
    search.connect().close();
    search.connect().close();
    thawed.complete(null);
    while (late.isEmpty() || !late.get(0).isClosed()) {
      Thread.sleep(10);
    }

    thawed = new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.SECONDS);
    search.connect().close();

    assertThat(search.host()).isOne();
  }
}
