package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.server.replication.ServerFacts.FileNumbers;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loss that no server remembers is not served while a process lives that saw more. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class WitnessedLossTest extends ServersOnFolders {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String OLDER = "their disks are older";

  @Test
  void aRunningMemberKeepsAClusterThatWasRolledBackFromServing() throws Exception {
    startCluster(3, 0);
    put("old");
    snapshot(cluster.servers());
    try (Leasehold member = join()) {
      Table<String> table = member.table("t", Codecs.string());
      patiently(() -> table.update("key", old -> "new"));
      table.release("key");
      restartOnOtherFolders(cluster.servers());
      awaitRefusal("shard-0");
      assertThatThrownBy(() -> table.get("key")).isInstanceOf(LeaseholdException.class);
    }
  }

  @Test
  void aRunningMemberKeepsEmptyServersFromBeginningByACopyOfTheTicket() throws Exception {
    startCluster(1, 0);
    try (Leasehold member = join()) {
      Table<String> table = member.table("t", Codecs.string());
      patiently(() -> table.update("key", old -> "value"));
      table.release("key");

      ticket().issue();
      restartOnOtherFolders(cluster.servers());
      assertThatThrownBy(() -> table.get("key")).isInstanceOf(LeaseholdException.class);
      Thread.sleep(5000);
      assertThatThrownBy(() -> table.get("key")).isInstanceOf(LeaseholdException.class);
    }
  }

  @Test
  void coordinatorsThatHaveForgottenAGrantMakeNoOtherUntilTheyAreRebuilt() throws Exception {
    startCluster(1, 0);
    snapshot(List.of(coordinator));
    try (Leasehold member = join()) {
      Table<String> table = member.table("t", Codecs.string());
      patiently(() -> table.update("key", old -> "value"));
      table.prefer("key");
      stop(shard);
      restartOnOtherFolders(List.of(coordinator));
      awaitRefusal("directory-0");

      stop(List.of(coordinator));
      rebuildCoordinator();
      start(cluster.servers());
      assertThat(patiently(() -> table.update("key", old -> old + "!"))).isEqualTo("value!");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWitnessThatComesLateHaltsTheShardUntilTheLossIsAccepted(boolean calls) throws Exception {
    startCluster(3, 0);
    put("old");
    snapshot(cluster.servers());
    put("new");
    try (Witness witness = new Witness()) {
      witness.read().join();
      restartOnOtherFolders(cluster.servers());
      try (Leasehold misled = join()) {
        Table<String> table = misled.table("t", Codecs.string());
        patiently(() -> table.update("key", old -> old));
        table.prefer("key");
        assertThat(table.get("key")).isEqualTo("old");

        CompletableFuture<Message> read = calls ? witness.read() : new CompletableFuture<>();
        Instant end = Instant.now().plus(PATIENCE);
        while (answers(() -> table.get("key"))) {
          assertThat(Instant.now()).as("the older value is still shown").isBefore(end);
          if (!calls) {
            witness.tellCoordinator();
          }
          Thread.sleep(100);
        }
        awaitRefusal("shard-0");
        assertThat(read).isNotDone();
      }
    }
    stop(shard);
    start(shard);
    assertRefusesSaying(OLDER);
    shard.forEach(address -> assertThat(servers.get(address).ready()).isNotDone());

    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isZero();
    assertThat(get()).isEqualTo("old");
    shard.forEach(address -> servers.get(address).ready().join());
  }

  @Test
  void aLateWitnessHaltsAShardThatBeganAgainByACopyOfTheTicket() throws Exception {
    startCluster(1, 0);
    put("value");
    try (Witness witness = new Witness()) {
      witness.read().join();
      ticket().issue();
      wipe(cluster.servers());
      assertThat(get()).isNull();
      CompletableFuture<Message> read = witness.read();
      awaitRefusal("shard-0");
      assertThat(read).isNotDone();

      assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isZero();
      read.join();
      put("again");
      assertThat(get()).isEqualTo("again");
    }
  }

  @Test
  void aMemberIsAWitnessOfEveryShardOfItsTransaction() throws Exception {
    startCluster(1, 1);
    List<Address> store = List.of(shard.get(0), cluster.shards().get(1).get(0));
    Transfer<Long, Long, Long, Long> mark =
        new Transfer<>(
            "mark",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (from, to, number) -> {
              from.set(number);
              to.set(number);
              return number;
            });
    try (Leasehold member =
        Leasehold.builder().coordinators(coordinator.toString()).register(mark).start()) {
      Table<Long> table = member.table("t", Codecs.int64());
      var first = table.key(keyOn(0));
      var second = table.key(keyOn(1));
      patiently(() -> "" + member.transact(mark, first, second, 1L));
      snapshot(store);
      patiently(() -> "" + member.transact(mark, first, second, 2L));
      // No server may remember more than these folders hold.
      stop(List.of(coordinator));
      rebuildCoordinator();
      restartOnOtherFolders(store);
      start(List.of(coordinator));
      awaitRefusal("shard-0");
      awaitRefusal("shard-1");
    }
  }

  private static String keyOn(int shard) {
    int number = 0;
    while (new Key("t", "key" + number).slot(2) != shard) {
      number++;
    }
    return "key" + number;
  }

  @Test
  void noMarkHaltsAGroupThatHasLostNothing() throws Exception {
    startCluster(3, 0);
    try (Leasehold member = join();
        Witness idle = new Witness();
        ReplicaClient client = cluster.client()) {
      Table<String> table = member.table("t", Codecs.string());
      patiently(() -> table.update("key", old -> "0"));
      idle.read().join();
      for (int round = 1; round <= 3; round++) {
        List<Address> leader = List.of(client.awaitLeader(shard, PATIENCE));
        wipe(leader);
        String value = "" + round;
        patiently(() -> table.update("key", old -> value));
        servers.get(leader.get(0)).ready().join();
      }
      stopAll();
      start(cluster.servers());
      patiently(() -> table.update("key", old -> "4"));
      idle.tellCoordinator();
      idle.read().join();
      stop(List.of(coordinator));
      rebuildCoordinator();
      start(List.of(coordinator));
      assertThat(patiently(() -> table.update("key", old -> "5"))).isEqualTo("5");
    }
    assertThat(get()).isEqualTo("5");
  }

  @Test
  void aMajorityThatWasLeftOutHaltsWhenItHearsOfTheLaterHistory() throws Exception {
    startCluster(3, 0);
    put("value");
    try (Witness trader = new Witness()) {
      var later = new CommitMark(GroupId.shard(0), new LogPosition(8000000000000000000L, 7));
      var file = new FileNumbers(1, 1, 1);
      trader.send(new ServerFacts(1, true, file, true, List.of(), List.of(later), null)).join();
    }
    awaitRefusal("shard-0");
  }

  @Test
  void aCallThatNamesAHistoryIsAnsweredByThatOneAndHaltsAnEarlierOne() throws Exception {
    startCluster(1, 0);
    put("value");
    try (ReplicaClient client = cluster.client();
        Witness current = new Witness();
        Witness later = new Witness()) {
      long term = client.awaitCaughtUp(shard.get(0), PATIENCE).term();
      current.name(term);
      current.read().join();

      later.name(client.nextHistory(term, List.of()));
      CompletableFuture<Message> read = later.read();
      awaitRefusal("shard-0");
      assertThat(read).isNotDone();
    }
  }

  @Test
  void coordinatorsThatWereRolledBackAreRebuiltAndNeverTrusted() throws Exception {
    startCluster(1, 0);
    snapshot(List.of(coordinator));
    try (Leasehold member = join()) {
      patiently(() -> member.table("t", Codecs.string()).update("key", old -> "value"));
      restartOnOtherFolders(List.of(coordinator));
      awaitRefusal("leases");
      assertThat(run("trust-disk", "--server=" + coordinator, "--accept-loss")).isOne();
      assertThat(output.toString()).contains("run rebuild-coordinator");
    }
    stop(List.of(coordinator));
    rebuildCoordinator();
    start(List.of(coordinator));
    assertThat(get()).isEqualTo("value");
  }

  /** Sets a copy of each folder aside. */
  private void snapshot(List<Address> which) throws IOException {
    stop(which);
    for (Address address : which) {
      Folders.copy(data(address), aside(address));
    }
    start(which);
    which.forEach(address -> servers.get(address).ready().join());
  }

  /** A group that has only just started looks the same, so the refusal must last. */
  private void awaitRefusal(String group) throws InterruptedException {
    String refusal = "Every replica of " + group + " answers, but none serves";
    Instant end = Instant.now().plus(PATIENCE);
    do {
      output.getBuffer().setLength(0);
    } while ((run("status") == 0 || !output.toString().contains(refusal))
        && Instant.now().isBefore(end));
    assertRefusesSaying(refusal);
  }

  private Leasehold join() {
    return Leasehold.builder().coordinators(coordinator.toString()).startTimeout(PATIENCE).start();
  }

  private static boolean answers(Runnable call) {
    try {
      call.run();
      return true;
    } catch (LeaseholdException e) {
      return false;
    }
  }

  private static String patiently(Supplier<String> call) throws InterruptedException {
    while (true) {
      try {
        return call.get();
      } catch (LeaseholdException e) {
        Thread.sleep(50);
      }
    }
  }

  /** Speaks only when it is told to, as a member would that was paused or cut off in between. */
  private final class Witness implements AutoCloseable {
    private final Node node =
        Node.bind(
            new NodeSettings(
                    "witness", Envelopes.reader(ShardMessages.READER.or(ServerFacts.READER)))
                .clusterId(cluster.clusterId()));
    private final Rpc rpc = new Rpc(node.env());
    private final ReplicaGroup replicas = rpc.group(GroupId.shard(0), shard);
    private final ReplicaGroup leases = rpc.group(GroupId.LEASES, List.of(coordinator));

    Witness() {
      rpc.book().sightings().keep();
      node.start(rpc);
    }

    CompletableFuture<Message> read() {
      return send(new ReadKey(new Key("t", "key")));
    }

    CompletableFuture<Message> send(Message body) {
      CompletableFuture<Message> reply = new CompletableFuture<>();
      node.env().execute(() -> replicas.call(body, reply::complete));
      return reply;
    }

    /** Takes the registry's word on the shard's history. */
    void name(long term) {
      Sighting history = new Sighting(GroupId.shard(0), new LogMark(term, 0, 0));
      rpc.book().sightings().take(new HaveSeen(false, List.of(history)));
    }

    void tellCoordinator() {
      node.env().execute(leases::tellSightings);
    }

    @Override
    public void close() {
      node.abort();
    }
  }
}
