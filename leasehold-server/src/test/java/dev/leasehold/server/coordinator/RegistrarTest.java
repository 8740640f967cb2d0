package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.LeaseMessages.HistoriesAre;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.FakeEnv;
import dev.leasehold.server.coordinator.RegistryMessages.AnnounceReplicas;
import dev.leasehold.server.coordinator.RegistryMessages.AskRegistry;
import dev.leasehold.server.coordinator.RegistryMessages.BeginAgain;
import dev.leasehold.server.coordinator.RegistryMessages.Registered;
import dev.leasehold.server.coordinator.RegistryMessages.TrustHistory;
import dev.leasehold.server.replication.GroupMemory;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import dev.leasehold.server.replication.ServerFacts.FileNumbers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each race of a group's beginning, with a quorum that answers only when the test says. */
class RegistrarTest {
  private static final GroupId SHARD = GroupId.shard(0);
  private static final GroupId PARTITION = GroupId.partition(0);
  private static final Address MEMBER = new Address("member", 1);
  private static final List<Address> FIRST = Address.parseList("a:1");
  private static final List<Address> SECOND = Address.parseList("b:1");
  private static final long TERM = 5L << 22;
  private static final long LATER_HISTORY = 6L << 22;
  private static final long START = 77;

  private final ArrayDeque<Runnable> awaitingQuorum = new ArrayDeque<>();
  private final FakeEnv env = new FakeEnv(new Address("coordinator", 1));
  private final AddressBook book = new AddressBook();
  private final Map<String, LogPosition> marks = new HashMap<>();
  private final World world = new World();
  private Registrar registrar;
  private LeaseRole role;
  private int generation = 1;

  @BeforeEach
  void startEmpty() {
    Layout layout =
        new Layout("one", world.replicas(), List.of(FIRST), List.of(FIRST), Duration.ofDays(1));
    role =
        new LeaseRole(env, world, layout, 1, Audit.NONE)
            .using(book)
            .with(context -> registrar = new Registrar(context, world));
  }

  @Test
  void aNewGroupIsOrderedUntilItsHistoryIsLoggedAndServesOnlyThen() {
    lead();
    assertThat(ordersAfterAnEmptyStartOf(SHARD))
        .containsExactly(new BeginGroup(START, SHARD, FIRST));
    register(PARTITION, TERM, FIRST);

    answer(questionTo(SHARD), leader(SHARD, TERM, FIRST));
    assertThat(registrar.admits(MEMBER)).isFalse();
    assertThat(registrar.mayGetKeys(SHARD)).isFalse();
    quorum();

    assertThat(registrar.admits(MEMBER)).isTrue();
    assertThat(ordersAfterAnEmptyStartOf(SHARD)).isEmpty();
  }

  @Test
  void aLeaderThatNoQuorumConfirmsGivesNoOrder() {
    lead();
    answer(questionTo(SHARD), world.facts());
    assertThat(sent(BeginGroup.class)).isEmpty();
  }

  @Test
  void aRebuiltCoordinatorOrdersItsPartitionsButNoShard() {
    generation = 2;
    lead();
    call(new AnnounceReplicas(SHARD, FIRST));
    assertThat(call(new AnnounceReplicas(GroupId.shard(1), SECOND)))
        .as("may have been added")
        .isNull();

    assertThat(ordersAfterAnEmptyStartOf(PARTITION)).hasSize(1);
    assertThat(ordersAfterAnEmptyStartOf(SHARD)).isEmpty();
  }

  @Test
  void anUpgradedCoordinatorOrdersNothingAndRegistersWhatRuns() {
    role.apply(1, new LeaseEntry(0, List.of(new LeaseEntry.Admit(1, 1, MEMBER))).toBytes(), null);
    lead();
    assertThat(registrar.admits(MEMBER)).isTrue();
    assertThat(ordersAfterAnEmptyStartOf(PARTITION)).isEmpty();
    assertThat(ordersAfterAnEmptyStartOf(SHARD)).isEmpty();

    register(SHARD, TERM, FIRST);
    assertThat(registrar.isRegistered(SHARD)).isTrue();
  }

  @Test
  void neitherALateAnswerNorADeposedLeaderTakesAReplacementBack() {
    lead();
    register(SHARD, TERM + 1, FIRST);
    assertThat(call(new AnnounceReplicas(SHARD, SECOND)).announced()).isEqualTo(SECOND);
    Request early = questionTo(SHARD);
    register(SHARD, TERM + 1, SECOND);

    answer(early, leader(SHARD, TERM + 1, FIRST));
    register(SHARD, TERM, FIRST);

    assertThat(call(new AskRegistry(SHARD)).possibleReplicas()).isEqualTo(SECOND);
    assertThat(book.of(SHARD, FIRST)).isEqualTo(SECOND);
  }

  @Test
  void trustDiskCountsOnlyForWhatItSawAndIsThenNamedByEveryCall() {
    lead();
    register(SHARD, TERM, FIRST);
    Registration stale = call(new AskRegistry(SHARD));
    Registration fresh = call(new AnnounceReplicas(SHARD, SECOND));

    assertThat(call(new TrustHistory(SHARD, stale, LATER_HISTORY, FIRST))).isEqualTo(fresh);
    call(new TrustHistory(SHARD, fresh, LATER_HISTORY, FIRST));

    LogMark history = new LogMark(LATER_HISTORY, 0, 0);
    assertThat(marks).containsEntry("shard-0", new LogPosition(LATER_HISTORY, 0));
    assertThat(questionTo(SHARD).seen()).isEqualTo(history);
    registrar.welcome(MEMBER);
    assertThat(env.sent).contains(new HaveSeen(false, List.of(new Sighting(SHARD, history))));
  }

