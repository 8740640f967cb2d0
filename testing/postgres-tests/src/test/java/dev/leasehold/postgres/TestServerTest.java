package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the other tests rely on their servers for. */
@Timeout(180)
class TestServerTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @Test
  void itsUrlLeadsToThePrimaryJustAfterThatHasRefusedSomeoneElse() throws Exception {
    String refused = TestServer.url(SERVER.postgres.primaryPort()) + "&user=absent";
    for (int i = 0; i < 100; i++) {
      assertThrows(SQLException.class, () -> DriverManager.getConnection(refused));

      assertThat(SERVER.sql("select pg_is_in_recovery()")).containsExactly("f");
    }
  }

  /** A rewrite of a table fails in the last step of a build, so none may be left. */
  @Test
  void noIndexIsLeftToBuildOnceItHasAwaitedTheAlterations() throws Exception {
    SERVER.member("new").client().store().close();
    List<String> all = SERVER.validIndexes();
    SERVER.dropSchema();
    Past.FORMAT_1.load(SERVER);

    SERVER.member("upgraded");
    SERVER.awaitAlterations();

    assertThat(SERVER.validIndexes()).containsAll(all);
  }
}
