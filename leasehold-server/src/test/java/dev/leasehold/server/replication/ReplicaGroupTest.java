package dev.leasehold.server.replication;

import static dev.leasehold.server.replication.TestGroup.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.ByteString;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.LinkFilter;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.replication.log.FileLog;
import dev.leasehold.server.replication.snapshot.JointSnapshot;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class ReplicaGroupTest {
  private static final int SMALL = 100;
  private static final int LARGE = TestGroup.SNAPSHOT_BYTES / 10;

  @TempDir Path root;
  private TestGroup group;
  private long added;

  @AfterEach
  void stopGroup() {
    LinkFilter.set(null);
    group.close();
  }

  private void add(int count, int entryBytes) throws Exception {
    for (int i = 0; i < count; i++) {
      group.add(++added, entryBytes);
    }
  }

  private void assertNothingLost() throws Exception {
    group.assertAllHold(LongStream.rangeClosed(1, added).boxed().toList());
  }

  /** At one byte a second, nothing but what is already on its way can pass. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRoleThatCanTakeLittleHoldsUpWritesAndStaysResponsive(boolean leads) throws Exception {
    group = new TestGroup(root, 3);
    add(1, SMALL);
    Address leader = group.leader();
    List<Address> slow = leads ? List.of(leader) : group.followers();
    slow.forEach(address -> group.role(address).bytesPerSecond = 1);
    CompletableFuture<Boolean> held;
    try {
      do {
        assertThat(added).isLessThan(500);
        held = group.role(leader).add(++added, LARGE);
      } while (held.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS).get());

      for (Address address : slow) {
        assertThat(group.role(address).numbers().get()).doesNotContain(added);
      }
    } finally {
      slow.forEach(address -> group.role(address).bytesPerSecond = Role.ANY_RATE);
    }
    assertThat(held.get()).isTrue();
    assertThat(group.leader()).isEqualTo(leader);
    assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aGroupComesBackByItselfAfterEveryReplicaCrashes(int size) throws Exception {
    group = new TestGroup(root, size);
    add(50, LARGE);
    add(3, SMALL);
    group.killAll();
    group.startAll();
    add(1, SMALL);
    assertNothingLost();
  }

  @Test
  void theOthersGoOnWhenTheLeaderDies() throws Exception {
    group = new TestGroup(root, 3);
    add(3, SMALL);
    Address leader = group.leader();
    group.kill(leader);
    add(3, SMALL);
    group.start(leader);
    assertNothingLost();
  }

  @Test
  void aLeaderThatStopsCleanlyLeavesASuccessor() throws Exception {
    group = new TestGroup(root, 3);
    add(3, SMALL);
    Address leader = group.leader();
    long term = group.client.status(leader).orElseThrow().term();
    group.stop(leader);
    assertThat(group.client.statuses(group.addresses)).anyMatch(status -> status.term() > term);
    add(1, SMALL);
    assertNothingLost();
  }

  @Test
  void aFollowerWhoseRoleIsPreparingSaysThatItIsCatchingUp() throws Exception {
    group = new TestGroup(root, 3);
    group.addresses.forEach(address -> group.role(address).preparing = true);
    List<ReplicaStatus> answers;
    do {
      answers = group.client.statuses(group.addresses);
    } while (answers.size() < 3);
    assertThat(answers).noneMatch(status -> status.state() == ReplicaStatus.State.FOLLOWER);
    add(1, SMALL);
    group.addresses.forEach(address -> group.role(address).preparing = false);
    assertNothingLost();
  }

  @Test
  void thePreferredReplicaComesToLeadUnderWrites() throws Exception {
    group = new TestGroup(root, 3);
    Address preferred = group.followers().get(0);
    group.preferredLeader = preferred;
    group.killAll();
    group.startAll();
    if (group.leader().equals(preferred)) {
      group.stop(preferred);
      add(1, SMALL);
      group.start(preferred);
    }
    while (!group.leader().equals(preferred)) {
      add(1, SMALL);
    }
    add(1, SMALL);
    assertNothingLost();
  }

  @Test
  void aFollowerThatNeverHeardOfItsSnapshotIsToldAgain() throws Exception {
    group = new TestGroup(root, 3);
    Address follower = group.followers().get(0);
    LinkFilter.set((peer, outgoing) -> !peer.equals(Peers.raftAddress(follower)));
    // Long enough for the lost appends to time out, so that the leader turns to its snapshot.
    for (int i = 0; i < 40; i++) {
      add(2, LARGE);
      Thread.sleep(100);
    }
    LinkFilter.set(null);
    assertNothingLost();
    assertThat(group.role(follower).restored).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "::1"})
  void aWipedFollowerIsRefilledFromASnapshot(String host) throws Exception {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.getByName(host)) != null);
    group =
        new TestGroup(
            root, TestPorts.servers(3).stream().map(a -> new Address(host, a.port())).toList());
    add(80, LARGE);
    Address follower = group.followers().get(0);
    group.kill(follower);
    group.wipe(follower);
    group.start(follower);
    add(20, LARGE);
    assertNothingLost();
    assertThat(group.role(follower).restored).isTrue();
  }

  /** The write is on two replicas; one of them loses it and the other is stopped. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nobodyLeadsWithoutAWriteThatOneReplicaForgot(boolean wiped) throws Exception {
    group = new TestGroup(root, 3);
    add(1, SMALL);
    Address forgetful = group.followers().get(0);
    File backup = root.resolve("backup").toFile();
    group.kill(forgetful);
    FileUtils.copyDirectory(group.folder(forgetful), backup);
    group.start(forgetful);
    group.client.awaitCaughtUp(forgetful, PATIENCE);
    List<Address> others = new ArrayList<>(group.addresses);
    others.remove(forgetful);
    Address behind = group.followers().stream().filter(others::contains).findFirst().orElseThrow();
    others.remove(behind);
    Address holder = others.get(0);

    group.kill(behind);
    add(1, SMALL);
    group.killAll();
    group.wipe(forgetful);
    if (!wiped) {
      FileUtils.copyDirectory(backup, group.folder(forgetful));
    }
    group.start(forgetful);
    group.start(behind);
    group.assertLeaderless();

    group.start(holder);
    assertNothingLost();
  }

  @Test
  void anOperatorCanLetARestartedReplicaVoteWhileAnotherIsDead() throws Exception {
    group = new TestGroup(root, 3);
    add(2, SMALL);
    Address restarted = group.followers().get(0);
    Address leader = group.leader();
    group.kill(leader);
    group.kill(restarted);
    group.start(restarted);
    assertThat(group.client.status(restarted).orElseThrow().state())
        .isEqualTo(ReplicaStatus.State.CATCHING_UP);

    beginHistory(group.addresses.stream().filter(a -> !a.equals(leader)).toList());
    add(1, SMALL);
    assertNothingLost();
  }

  @Test
  void aRunningReplicaThatAnOrderLeavesOutStopsAndKeepsItsTerm() throws Exception {
    group = new TestGroup(root, 3);
    add(2, SMALL);
    Address leftOut = group.leader();
    long history = group.client.status(leftOut).orElseThrow().history();
    List<Address> others = group.addresses.stream().filter(a -> !a.equals(leftOut)).toList();
    beginHistory(others);
    while (!group.failures.containsKey(leftOut)) {
      Thread.sleep(10);
    }
    assertThat(group.failures.remove(leftOut)).hasMessageContaining("different histories");

    group.kill(leftOut);
    group.start(leftOut);
    assertThat(group.client.status(leftOut).orElseThrow().history()).isEqualTo(history);
  }

  private void beginHistory(List<Address> present) throws IOException {
    List<ReplicaStatus> answers;
    do {
      answers = group.client.statuses(present);
    } while (answers.size() < present.size());
    group.client.beginHistory(group.client.nextHistory(0, answers), group.addresses, present);
  }

  @Test
  void aGroupOfFiveTakesARestartWhileOneReplicaIsDead() throws Exception {
    group = new TestGroup(root, 5);
    add(2, SMALL);
    List<Address> followers = group.followers();
    group.kill(followers.get(0));
    group.kill(followers.get(1));
    group.wipe(followers.get(1));
    add(2, SMALL);
    group.start(followers.get(1));
    assertNothingLost();
  }

  @Test
  void aReplacementLeavesNoTraceInLaterUnanimousElections() throws Exception {
    group = new TestGroup(root, 3);
    Address old = group.leader();
    Address successor = TestPorts.servers(1).get(0);
    group.addresses.set(group.addresses.indexOf(old), successor);
    group.start(successor);
    group.client.setReplicas(group.addresses, PATIENCE);
    group.client.awaitCaughtUp(successor, PATIENCE);
    group.kill(old);
    add(1, SMALL);

    assertNothingLost();

    // Only a replica that has run since before the replacement has the newest log, and so can win.
    Address veteran =
        group.addresses.stream().filter(a -> !a.equals(successor)).findFirst().orElseThrow();
    List<Address> others = group.addresses.stream().filter(a -> !a.equals(veteran)).toList();
    group.kill(others.get(0));
    add(1, SMALL);
    group.kill(others.get(1));
    group.wipe(others.get(1));
    awaitStepDown(veteran);
    for (Address other : others) {
      group.start(other);
    }
    assertNothingLost();

    // An order sets the veteran's list anew, so this part alone would not show a trace.
    others.forEach(group::kill);
    awaitStepDown(veteran);
    for (Address other : others) {
      group.wipe(other);
      group.start(other);
    }
    group.assertLeaderless();
    beginHistory(group.addresses);
    assertNothingLost();
  }

  @Test
  void aReplicaThatMissedAReplacementVotesForTheNewServer() throws Exception {
    group = new TestGroup(root, 3);
    Address absent = group.followers().get(0);
    Address old = group.followers().get(1);
    Address successor = TestPorts.servers(1).get(0);
    add(1, SMALL);
    assertNothingLost();
    File before = root.resolve("before").toFile();
    group.kill(absent);
    FileUtils.copyDirectory(group.folder(absent), before);
    group.start(absent);
    assertNothingLost();
    group.addresses.set(group.addresses.indexOf(old), successor);
    group.start(successor);
    group.client.setReplicas(group.addresses, PATIENCE);
    group.kill(old);
    assertNothingLost();

    // Only the new server has the newest log, and so can win.
    Address veteran =
        group.addresses.stream()
            .filter(a -> !a.equals(successor) && !a.equals(absent))
            .findFirst()
            .orElseThrow();
    group.kill(veteran);
    add(1, SMALL);
    group.killAll();
    group.wipe(absent);
    FileUtils.copyDirectory(before, group.folder(absent));
    group.startAll();
    assertNothingLost();
  }

  private void awaitStepDown(Address replica) throws InterruptedException {
    while (group.role(replica).leading) {
      Thread.sleep(10);
    }
  }

  @Test
  void aDeadReplicaIsReplacedOnANewAddress() throws Exception {
    group = new TestGroup(root, 3);
    add(40, LARGE);
    Address dead = group.followers().get(0);
    Address successor = TestPorts.servers(1).get(0);
    group.kill(dead);
    group.addresses.set(group.addresses.indexOf(dead), successor);
    group.start(successor);
    group.client.setReplicas(group.addresses, PATIENCE);
    group.client.awaitCaughtUp(successor, PATIENCE);

    group.kill(group.leader());
    add(1, SMALL);
    assertNothingLost();
    group.killAll();
    group.startAll();
    assertNothingLost();
  }

  @Test
  void aLeaderWithoutAQuorumConfirmsNothing() throws Exception {
    group = new TestGroup(root, 3);
    NumbersRole leader = group.role(group.leader());
    assertThat(leader.confirm().join()).isTrue();
    group.followers().forEach(group::kill);
    assertThat(leader.confirm().join()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true", "5, false"})
  void aLeaseIsOverBeforeTheNextLeaderStarts(int size, boolean handedOver) throws Exception {
    group = new TestGroup(root, size);
    Address old = group.leader();
    NumbersRole oldRole = group.role(old);
    List<Address> followers = group.followers();
    while (!oldRole.holdsLease()) {
      Thread.sleep(10);
    }
    CompletableFuture<Boolean> overlapped = new CompletableFuture<>();
    followers.forEach(
        follower ->
            group.role(follower).onLeading = () -> overlapped.complete(oldRole.holdsLease()));
    if (handedOver) {
      group.handOver(old);
    } else {
      LinkFilter.set((peer, outgoing) -> !peer.equals(Peers.raftAddress(old)));
    }
    assertThat(overlapped.join()).isFalse();
    NumbersRole next = group.role(group.client.awaitLeader(followers, PATIENCE));
    while (!next.holdsLease()) {
      Thread.sleep(10);
    }
  }

  @Test
  void aLateRequestForAVoteDoesNotUnseatALeaderThatIsHeard() throws Exception {
    group = new TestGroup(root, 3);
    add(1, SMALL);
    Address follower = group.followers().get(0);
    long term = group.client.status(follower).orElseThrow().term();
    String candidate = Peers.id(group.followers().get(1)).toString();
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId("numbers")
            .setServerId(candidate)
            .setPeerId(Peers.id(follower).toString())
            .setPreVote(false)
            .setTerm(term + 1)
            .setLastLogTerm(term)
            .setLastLogIndex(Long.MAX_VALUE)
            .build();
    assertThat(((RequestVoteResponse) group.call(follower, request)).getGranted()).isFalse();
    assertThat(group.client.status(follower).orElseThrow().term()).isEqualTo(term);
  }

  @Test
  void aLeaderWaitsForFollowersThatAreSlowToApply() throws Exception {
    group = new TestGroup(root, 3);
    NumbersRole leader = group.role(group.leader());
    AtomicInteger applied = new AtomicInteger();
    for (Address follower : group.followers()) {
      group.role(follower).onApply =
          () -> {
            LockSupport.parkNanos(5_000_000);
            applied.incrementAndGet();
          };
    }
    // The followers learn how slow they are.
    add(20, 4096);
    assertNothingLost();
    for (int round = 0; round < 50; round++) {
      List<CompletableFuture<Boolean>> writes = new ArrayList<>();
      while (writes.size() < 20) {
        writes.add(leader.add(++added, 4096));
      }
      assertThat(writes).allMatch(CompletableFuture::join);
    }
    // Half a second's worth is 100 entries at most, at the follower that is further on.
    assertThat(applied).hasValueGreaterThan(800);
    assertNothingLost();
  }

  @Test
  void aBusyRoleCausesNoElection() throws Exception {
    group = new TestGroup(root, 3);
    Address leader = group.leader();
    long term = group.client.status(leader).orElseThrow().term();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    group.addresses.forEach(address -> group.role(address).env.execute(gate::join));
    Thread.sleep(2000);
    gate.complete(null);
    add(1, SMALL);
    assertThat(group.client.status(leader).orElseThrow().term()).isEqualTo(term);
  }

  @Test
  void aLeaderWhoseRoleIsStuckIsReplacedAndCatchesUpLater() throws Exception {
    group = new TestGroup(root, 3);
    add(1, SMALL);
    List<Address> followers = group.followers();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    group.role(group.leader()).env.execute(gate::join);
    try {
      Address successor = group.client.awaitLeader(followers, PATIENCE);
      assertThat(group.role(successor).add(++added, SMALL).join()).isTrue();
    } finally {
      gate.complete(null);
    }
    add(1, SMALL);
    assertNothingLost();
  }

  @Test
  void aBurstOfEntriesAndAHugeOneAreAppliedInOrder() throws Exception {
    group = new TestGroup(root, 3);
    NumbersRole leader = group.role(group.leader());
    List<CompletableFuture<Boolean>> writes = new ArrayList<>();
    for (int i = 0; i < 3 * RaftSetup.QUEUE_SLOTS; i++) {
      writes.add(leader.add(++added, i == 100 ? 20 << 20 : SMALL));
    }
    assertThat(writes).allMatch(CompletableFuture::join);
    assertNothingLost();
  }

  @Test
  void aLoneReplicaLeadsOnlyOnceItsStartHasEnded() throws Exception {
    group = new TestGroup(root, 1);
    Address only = group.leader();
    add(3, SMALL);
    group.kill(only);
    // The cluster file lists a server that the log does not.
    group.addresses.add(TestPorts.servers(1).get(0));

    // A start makes a thread just before it ends, and is held there for longer than an election
    // takes.
    InheritableThreadLocal<Boolean> hold =
        new InheritableThreadLocal<>() {
          @Override
          protected Boolean childValue(Boolean isStarter) {
            if (isStarter && isMadeByReplica()) {
              LockSupport.parkNanos(200_000_000);
            }
            return false;
          }
        };
    hold.set(true);
    try {
      group.start(only);
    } finally {
      hold.remove();
    }

    assertThat(group.failures).isEmpty();
    add(3, SMALL);
    assertNothingLost();
  }

  private static boolean isMadeByReplica() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .dropWhile(name -> !name.equals(Thread.class.getName()))
                    .dropWhile(name -> name.equals(Thread.class.getName()))
                    .findFirst())
        .equals(Optional.of(Replica.class.getName()));
  }

  @Test
  void aRoleThatThrowsStopsItsReplica() throws Exception {
    group = new TestGroup(root, 1);
    Address only = group.leader();
    CompletableFuture<Boolean> write = group.role(only).add(NumbersRole.POISON, SMALL);
    while (group.failures.isEmpty()) {
      Thread.sleep(10);
    }
    assertThat(group.failures.get(only)).hasMessage("poison");
    assertThat(write).isNotDone();
    assertThat(group.client.status(only)).isEmpty();
  }

  @Test
  void aReplicaThatCanStartNoThreadStillReportsItsFailure() throws Exception {
    group = new TestGroup(root, 1);
    Address only = group.leader();
    RaftPool pool = group.part(only, "pool", RaftPool.class);
    ThreadFactory threads = pool.getThreadFactory();
    pool.setThreadFactory(
        task -> {
          throw new OutOfMemoryError("no thread");
        });
    pool.setKeepAliveTime(1, TimeUnit.MILLISECONDS);
    while (pool.getPoolSize() > 0) {
      Thread.sleep(10);
    }
    try {
      CompletableFuture<Boolean> write = group.role(only).add(1, SMALL);
      while (group.failures.isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(group.failures.get(only)).hasMessage("no thread");
      assertThat(write.getNow(false)).isFalse();
    } finally {
      pool.setThreadFactory(threads);
    }
  }

  @Test
  void aFollowerStoresNoEntryThatDiffersFromWhatWasProposed() throws Exception {
    group = new TestGroup(root, 3);
    add(1, SMALL);
    assertNothingLost();
    Address leader = group.leader();
    Address follower = group.followers().get(0);
    FileLog log = group.part(follower, "log", FileLog.class);
    add(1, SMALL);
    LogEntry last;
    do {
      Thread.sleep(10);
      last = log.getEntry(log.getLastLogIndex());
    } while (last.sliceData().remaining() != SMALL || last.sliceData().getLong() != added);
    assertThat(last.hasChecksum()).isTrue();

    // Another entry's bytes, as a reused buffer would have.
    long term = last.getId().getTerm();
    AppendEntriesRequest request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("numbers")
            .setServerId(Peers.id(leader).toString())
            .setPeerId(Peers.id(follower).toString())
            .setTerm(term)
            .setPrevLogTerm(term)
            .setPrevLogIndex(last.getId().getIndex())
            .setCommittedIndex(0)
            .addEntries(
                EntryMeta.newBuilder()
                    .setTerm(term)
                    .setType(last.getType())
                    .setDataLen(SMALL)
                    .setChecksum(last.getChecksum()))
            .setData(ByteString.copyFrom(ByteBuffer.allocate(SMALL).putLong(0, 99)))
            .build();
    assertThat(group.call(follower, request)).asString().contains("arrived damaged");
    add(1, SMALL);
    assertNothingLost();
  }

  @Test
  void aSnapshotFromTheMiddleOfAReplacementNamesTheNewReplicas() throws Exception {
    group = new TestGroup(root, 1);
    Address only = group.leader();
    add(1, SMALL);
    group.snapshot(only);
    group.kill(only);
    Address gone = TestPorts.servers(1).get(0);
    Path snapshots = group.folder(only).toPath().resolve("snapshots");
    JointSnapshot.rewrite(snapshots, Peers.id(gone).toString());

    // The cluster file is from before the replacement.
    group.addresses.add(gone);
    group.start(only);
    assertThat(group.role(only).replicas()).containsExactly(only);
  }

  @Test
  void aSnapshotThatIsCutShortIsRefused() throws Exception {
    group = new TestGroup(root, 1);
    Address only = group.leader();
    add(50, LARGE);
    group.stop(only);
    try (Stream<Path> files = Files.walk(group.folder(only).toPath())) {
      Files.write(files.filter(f -> f.endsWith("numbers")).findAny().orElseThrow(), new byte[8]);
    }
    assertThatThrownBy(() -> group.start(only)).hasMessageContaining("cut short");
  }
}