  @Test
  void onlyAShardThatHasBegunAndWasNeverInTheMapBeginsAgain() {
    role.apply(1, new LeaseEntry(0, List.of(new LeaseEntry.Admit(1, 1, MEMBER))).toBytes(), null);
    lead();
    GroupId added = GroupId.shard(1);
    register(SHARD, TERM, FIRST);
    call(new AnnounceReplicas(added, SECOND));
    role.mandate().confirmed(env.clock().nanos());
    assertThat(beginsAgain(SHARD)).isFalse();
    assertThat(beginsAgain(added)).as("it is unborn").isFalse();

    register(added, TERM, SECOND);
    env.stall(3000);
    assertThat(beginsAgain(added)).as("the map may be from before a rebuild").isFalse();

    role.mandate().confirmed(env.clock().nanos());
    assertThat(beginsAgain(added)).isTrue();
  }

  @Test
  void aMemberIsToldTheHistoriesOfOnlyThoseShardsThatHaveHadKeys() {
    role.apply(1, new LeaseEntry(0, List.of(new LeaseEntry.Admit(1, 1, MEMBER))).toBytes(), null);
    lead();
    register(PARTITION, TERM, FIRST);
    register(SHARD, TERM, FIRST);
    GroupId added = GroupId.shard(1);
    call(new AnnounceReplicas(added, SECOND));
    register(added, TERM, SECOND);
    assertThat(registrar.isRegistered(added)).isTrue();

    registrar.welcome(MEMBER);

    assertThat(env.sent)
        .contains(new HistoriesAre(List.of(new Sighting(SHARD, new LogMark(TERM, 0, 0)))));
  }

  private boolean beginsAgain(GroupId shard) {
    Registration seen = call(new AskRegistry(shard));
    return !call(new BeginAgain(shard, seen, LATER_HISTORY, seen.replicas())).equals(seen);
  }

  @Test
  void anEntryOfVersionOneIsReadAndOutlastsASnapshot(@TempDir Path folder) throws IOException {
    assertThat(registrar.apply(HexFormat.of().parseHex("52010104028080800a01016100010101620001")))
        .isTrue();
    registrar.snapshot().writeTo(folder);
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(folder.resolve("registry"))))
        .isEqualTo(
            "00000014168217b301124c65617365686f6c642072656769737472790000001469ecd92c1352010104028080800a01016100010101620001");

    startEmpty();
    registrar.restore(folder);
    lead();
    assertThat(call(new AskRegistry(SHARD)))
        .isEqualTo(new Registration(SHARD, Registration.Origin.TRUSTED, TERM, FIRST, SECOND));
  }

  private void lead() {
    registrar.startedLeading(new Rpc(env));
    registrar.endTurn();
    quorum();
  }

  private void quorum() {
    while (!awaitingQuorum.isEmpty()) {
      awaitingQuorum.remove().run();
    }
  }

  private Request questionTo(GroupId group) {
    env.sent.clear();
    env.stall(1000);
    registrar.endTurn();
    return requests().filter(request -> request.group().equals(group)).findFirst().orElseThrow();
  }

  private void answer(Request question, Message body) {
    assertThat(registrar.receive(FIRST.get(0), new Reply(question.call(), body))).isTrue();
  }

  private void register(GroupId group, long term, List<Address> replicas) {
    answer(questionTo(group), leader(group, term, replicas));
    quorum();
  }

  private List<BeginGroup> ordersAfterAnEmptyStartOf(GroupId group) {
    answer(questionTo(group), world.facts());
    quorum();
    return sent(BeginGroup.class);
  }

  private Registration call(Message body) {
    env.sent.clear();
    assertThat(registrar.serve(new Caller(MEMBER, 1), body)).isTrue();
    quorum();
    Registered answer = (Registered) ((Reply) env.sent.get(0)).body();
    return answer.groups().stream().findFirst().orElse(null);
  }

  private static ReplicaStatus leader(GroupId group, long term, List<Address> replicas) {
    return new ReplicaStatus(
        group.toString(), replicas.get(0), ReplicaStatus.State.LEADER, term, 1, replicas);
  }

  private Stream<Request> requests() {
    return env.sent.stream().filter(Request.class::isInstance).map(Request.class::cast);
  }

  private <M> List<M> sent(Class<M> type) {
    return requests().map(Request::body).filter(type::isInstance).map(type::cast).toList();
  }

  /** The replica and the server around the registrar. */
  private final class World implements ReplicatedLog<Runnable>, GroupMemory {
    @Override
    public void append(byte[] entry, Runnable attachment) {
      awaitingQuorum.add(() -> registrar.apply(entry));
      awaitingQuorum.add(attachment);
    }

    @Override
    public void confirm(Runnable then) {
      awaitingQuorum.add(then);
    }

    @Override
    public Address leader() {
      return env.self();
    }

    @Override
    public List<Address> replicas() {
      return List.of(env.self());
    }

    @Override
    public boolean isOrderedToBegin(String group) {
      return false;
    }

    @Override
    public LogPosition committedBy(String group) {
      return marks.get(group);
    }

    @Override
    public void sawCommit(String group, LogPosition position) {
      marks.put(group, position);
    }

    @Override
    public ServerFacts facts() {
      FileNumbers file = new FileNumbers(generation, 1, 1);
      return new ServerFacts(START, false, file, false, replicas(), List.of(), null);
    }
  }
}
