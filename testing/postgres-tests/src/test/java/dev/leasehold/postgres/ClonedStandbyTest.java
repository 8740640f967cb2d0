package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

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
  void aCloneThatStartsAsAPrimaryShutsOutAProcessThatIsCutOff() throws Exception {
    String clone = url(SERVER.postgres.standbyPort());
    TestMemory cutOff = memory.link();
    TestMember running =
        new TestMember(
            SERVER.connect(cutOff.of(PostgresStore.at(url(SERVER.postgres.primaryPort())))));
    running.create("ada", "1");
    cutOff.isAway = true;
    SERVER.postgres.cloneStandbyFromStoppedPrimary();
    SERVER.postgres.restartStandbyAsPrimary();

    TestMember next = new TestMember(SERVER.connect(memory.of(PostgresStore.at(clone))));
    assertThat(next.commit(TestMember.write("ada", 1, 2, "2")).get()).isTrue();
    cutOff.isAway = false;

    running.expectNoAnswer(running.read("ada"));
  }

  private static String url(int port) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
  }
}
