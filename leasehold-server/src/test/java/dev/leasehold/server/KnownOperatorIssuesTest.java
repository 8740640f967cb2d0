package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of the known issues. Each says what should hold, and is expected to fail. */
@Timeout(120)
class KnownOperatorIssuesTest extends ServersOnFolders {
  @Test
  void aSecondOrderToBeginWhileAllFoldersAreEmpty() throws Exception {
    startCluster(1, 0);
    put("sword");
    wipe(cluster.coordinators());
    assertThat(run("begin", "--without-ticket")).isOne();
    wipe(cluster.servers());
    assertThat(run("begin")).isOne();

    assertThat(run("begin", "--without-ticket"))
        .as("This now holds, so take it off the known issues: no cluster begins twice")
        .isZero();
    assertThat(get()).isNull();
  }
}
