package dev.leasehold.internal.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls to three scripted replicas, a millisecond apart, on a virtual clock. */
class RpcTest implements Env, Clock {
  private static final Message BODY = new Body();

  private record Body() implements Message {
    @Override
    public int tag() {
      return 200;
    }

    @Override
    public void write(Buffer out) {}
  }

  private record Read() implements Message, Perishable {
    @Override
    public int tag() {
      return 201;
    }

    @Override
    public void write(Buffer out) {}
  }

  private final class Replica {
    final Address address = new Address("replica", replicas.size() + 1);
    Replica believedLeader = this;
    boolean frozen;
    boolean killed;
    boolean busy;
    boolean answersAsFollower;
    long replyMillis;
    long lateMillis;
    int queuedMillis;
    Spent spent = Spent.NONE;
    int toLose;
    int requests;
    int probes;

    Replica() {
      replicas.put(address, this);
    }

    void receive(Message message) {
      boolean leading = believedLeader == this;
      requests += message instanceof Request ? 1 : 0;
      probes += message instanceof Probe ? 1 : 0;
      if (killed) {
        rpc.disconnected(address);
      } else if (message instanceof Probe probe) {
        answer(0, probe.answer(leading, believedLeader.address));
      } else if (message instanceof Request request && toLose-- <= 0) {
        if (!leading && !answersAsFollower) {
          answer(0, new NotLeader(request.call(), believedLeader.address));
        } else if (busy) {
          answer(0, new Busy(request.call()));
        } else {
          answer(replyMillis, new Reply(request.call(), reply, null, queuedMillis, spent));
        }
      }
    }

    private void answer(long delayMillis, Answer answer) {
      if (!frozen) {
        after(lateMillis + delayMillis + 1, () -> rpc.receive(address, answer));
      }
    }
  }

  private final Map<Address, Replica> replicas = new LinkedHashMap<>();
  private final Map<Long, List<Runnable>> events = new HashMap<>();
  private final Map<Address, Address> detours = new HashMap<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final Replica a = new Replica();
  private final Replica b = new Replica();
  private final Replica c = new Replica();
  private Rpc rpc = new Rpc(this);
  private ReplicaGroup group = rpc.group(GroupId.LEASES, List.copyOf(replicas.keySet()));
  private long millis;
  private int replies;
  private boolean backedUp;

  private Message reply = BODY;

  @BeforeEach
  void startWithALeader() {
    elect(a);
  }

  @Override
  public void offerDetour(Address leader, Address follower) {
    detours.put(follower, leader);
  }

  @Test
  void followersThatNameASilentLeaderAreOfferedAsWaysToIt() {
    group.call(BODY, answer -> {});
    run(1000);
    assertThat(detours).isEmpty();

    a.frozen = true;
    group.call(BODY, answer -> {});
    run(500);
    assertThat(detours).isEqualTo(Map.of(b.address, a.address, c.address, a.address));
  }

  @Test
  void routesTakeNoOlderMapFromAGroupOrFromTheCoordinator() {
    List<Address> group = List.copyOf(replicas.keySet());
    RangeMap old = RangeMap.founding(List.of(group));
    Layout layout = new Layout("test", group, old, old.with(2, old.groups()), Duration.ZERO);
    Routes routes = new Routes(rpc, layout, Tier.SHARDS);
    reply = new MapIs(Tier.SHARDS, old);
    replicas.values().forEach(replica -> replica.answersAsFollower = true);
    // Slow answers make the caller ask the coordinator too.
    replicas.values().forEach(replica -> replica.replyMillis = 150);
    List<Message> answers = new ArrayList<>();

    routes.call(new Key("table", "key"), BODY, answers::add);
    routes.callAll(map -> BODY, answers::addAll);
    run(2000);
    assertThat(routes.map().version()).isEqualTo(2);
    assertThat(answers).isEmpty();

    reply = BODY;
    run(1000);
    assertThat(answers).hasSize(2);
    routes.startOver(layout.with(Tier.SHARDS, old));
    assertThat(routes.map()).isEqualTo(old);
  }

