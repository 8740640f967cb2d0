package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.DirectoryMessages.CountKeys;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.RetentionIs;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.MarkMessages.Mark;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.AskServers;
import dev.leasehold.internal.rpc.ServerMessages.Servers;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.FakeEnv;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member of a cluster without shards, all of whose coordinators have been replaced. */
class RetiredHostsTest implements Membership {
  private static final List<Address> FIRST = hosts("a", "b", "c");
  private static final GroupId PARTITION = GroupId.partition(0);

  private final Queue<Runnable> arriving = new ArrayDeque<>();
  private final List<Coordinator> running = new ArrayList<>();
  private final List<Long> leases = new ArrayList<>();
  private final FakeEnv env = envOf(true);
  private final FakeEnv engineEnv = envOf(false);
  private final Coordinator real = new Coordinator(1, 100, FIRST);
  private final Map<Address, Address> aliases = new HashMap<>();

  /** The names that the keeper has dialled, the newest last. A server answers on its newest. */
  private final Set<Address> links = new LinkedHashSet<>();

  private LeaseKeeper keeper;
  private Rpc engine;
  private ReplicaGroup directory;
  private Lease lastLease;

  /** Its first server leads all of its groups. Its one member's id is its history. */
  private final class Coordinator {
    final int generation;
    final long history;
    List<Address> servers;
    boolean losesItsName;
    int renewals;
    int directoryCalls;

    Coordinator(int generation, long history, List<Address> servers) {
      this.generation = generation;
      this.history = history;
      this.servers = servers;
      running.add(this);
    }

    Layout layout() {
      RangeMap partitions = RangeMap.founding(List.of(servers));
      return new Layout("test", servers, partitions, RangeMap.founding(List.of()), Duration.ZERO);
    }

    List<Message> answers(Address at, Message message) {
      Address leader = servers.get(0);
      if (message instanceof Probe probe) {
        return List.of(probe.answer(at.equals(leader), leader));
      } else if (message instanceof Request request) {
        return at.equals(leader) ? serve(request) : List.of(new NotLeader(request.call(), leader));
      } else if (message instanceof AskServers && at.equals(leader)) {
        List<Servers> groups =
            List.of(new Servers(GroupId.LEASES, servers), new Servers(PARTITION, servers));
        return List.of(new ServersAre(1, groups));
      }
      return List.of();
    }

    private List<Message> serve(Request request) {
      Message self =
          losesItsName
              ? new RetentionIs(history)
              : new CoordinatorIs(generation, history, servers, true);
      if (request.body() instanceof Join) {
        return List.of(
            new TimeIs(0), self, new Reply(request.call(), new Joined(history, layout())));
      } else if (request.body() instanceof SwapMark) {
        return List.of(
            new RetentionIs(history), self, new Reply(request.call(), new Mark(new byte[0])));
      } else if (request.body() instanceof Renew renew) {
        renewals++;
        return List.of(
            self, new Reply(request.call(), new Standing(renew.identity().member() == history)));
      }
      directoryCalls++;
      return List.of(new Reply(request.call(), request.body()));
    }
  }

  @BeforeEach
  void replaceThemAll() {
    startMember(FIRST);
    run(3000);
    for (String line : List.of("b c d", "c d e", "d e f")) {
      real.servers = hosts(line.split(" "));
      run(3000);
    }
    assertThat(leases).containsExactly(100L);
  }

  @Test
  void theOldHostsGetNoCallHoweverLongTheRealOnesAreSilent() {
    Coordinator rival = new Coordinator(1, 200, FIRST);
    running.remove(real);
    callDirectory();
    directory.callAny(new CountKeys(), reply -> {});
    run(60_000);
    running.add(real);
    real.renewals = 0;
    run(1000);

    assertThat(rival.renewals + rival.directoryCalls).isZero();
    assertThat(leases).containsExactly(100L);
    assertThat(real.renewals).isPositive();
    assertThat(real.directoryCalls).isPositive();
  }

  @Test
  void whatTheOldHostsSayOfThemselvesIsNotTaken() {
    Coordinator unused = new Coordinator(1, 200, FIRST);
    running.remove(real);
    run(5000);

    assertThat(lastLease.retentionMillisOr(-1)).isEqualTo(-1);
  }

  @Test
  void aCoordinatorThatIsRebuiltOnTheFirstAddressesIsFollowed() {
    running.remove(real);
    Coordinator rebuilt = new Coordinator(2, 200, FIRST);
    callDirectory();
    run(5000);

    assertThat(leases).containsExactly(100L, 200L);
    assertThat(rebuilt.directoryCalls).isPositive();
  }

  @Test
  void soIsOneThatWentBackToThemUnseen() {
    real.servers = FIRST;
    real.renewals = 0;
    callDirectory();
    run(5000);

    assertThat(leases).containsExactly(100L);
    assertThat(real.renewals).isPositive();
    assertThat(real.directoryCalls).isPositive();
  }

  @Test
  void soIsOneThatIsRebuiltWithOnlyAFollowerOnAFirstAddress() {
    running.remove(real);
    Coordinator rebuilt = new Coordinator(2, 200, hosts("x", "y", "a"));
    callDirectory();
    run(8000);

    assertThat(leases).containsExactly(100L, 200L);
    assertThat(rebuilt.directoryCalls).isPositive();
  }

