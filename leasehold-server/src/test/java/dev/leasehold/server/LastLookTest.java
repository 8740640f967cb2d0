package dev.leasehold.server;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.replication.ReplicaClient;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code trust-disk} looks at its group after everything else that it waits for. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LastLookTest extends ServersOnFolders {
  /** After its warning, the command waits for longer than this for the other shard's server. */
  private static final Duration ASKING = Duration.ofSeconds(3);

  @Test
  void aGroupThatChangesWhileOtherServersAreAskedGetsNoOrder() throws Exception {
    startCluster(3, 1);
    Address other = cluster.servers().get(cluster.servers().size() - 1);
    stop(List.of(other));
    stop(shard);
    try (ServerSocket silent = new ServerSocket()) {
      silent.bind(new InetSocketAddress(other.host(), other.port()));
      rescueAndStopOne(shard.subList(0, 2));
    }
  }

  private void rescueAndStopOne(List<Address> left) throws Exception {
    start(left);
    try (ReplicaClient client = cluster.client()) {
      until(() -> client.statuses(left).size() == left.size());
    }

    long unwarned = System.nanoTime();
    CompletableFuture<Integer> command =
        CompletableFuture.supplyAsync(
            () -> run("trust-disk", "--server=" + left.get(0), "--accept-loss"));
    for (long now = unwarned; !isWarned(); now = System.nanoTime()) {
      unwarned = now;
      Thread.sleep(20);
    }
    Thread.sleep(ASKING.dividedBy(3).toMillis());
    stop(List.of(left.get(1)));
    boolean inTime = System.nanoTime() - unwarned < ASKING.toNanos();

    int status = command.join();
    assumeTrue(inTime, "the machine stalled");
    assertThat(output.toString()).contains("has changed meanwhile");
    assertThat(status).isOne();
  }

  private boolean isWarned() {
    return output.toString().contains("Stop every member first");
  }
}
