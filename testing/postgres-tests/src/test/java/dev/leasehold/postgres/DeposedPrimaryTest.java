package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static dev.leasehold.postgres.TestServer.url;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A former primary that still runs, and is still in the URL, makes nobody wait. */
@Timeout(120)
class DeposedPrimaryTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @Test
  void neitherAStartNorARunningProcessWaitsForItsStandby() throws Exception {
    TestMemory memory = new TestMemory();
    String deposed = url(SERVER.postgres.primaryPort());
    String promoted = url(SERVER.postgres.standbyPort());
    TestMember before = member(memory, SERVER.postgres.url());
    before.create("ada", "1");
    SERVER.awaitAlterations();
    before.client().store().close();
    String processes = " from pg_stat_activity where application_name = 'leasehold'";
    TestServer.await(() -> TestServer.run(deposed, "select pid" + processes).isEmpty());
    SERVER.postgres.promoteStandbyBesidePrimary().close();
    TestServer.configure(SERVER.postgres.standbyPort(), "synchronous_standby_names", "");
    assertThat(member(memory, promoted).commit(write("ada", 1, 2, "2")).get()).isTrue();

    String onlyDeposed =
        deposed.replace("//", "//localhost:" + SERVER.postgres.primaryPort() + ",");
    assertThatThrownBy(() -> member(memory, onlyDeposed))
        .hasMessageContaining("lacks what the cluster wrote");
    // The deposed one is the URL's first host, and the next after the true one.
    TestMember running = member(memory, SERVER.postgres.url());
    // While the true one takes no writes, every connection finds the deposed one.
    TestServer.configure(SERVER.postgres.standbyPort(), "default_transaction_read_only", "on");
    TestServer.run(promoted, "select pg_terminate_backend(pid)" + processes);
    var commit = running.commit(write("ada", 1, 3, "3"));
    TestServer.await(
        () -> TestServer.run(deposed, "select halted from leasehold.store").contains("t"));
    TestServer.configure(SERVER.postgres.standbyPort(), "default_transaction_read_only", "off");

    assertThat(commit.get()).isTrue();
    assertThat(TestServer.run(deposed, "select wait_event" + processes)).doesNotContain("SyncRep");
    assertThat(SERVER.log()).doesNotContain("canceling wait for synchronous replication");
  }

  private static TestMember member(TestMemory memory, String url) {
    return new TestMember(SERVER.connect(memory.of(PostgresStore.at(url))));
  }
}