  private void elect(Replica leader) {
    replicas.values().forEach(replica -> replica.believedLeader = leader);
  }

  private void after(long delayMillis, Runnable event) {
    events.computeIfAbsent(millis + delayMillis, at -> new ArrayList<>()).add(event);
  }

  /** Gives a turn only after an event, or when one was asked for. */
  private void run(int forMillis) {
    long wantedNanos = rpc.endTurn();
    for (int i = 0; i < forMillis; i++) {
      List<Runnable> due = events.remove(++millis);
      if (due != null) {
        due.forEach(Runnable::run);
      }
      if (due != null || nanos() >= wantedNanos) {
        wantedNanos = rpc.endTurn();
        assertThat(wantedNanos).as("the next turn").isGreaterThan(nanos());
      }
    }
  }

  private Call call() {
    return group.call(BODY, reply -> replies++);
  }

  @Test
  void aSteadyCallIsOneRequestAndLeavesNoTimer() {
    call();
    run(5);
    assertThat(replies).isOne();
    assertThat(a.requests + a.probes + b.probes + c.probes).isOne();
    assertThat(rpc.endTurn()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aHintIsFollowedOutsideTheGivenList() {
    elect(new Replica());
    call();
    run(10);
    assertThat(replies).isOne();
  }

  @Test
  void hintsThatPointAtEachOtherCauseNoStorm() {
    a.believedLeader = b;
    b.believedLeader = a;
    call();
    run(1000);
    assertThat(a.requests + b.requests).isOne();
    assertThat(a.probes).isLessThan(25);
  }

  @Test
  void aKilledLeaderIsLeftSoonAfterAnElection() {
    a.killed = true;
    call();
    run(5000);
    elect(c);
    run(60);
    assertThat(replies).isOne();
  }

  @Test
  void aFrozenLeaderGetsOneCopyAndIsLeftSoonAfterAnElection() {
    a.frozen = true;
    call();
    run(5000);
    elect(b);
    run(110);
    assertThat(replies).isOne();
    assertThat(a.requests).isOne();
  }

  @Test
  void followersAreNotDialledForADelayThatIsShorterThanAnElection() {
    call();
    run(5);
    a.replyMillis = 400;
    call();
    run(410);
    assertThat(replies).isEqualTo(2);
    assertThat(b.probes + c.probes).isZero();

    a.frozen = true;
    call();
    run(600);
    elect(b);
    run(210);
    assertThat(replies).isEqualTo(3);
  }

  @Test
  void aFrozenReplicaIsLeftAtOnceWhereAllServe() {
    group.holdsNoElections();
    b.believedLeader = b;
    call();
    run(5);
    a.frozen = true;
    call();
    run(110);
    assertThat(replies).isEqualTo(2);
  }

  @Test
  void aCutOffLeaderIsLeftThoughItStillClaimsToLead() {
    a.replyMillis = 60_000;
    call();
    run(500);
    elect(b);
    a.believedLeader = a;
    run(110);
    assertThat(replies).isOne();
  }

  @Test
  void callsThatAreAllCancelledEarlyStillNoticeAFrozenLeader() {
    a.frozen = true;
    elect(b);
    for (int i = 0; i < 10; i++) {
      Call call = call();
      run(30);
      call.cancel();
    }
    assertThat(replies).isPositive();
  }

  @Test
  void aSlowLeaderGetsAWindowOfCallsAndFewResends() {
    a.replyMillis = 1000;
    int calls = 3 * Window.MOST;
    for (int i = 0; i < calls; i++) {
      call();
    }
    run(100);
    assertThat(a.requests).isEqualTo(Window.MOST);
    run(3000);
    assertThat(replies).isEqualTo(calls);
    assertThat(a.requests - calls).isLessThanOrEqualTo(10 * ReplicaGroup.MOST_GUESSES);
  }

  @Test
  void callsBehindABacklogThatMovesAreNotSentAgain() {
    for (int i = 0; i < 1000; i++) {
      a.replyMillis = i;
      call();
      run(1);
    }
    run(1100);
    assertThat(replies).isEqualTo(1000);
    assertThat(a.requests).isEqualTo(1000);
  }

  @Test
  void manyParkedCallsAreHardlyRepeatedWhileALeaseRunsOut() {
    a.replyMillis = 3000;
    for (int i = 0; i < 1000; i++) {
      group.callParked(BODY, reply -> replies++);
    }
    run(3010);
    assertThat(replies).isEqualTo(1000);
    assertThat(a.requests).isLessThan(1025);
  }

  @Test
  void aLostRequestIsSentAgainWhileOthersAreAnswered() {
    a.toLose = 1;
    for (int i = 0; i < 32; i++) {
      call();
      run(10);
    }
    assertThat(replies).isEqualTo(32);
  }

  @Test
  void aRequestIsNotSentAgainIntoALinkThatIsBackedUpUntilItIsVeryOld() {
    backedUp = true;
    a.toLose = 1;
    call();
    run(9000);
    assertThat(a.requests).isOne();
    run(2000);
    assertThat(replies).isOne();
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void anAnswerThatALinkNeedsOverTenSecondsFor() {
    backedUp = true;
    a.replyMillis = 15_000;
    call();
    run(16_000);
    assertThat(replies).isOne();
    assertThat(a.requests)
        .as("This now holds, so take it off the known issues: the link carries it once")
        .isGreaterThan(1);
  }

  @Test
  void aBusyLeaderIsAskedLessAndLessOften() {
    a.busy = true;
    call();
    run(2000);
    assertThat(a.requests).isBetween(5, 12);
    a.busy = false;
    run(400);
    assertThat(replies).isOne();
  }

  @Test
  void aMemberOffersABusyLeaderFewCallsAndAllOfThemOnceItHasRoom() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1);
    group = rpc.group(GroupId.LEASES, List.copyOf(replicas.keySet()));
    a.busy = true;
    for (int i = 0; i < 4000; i++) {
      call();
    }
    run(2000);
    a.requests = 0;
    run(2000);
    assertThat(a.requests).isBetween(1, 10 * Window.LEAST);
    a.busy = false;
    run(500);
    assertThat(replies).isEqualTo(4000);
  }

  @Test
  void aMemberDoesNotGreetANewLeaderWithItsWholeBacklog() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1);
    group = rpc.group(GroupId.LEASES, List.copyOf(replicas.keySet()));
    a.killed = true;
    for (int i = 0; i < 4000; i++) {
      call();
    }
    run(100);
    elect(b);
    b.replyMillis = 100;
    run(100);
    assertThat(b.requests).isBetween(1, 100);
    b.replyMillis = 0;
    run(150);
    assertThat(replies).isEqualTo(4000);
  }

  @Test
  void callsThatAnIdleNewLeaderHoldsKeepNoOthersOut() {
    callAShardAsAMember();
    a.killed = true;
    elect(b);
    b.replyMillis = 60_000;
    for (int i = 0; i < 1000; i++) {
      call();
    }
    run(1000);

    b.replyMillis = 0;
    List<Message> answers = new ArrayList<>();
    group.call(BODY, answers::add);
    run(10);

    assertThat(answers).hasSize(1);
  }

  @Test
  void aNewLeaderWhoseProbesQueueGetsNoMoreCalls() {
    callAShardAsAMember();
    a.killed = true;
    elect(b);
    b.lateMillis = 150;
    b.replyMillis = 60_000;
    for (int i = 0; i < 1000; i++) {
      call();
    }
    run(1000);

    assertThat(b.requests).isBetween(1, 200);
  }

  @Test
  void requestsThatWereGivenUpKeepTheirPlacesUntilTheLeaderIsHeard() {
    callAShardAsAMember();
    a.frozen = true;
    for (int i = 0; i < 2 * Window.MOST; i++) {
      call().cancel();
    }
    run(5000);
    assertThat(a.requests).isEqualTo(Window.MOST);

    a.frozen = false;
    call();
    run(10);
    assertThat(replies).isOne();
  }

  @Test
  void aLateAnswerThatReportsALongQueueHoldsCallsBackUntilOneReportsNone() {
    callAShardAsAMember();
    a.queuedMillis = 5000;
    call().cancel();
    run(10);

    a.queuedMillis = 0;
    a.replyMillis = 500;
    for (int i = 0; i < 1000; i++) {
      call();
    }
    run(400);
    assertThat(a.requests).isEqualTo(1 + 2);
    run(700);
    assertThat(replies).isEqualTo(1000);
  }

  @Test
  void aFloodOfReadsHoldsUpNeitherAnotherCallNorTheNewestRead() {
    callAShardAsAMember();
    a.replyMillis = 1000;
    for (int i = 0; i < 4 * Window.MOST; i++) {
      group.call(new Read(), unused -> {});
    }
    group.call(new Read(), unused -> replies++);
    call();

    run(2100);
    assertThat(replies).isEqualTo(2);
  }

  private void callAShardAsAMember() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1);
    group = rpc.group(GroupId.shard(0), List.copyOf(replicas.keySet()));
  }

  @Test
  void aCancelledCallGetsNoReply() {
    call().cancel();
    run(1000);
    assertThat(replies).isZero();
    assertThat(a.requests).isOne();
  }

  @Test
  void aParkedCallWatchesOnlyTheLeaderYetFollowsAChange() {
    a.replyMillis = 60_000;
    group.callParked(BODY, reply -> replies++);
    run(2500);
    assertThat(a.requests).isEqualTo(2);
    assertThat(b.probes + c.probes).isZero();

    a.frozen = true;
    run(400);
    elect(c);
    run(110);
    assertThat(replies).isOne();
  }

  @Test
  void replicasThatAreShortOfCpuAreProbedNoFasterThanTheyAnswer() {
    group = rpc.group(GroupId.shard(0), List.copyOf(replicas.keySet()));
    replicas.values().forEach(replica -> replica.lateMillis = 600);
    a.toLose = Integer.MAX_VALUE;
    call();
    run(5000);
    replicas.values().forEach(replica -> replica.probes = 0);

    run(10_000);

    assertThat(replicas.values()).allSatisfy(each -> assertThat(each.probes).isBetween(1, 5));
  }

  @Test
  void callsForAnyReplicaAreNotRepeatedWhileAllAreSlow() {
    replicas.values().forEach(replica -> replica.lateMillis = 600);
    replicas.values().forEach(replica -> replica.answersAsFollower = true);
    for (int i = 0; i < 150; i++) {
      if (i == 50) {
        replicas.values().forEach(replica -> replica.requests = 0);
      }
      group.callAny(BODY, reply -> replies++);
      run(100);
    }

    assertThat(a.requests + b.requests + c.requests).isEqualTo(100);
  }

  @Test
  void aCallIsNotRepeatedWithinTheQueueThatTheLeaderReports() {
    group = rpc.group(GroupId.shard(0), List.copyOf(replicas.keySet()));
    for (int i = 0; i < 500; i++) {
      a.requests = i == 200 ? 0 : a.requests;
      // Most calls pass the queue, as commits pass reads.
      a.queuedMillis = i % 20 == 0 ? 900 : 0;
      a.replyMillis = a.queuedMillis;
      call();
      run(10);
    }

    assertThat(a.requests).isEqualTo(300);
  }

  @Test
  void aLeaderIsNotProbedWithinTheQueueThatItReports() {
    group = rpc.group(GroupId.shard(0), List.copyOf(replicas.keySet()));
    a.queuedMillis = 900;
    call();
    run(10);
    a.replyMillis = 900;
    call();
    run(1000);

    assertThat(replies).isEqualTo(2);
    assertThat(a.probes).isZero();
  }

  @Test
  void theLeaseGroupIsProbedInEverySecondHoweverSlowItHasBeen() {
    replicas.values().forEach(replica -> replica.lateMillis = 900);
    a.toLose = Integer.MAX_VALUE;
    call();
    run(5000);
    replicas.values().forEach(replica -> replica.frozen = true);

    for (int second = 0; second < 10; second++) {
      b.probes = 0;
      run(1000);
      assertThat(b.probes).isPositive();
    }
  }

  @Test
  void aLostCallToTheLeaseGroupIsRepeatedSoonWhateverQueueItHasReported() {
    a.queuedMillis = 2000;
    call();
    run(10);
    a.toLose = 1;
    call();
    run(500);

    assertThat(replies).isEqualTo(2);
  }

  @Test
  void anyReplicaMayAnswerWhileTheOthersAreDown() {
    for (Replica survivor : List.of(a, b, c)) {
      replicas.values().forEach(replica -> replica.frozen = replica != survivor);
      survivor.answersAsFollower = true;
      group.callAny(BODY, reply -> replies++);
      run(310);
    }
    assertThat(replies).isEqualTo(3);
  }

  @Test
  void afterItsCloseNothingIsSentOrAnswered() {
    a.replyMillis = 50;
    Call sent = group.call(BODY, reply -> replies++);
    run(10);
    for (int i = 0; i < Window.MOST; i++) {
      group.call(BODY, reply -> replies++);
    }
    run(10);
    int requests = a.requests;

    rpc.close();
    sent.cancel();
    group.call(BODY, reply -> replies++);
    run(5000);

    assertThat(requests).isEqualTo(Window.MOST);
    assertThat(a.requests).isEqualTo(requests);
    assertThat(replies).isZero();
  }

  @Test
  void aCallHasQueuedForAsLongAsItWasRefusedAndNotWhileItWasOnlySlow() {
    List<Long> queuedMillis = new ArrayList<>();
    a.replyMillis = 150;
    a.busy = true;
    group.call(BODY, answer -> queuedMillis.add(rpc.queuedNanos() / Timing.MILLISECOND_NANOS));
    run(60);
    a.busy = false;
    run(1000);

    assertThat(queuedMillis).singleElement().matches(queued -> queued >= 60 && queued < 150);
    assertThat(rpc.queuedNanos()).isZero();
  }

  @Test
  void requestsToAPartitionSharePacketsWhileItsRoundTripsAreSlow() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1000);
    group = rpc.group(GroupId.partition(0), List.copyOf(replicas.keySet()));
    assertThat(packetsOfACallEachMillisecond(1000)).isGreaterThan(990);

    a.replyMillis = 100;
    packetsOfACallEachMillisecond(2000);
    assertThat(packetsOfACallEachMillisecond(1000)).isBetween(3, 6);

    a.replyMillis = 0;
    packetsOfACallEachMillisecond(12_000);
    assertThat(packetsOfACallEachMillisecond(1000)).isGreaterThan(990);
    run(10);
    assertThat(replies).isEqualTo(17_000);
  }

  @Test
  void aSmallFleetHoldsNoRequestBackHoweverSlowTheRoundTrips() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 3);
    group = rpc.group(GroupId.partition(0), List.copyOf(replicas.keySet()));
    a.replyMillis = 100;
    assertThat(packetsOfACallEachMillisecond(3000)).isGreaterThan(2990);
  }

  @Test
  void requestsToAShardSharePacketsOnlyForTimeThatItsAnswersDoNotExplain() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1000);
    group = rpc.group(GroupId.shard(0), List.copyOf(replicas.keySet()));
    a.replyMillis = 80;
    a.spent = Spent.NONE.plus(Phase.REPLICATION, 80 * Timing.MILLISECOND_NANOS);
    assertThat(packetsOfACallEachMillisecond(2000)).isGreaterThan(1990);

    a.lateMillis = 100;
    packetsOfACallEachMillisecond(1000);
    assertThat(packetsOfACallEachMillisecond(1600)).as("full loads of 16").isBetween(99, 101);
  }

  @Test
  void aReplicaThatIsOnlyFarAwayGetsEachRequestAtOnce() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1000);
    group = rpc.group(GroupId.partition(0), List.copyOf(replicas.keySet()));
    a.lateMillis = 70;
    assertThat(packetsOfACallEachMillisecond(3000)).isGreaterThan(2990);
  }

  @Test
  void aMemberOfALargeFleetSeldomProbesReplicasThatHaveStalled() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1000);
    group = rpc.group(GroupId.partition(0), List.copyOf(replicas.keySet()));
    replicas.values().forEach(replica -> replica.frozen = true);
    call();
    run(5000);
    assertThat(replicas.values()).allSatisfy(each -> assertThat(each.probes).isBetween(1, 8));

    b.frozen = false;
    elect(b);
    run(1100);
    assertThat(replies).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberOfALargeFleetLearnsOfAShardsRemovalWithinACallsTimeout(boolean silently) {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1000);
    replicas.values().forEach(replica -> replica.believedLeader = replica);
    RangeMap old = RangeMap.founding(List.of(List.of(a.address)));
    Layout layout = new Layout("test", List.of(b.address), old, old, Duration.ZERO);
    Routes routes = new Routes(rpc, layout, Tier.SHARDS);
    a.frozen = silently;
    a.killed = !silently;
    reply = new MapIs(Tier.SHARDS, old);
    routes.call(new Key("table", "key"), BODY, answer -> {});
    run(200);
    assertThat(b.requests).as("questions that had the old map for an answer").isPositive();

    reply = new MapIs(Tier.SHARDS, old.with(2, List.of(List.of(c.address))));
    run(2500);

    assertThat(c.requests).isPositive();
  }

  @Test
  void aLostCallIsResentSoonAfterALargeFleetsProbeIsAnswered() {
    loseAllAnswersToALargeFleetsCallFor(2700);
    int probes = a.probes;
    for (int waited = 0; waited < 2000 && a.probes == probes; waited++) {
      run(1);
    }
    run(300);

    assertThat(replies).isOne();
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aMemberOfALargeFleetWhoseMessagesToAShardAreLostForAWhile() {
    loseAllAnswersToALargeFleetsCallFor(2200);
    run(800);

    assertThat(replies).as("This now holds: the call ends within its timeout").isZero();
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aMemberOfALargeFleetWhoseRouteGrowsLongerForGood() {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1000);
    group = rpc.group(GroupId.partition(0), List.copyOf(replicas.keySet()));
    packetsOfACallEachMillisecond(1000);
    a.lateMillis = 70;
    packetsOfACallEachMillisecond(60_000);

    assertThat(packetsOfACallEachMillisecond(1000))
        .as("This now holds: distance alone holds no request back")
        .isLessThan(990);
  }

  private void loseAllAnswersToALargeFleetsCallFor(int lossMillis) {
    rpc = Rpc.yielding(this, new AddressBook(), () -> 1000);
    group = rpc.group(GroupId.shard(0), List.copyOf(replicas.keySet()));
    replicas.values().forEach(replica -> replica.frozen = true);
    call();
    run(lossMillis);
    replicas.values().forEach(replica -> replica.frozen = false);
  }

  private int packetsOfACallEachMillisecond(int calls) {
    int packets = 0;
    for (int i = 0; i < calls; i++) {
      int before = a.requests;
      call();
      run(1);
      packets += a.requests > before ? 1 : 0;
    }
    return packets;
  }

  @Test
  void aReplyToAnEarlierProcessEndsNoCall() {
    a.frozen = true;
    call();
    rpc.receive(a.address, new Reply(new Rpc(this).nextId(), BODY));
    assertThat(replies).isZero();
  }

  @Test
  void anEnvelopeInsideAnEnvelopeIsMalformed() {
    Buffer bytes = new Buffer(256);
    Messages.put(bytes, new Request(1, new Request(2, BODY)));
    Message.Reader reader = Envelopes.reader(Envelopes.reader((tag, in) -> BODY));
    assertThatThrownBy(() -> Messages.get(bytes, reader)).isInstanceOf(MalformedException.class);
  }

  @Override
  public void send(Address to, Message message) {
    after(1, () -> replicas.get(to).receive(message));
  }

  @Override
  public boolean isBackedUp(Address peer) {
    return backedUp;
  }

  @Override
  public void execute(Runnable task) {
    after(1, task);
  }

  @Override
  public Address self() {
    return new Address("caller", 0);
  }

  @Override
  public Clock clock() {
    return this;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long nanos() {
    return millis * Timing.MILLISECOND_NANOS;
  }

  @Override
  public long wallMillis() {
    return millis;
  }
}
