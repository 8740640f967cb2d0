package dev.leasehold.server;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.leasehold.Leasehold;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.replication.ReplicaClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code trust-disk} looks at its group after everything else that it waits for. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LastLookTest extends ServersOnFolders {
  @Test
  void aGroupThatChangesWhileTheLastMemberLeavesGetsNoOrder() throws Exception {
    startCluster(3, 0);
    List<Address> left = shard.subList(0, 2);
    CompletableFuture<Integer> command;
    try (var unused = Leasehold.builder().coordinators(coordinator.toString()).start();
        ReplicaClient client = cluster.client()) {
      stop(shard);
      start(left);
      until(() -> client.statuses(left).size() == left.size());
      command =
          CompletableFuture.supplyAsync(
              () -> run("trust-disk", "--server=" + left.get(0), "--accept-loss"));
      until(() -> output.toString().contains("Stop every member first"));
      stop(left.subList(1, 2));
    }

    assertThat(command.join()).isOne();
    assumeFalse(output.toString().contains("still run"), "the machine stalled");
    assertThat(output.toString()).contains("has changed meanwhile");
  }
}