  @Test
  void aRivalThatAFollowerOnAFirstAddressNamesGetsNoCall() {
    running.remove(real);
    Coordinator rival = new Coordinator(1, 200, hosts("x", "y", "a"));
    callDirectory();
    run(8000);

    assertThat(rival.renewals + rival.directoryCalls).isZero();
    assertThat(lastLease.retentionMillisOr(-1)).isEqualTo(-1);
  }

  @Test
  void aRivalOnOneOfTheLastKnownAddressesIsShunnedAndTheLeaseIsKept() {
    running.remove(real);
    real.servers = hosts("e", "f", "g");
    Coordinator rival = new Coordinator(1, 200, hosts("d", "b", "c"));
    run(5000);
    running.add(real);
    real.renewals = 0;
    run(2000);

    assertThat(leases).containsExactly(100L);
    assertThat(rival.renewals).isOne();
    assertThat(real.renewals).isPositive();
  }

  @Test
  void aShunnedAddressIsFollowedOnceAHigherGenerationAnswersThere() {
    running.remove(real);
    Coordinator empty = new Coordinator(1, 200, real.servers);
    run(5000);
    assertThat(leases).containsExactly(100L);

    running.remove(empty);
    Coordinator unused = new Coordinator(2, 300, real.servers);
    run(5000);
    assertThat(leases).containsExactly(100L, 300L);
  }

  @ParameterizedTest(name = "what they say of themselves is lost: {0}")
  @ValueSource(booleans = {false, true})
  void theFoldersFromBeforeARebuildAreNeverFollowedAgain(boolean lost) {
    real.losesItsName = lost;
    running.remove(real);
    Coordinator rebuilt = new Coordinator(2, 200, real.servers);
    run(5000);
    running.remove(rebuilt);
    running.add(real);
    run(10_000);

    assertThat(leases).containsExactly(100L, 200L);
  }

  @Test
  void aMemberKnowsAllOfARebuiltCoordinatorAsSoonAsItHasJoined() {
    running.remove(real);
    Coordinator second = new Coordinator(2, 200, hosts("d", "x", "y"));
    while (leases.size() < 2) {
      run(10);
    }
    running.remove(second);
    Coordinator unused = new Coordinator(3, 300, hosts("y", "v", "w"));
    run(5000);

    assertThat(leases).containsExactly(100L, 200L, 300L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alias", "alias d e f", "d e f alias"})
  void aMemberWithAnAliasFindsTheCoordinatorAfterARestart(String settings) {
    aliases.put(hosts("alias").get(0), real.servers.get(0));
    startMember(hosts(settings.split(" ")));
    run(3000);
    restartAndExpectRenewals();

    keeper.receive(hosts("alias").get(0), new RetentionIs(7));
    assertThat(lastLease.retentionMillisOr(-1)).isEqualTo(7);
  }

  @Test
  void soDoesOneWhoseFirstAddressHasBecomeAnAlias() {
    aliases.put(FIRST.get(0), real.servers.get(0));
    restartAndExpectRenewals();

    assertThat(lastLease.retentionMillisOr(-1)).isEqualTo(100);
  }

  private void restartAndExpectRenewals() {
    running.remove(real);
    real.servers.forEach(keeper::disconnected);
    aliases.keySet().forEach(keeper::disconnected);
    links.clear();
    run(2000);
    running.add(real);
    run(3000);
    real.renewals = 0;
    run(2000);

    assertThat(real.renewals).isGreaterThan(2);
    assertThat(leases).containsExactly(100L);
  }

  private void startMember(List<Address> settings) {
    leases.clear();
    links.clear();
    keeper = new LeaseKeeper(env, settings, Script.CLIENT, this);
    engine = Rpc.yielding(engineEnv, keeper.book(), () -> 1);
    directory = engine.group(PARTITION, real.servers);
    keeper.memory(real.layout());
  }

  private Address serverAt(Address name) {
    return aliases.getOrDefault(name, name);
  }

  private Address newestLinkTo(Address server) {
    return links.stream()
        .filter(name -> serverAt(name).equals(server))
        .reduce(server, (older, newer) -> newer);
  }

  private void callDirectory() {
    directory.call(new CountKeys(), reply -> {});
  }

  private void run(int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      env.stall(10);
      engineEnv.stall(10);
      keeper.endTurn();
      engine.endTurn();
      while (!arriving.isEmpty()) {
        arriving.remove().run();
      }
    }
  }

  private FakeEnv envOf(boolean isKeeper) {
    return new FakeEnv(Script.CLIENT) {
      @Override
      public void send(Address to, Message message) {
        Address at = serverAt(to);
        if (isKeeper) {
          links.add(to);
        }
        Address from = isKeeper ? newestLinkTo(at) : to;
        running.stream()
            .filter(coordinator -> coordinator.servers.contains(at))
            .limit(1)
            .flatMap(coordinator -> coordinator.answers(at, message).stream())
            .forEach(
                answer -> arriving.add(() -> (isKeeper ? keeper : engine).receive(from, answer)));
      }
    };
  }

  private static List<Address> hosts(String... names) {
    return Arrays.stream(names).map(name -> new Address(name, 7400)).toList();
  }

  @Override
  public void joined(Lease lease, Layout layout) {
    leases.add(lease.member().id());
    lastLease = lease;
  }

  @Override
  public void toldTime(long earliestMillis, long latestMillis, long ageNanos) {}

  @Override
  public void renewed(Lease lease) {}

  @Override
  public void expired(Lease lease) {}

  @Override
  public boolean working() {
    return true;
  }
}
