package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Which host a session tries after a failure. Any other host may be silent, and cost seconds. */
class PrimaryTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private final List<String> tried = new ArrayList<>();

  private Database.Connector host(String name) {
    return () -> {
      tried.add(name);
      return DriverManager.getConnection(TestServer.url(SERVER.postgres.primaryPort()));
    };
  }

  private void failAndReconnect(String statement) throws SQLException {
    try (Link link =
        new Link(new Primary(List.of(host("a"), host("b")), false).forSession(), false)) {
      assertThatThrownBy(() -> link.execute(statement)).isInstanceOf(SQLException.class);
      link.discard();
      link.connect();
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
}
