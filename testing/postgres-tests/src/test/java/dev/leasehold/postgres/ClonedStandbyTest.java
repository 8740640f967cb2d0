package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A clone of a stopped primary has its statistics and its timeline, and is a copy all the same. */
@Timeout(180)
class ClonedStandbyTest {
  @RegisterExtension
  static final TestServer SERVER = new TestServer(2, "synchronous_standby_names = ''");

  private final TestMemory memory = new TestMemory();

  @Test
  void aCloneThatStartsAsAPrimaryIsRefusedWhileAProcessIsCutOff() throws Exception {
    String primary = url(SERVER.postgres.primaryPort());
    String clone = url(SERVER.postgres.standbyPort());
    // The clone inherits whatever an earlier outage has left.
    cutOffAt(primary).client().store().close();
    SERVER.postgres.cloneStandbyFromStoppedPrimary();
    TestMember running = cutOffAt(primary);
    TestServer.await(() -> hasNote(clone));

    for (int starts = 0; starts < 2; starts++) {
      SERVER.postgres.restartStandbyAsPrimary();
      assertThatThrownBy(() -> SERVER.connect(memory.of(PostgresStore.at(clone))))
          .hasMessageContaining("may still be using");
    }

    running.create("ada", "1");
    assertThat(running.read("ada").get()).isEqualTo("1");
  }

  private TestMember cutOffAt(String url) throws Exception {
    TestMemory.View cutOff = memory.new View();
    TestMember member = new TestMember(SERVER.connect(cutOff.of(PostgresStore.at(url))));
    cutOff.isAway = true;
    TestServer.await(() -> hasNote(url));
    return member;
  }

  private boolean hasNote(String url) throws Exception {
    String notes =
        "select 1 from leasehold.calls where call < 0 and called_at > to_timestamp(%s / 1000.0)";
    return !TestServer.run(url, notes.formatted(Mark.parse(memory.mark()).wallMillis())).isEmpty();
  }

  private static String url(int port) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
  }
}
