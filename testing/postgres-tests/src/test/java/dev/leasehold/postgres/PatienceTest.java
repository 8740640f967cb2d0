package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements get more time than usual, and what ends the wait for them. */
@Timeout(120)
class PatienceTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private final SQLException cancelled = new SQLException("cancelled", "57014");

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLongTryEndsWhenItsServerIsReplaced(int connections) throws Exception {
    String url = SERVER.postgres.url() + "&socketFactory=" + VanishingSockets.class.getName();
    TestMember member =
        new TestMember(SERVER.connect(PostgresStore.at(url).connections(connections)));
    member.create("ada", "1");
    SERVER.awaitAlterations();
    SERVER.sql(
        """
        create function leasehold.dawdle() returns trigger language plpgsql as $$ begin
          if pg_postmaster_start_time() < '%s' then perform pg_sleep(100); end if;
          return new;
        end $$;
        create trigger dawdles before update on leasehold.rows
          for each row execute function leasehold.dawdle()
        """
            .formatted(SERVER.sql("select now()").get(0)));
    Row empty = new Row(2, 0, new byte[0], null);
    // An erasure has extra time from its first try.
    var erasure =
        member.commit(
            new Commit.Write(TestMember.key("ada"), 1, empty, List.of(), Margins.NONE, true));
    TestServer.await(
        () -> SERVER.sql("select wait_event from pg_stat_activity").contains("PgSleep"));

    VanishingSockets.loseServer();
    SERVER.postgres.restart();

    assertThat(erasure.get(1, TimeUnit.MINUTES)).isTrue();
    member.create("bo", "1");
  }

  @Test
  void aWithdrawnCommitLeavesItsTimeToTheNextForAWhile() {
    long now = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    Patience patience = new Patience(true);
    List<Request> withdrawn = batch();
    withdrawn.get(0).cancel();

    patience.failed(withdrawn, 5, cancelled, now);
    assertThat(patience.secondsFor(batch(), now)).isEqualTo(10);
    patience.failed(withdrawn, 10, cancelled, now);
    assertThat(patience.secondsFor(batch(), now)).isEqualTo(20);
    assertThat(patience.secondsFor(batch(), now + TimeUnit.MINUTES.toNanos(1))).isEqualTo(5);
  }

  @Test
  void aCancellationThatComesTooLateEarnsTimeTooButABrokenConnectionDoesNot() {
    Patience patience = new Patience(true);
    List<Request> batch = batch();
    long now = System.nanoTime();

    patience.failed(batch, 5, new SQLException("reset", "08006"), now);
    assertThat(patience.secondsFor(batch, now)).isEqualTo(5);
    patience.failed(batch, 5, new SQLException("", "08006", new SocketTimeoutException()), now);
    assertThat(patience.secondsFor(batch, now)).isEqualTo(10);
    assertThat(patience.secondsFor(batch(), now)).isEqualTo(5);
  }

  private static List<Request> batch() {
    Commit commit = TestMember.commitOf(write("ada", 1, 1, "1"));
    return List.of(new Commits.Pending(commit, landed -> {}));
  }
}
