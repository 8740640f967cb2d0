package dev.leasehold.server;

import static dev.leasehold.server.inspect.TestCluster.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two of a group's three servers are replaced, and then all that runs has the file from before. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class ForgottenReplacementTest extends ServersOnFolders {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @Test
  void trustDiskNamesTheSuccessorsAfterEveryServerHasRestarted() throws Exception {
    List<Address> group = TestPorts.servers(3);
    List<Address> other = TestPorts.servers(1);
    ClusterFile old = ClusterFile.create(other, 1, List.of(group));
    cluster = old;
    writeFileAndTicket();
    start(cluster.servers());
    servers.values().forEach(server -> server.ready().join());
    Address survivor = group.get(0);
    stop(List.of(survivor));
    Folders.copy(data(survivor), aside(survivor));
    start(List.of(survivor));
    servers.get(survivor).ready().join();

    List<Address> successors = TestPorts.servers(2);
    replaceAllButFirst(group, successors);
    // No command announced them, so the registry has only the word of the shard's leader.
    try (RegistryCalls registry = new RegistryCalls(cluster)) {
      Group replaced = cluster.groupsOf(survivor).get(0);
      while (!registry.find(replaced).orElseThrow().replicas().containsAll(successors)) {
        Thread.sleep(20);
      }
    }

    stopAll();
    swapFolders(List.of(survivor));
    cluster = old;
    start(old.servers());
    try (ReplicaClient client = old.client()) {
      until(() -> client.statuses(old.servers()).size() == old.servers().size());
    }

    assertThat(run("trust-disk", "--server=" + survivor, "--accept-loss")).as("%s", output).isOne();
    assertThat(output.toString())
        .contains("only be cut off", "" + successors.get(0), "" + successors.get(1));
    assertThat(servers.get(survivor).ready()).isNotDone();
  }

  @Test
  void replaceRegistersASuccessorBeforeTheShardCanTakeIt() throws Exception {
    startCluster(3, 0);
    Address successor = TestPorts.servers(1).get(0);
    Thread replace =
        new Thread(() -> run("replace", "--old=" + shard.get(2), "--new=" + successor));
    replace.start();
    while (!ClusterFile.read(root.resolve("cluster")).servers().contains(successor)) {
      Thread.sleep(20);
    }
    stop(shard);
    replace.interrupt();
    replace.join();

    cluster.overwrite(root.resolve("cluster"));
    start(shard.subList(0, 2));
    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isOne();
    assertThat(output.toString()).contains("also has the replicas [" + successor + "]");
  }

  private void replaceAllButFirst(List<Address> group, List<Address> successors)
      throws IOException {
    List<Address> replicas = new ArrayList<>(group);
    try (ReplicaClient client = cluster.client()) {
      for (int i = 0; i < successors.size(); i++) {
        Address successor = successors.get(i);
        Address replaced = replicas.set(i + 1, successor);
        cluster = cluster.replacing(replaced, successor);
        start(List.of(successor));
        client.setReplicas(replicas, LIMIT);
        client.awaitCaughtUp(successor, LIMIT);
        stop(List.of(replaced));
        Folders.delete(data(replaced));
      }
    }
  }
}
