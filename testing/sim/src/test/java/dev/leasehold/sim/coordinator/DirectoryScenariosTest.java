package dev.leasehold.sim.coordinator;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages;
import dev.leasehold.internal.lease.DirectoryMessages.CountKeys;
import dev.leasehold.internal.lease.DirectoryMessages.KeyCounts;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.sim.coordinator.Service.Reply;
import dev.leasehold.store.Key;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The races of granting, waiting and recalling. All times are simulated. */
class DirectoryScenariosTest {
  private static final Key KEY = new Key("bank", "north");

  private Fleet fleet;
  private Service a;
  private Service b;

  @BeforeEach
  void twoMembers(@TempDir Path folder) {
    fleet = new Fleet(folder);
    a = fleet.join();
    b = fleet.join();
  }

  @Test
  void theFirstToAskIsGrantedAndTheNextIsToldWho() {
    assertThat(b.locate(KEY)).isNull();
    Placement granted = a.acquire(KEY);
    assertThat(granted.granted()).isTrue();
    Placement hint = new Placement(a.lease().member(), granted.epoch(), false);
    assertThat(b.acquire(KEY)).isEqualTo(hint);
    assertThat(b.locate(KEY)).isEqualTo(hint);
  }

  @Test
  void everyGrantHasAFreshEpochAboveTheStores() {
    long first = a.acquire(KEY).epoch();
    assertThat(a.acquire(KEY).epoch()).isGreaterThan(first);
    assertThat(a.acquire(KEY, new Terms(0, 9000, 0)).epoch()).isGreaterThan(9000);
  }

  @Test
  void aLateHandOverOrReleaseOfAnOlderEpochChangesNothing() {
    long old = a.acquire(KEY).epoch();
    long current = a.acquire(KEY).epoch();
    a.release(KEY, old);
    fleet.run(200);
    assertThat(b.acquire(KEY, new Terms(old, 0, 0)).granted()).isFalse();
    assertThat(b.acquire(KEY, new Terms(current, 0, 0)).granted()).isTrue();
  }

  @Test
  void aCrowdThatAsksForAFreeKeyCostsOneGrant() {
    List<Reply> replies = fleet.join(50).stream().map(each -> each.ask(KEY, Terms.PLAIN)).toList();
    fleet.within(500, () -> replies.stream().allMatch(reply -> reply.came));
    oneGrantAndItsNameForTheRest(replies);
    assertThat(fleet.events(Audit.Granted.class)).hasSize(1);
  }

  @Test
  void ofFiftyWaitersOneIsGrantedAndNobodyPolls() {
    List<Service> crowd = fleet.join(50);
    a.acquire(KEY);
    a.kill();
    AtomicInteger requests = new AtomicInteger();
    fleet.network.delay(
        packet ->
            packet.message() instanceof Request request
                && request.body() instanceof DirectoryMessages.Acquire
                && packet.to().equals(fleet.directory.leader().machine())
                && requests.incrementAndGet() < 0,
        0,
        4 * SECOND);
    List<Reply> replies = crowd.stream().map(each -> each.waitFor(KEY, a)).toList();

    fleet.within(3100, () -> replies.stream().allMatch(reply -> reply.came));
    assertThat(fleet.expired(a.id())).isTrue();
    oneGrantAndItsNameForTheRest(replies);
    assertThat(requests)
        .as("the request, and resends in case it was lost")
        .hasValueLessThanOrEqualTo(3 * 50);
  }

  @Test
  void theFirstToWaitDoesNotGetAllTheHotKeys() {
    List<Service> crowd = fleet.join(5);
    crowd.get(4).take("inventory", 500);
    List<Key> keys = a.take("bank", 100);
    a.kill();
    for (Service service : crowd) {
      keys.forEach(key -> service.waitFor(key, a));
      fleet.run(100);
    }
    fleet.run(3000);
    for (Service service : crowd) {
      assertThat(fleet.events(Audit.Granted.class))
          .filteredOn(grant -> grant.member() == service.id() && grant.key().table().equals("bank"))
          .hasSize(20);
    }
  }

  @Test
  void fortyOwnersOfFiveThousandKeysDieTogether() {
    List<Service> survivors = fleet.join(10);
    Map<Service, List<Key>> doomed = new LinkedHashMap<>();
    fleet.join(40).forEach(owner -> doomed.put(owner, owner.take("of-" + owner.id(), 5000)));
    List<Reply> replies = new ArrayList<>();
    doomed.forEach(
        (owner, keys) -> {
          owner.kill();
          keys.forEach(key -> replies.add(survivors.get(replies.size() % 10).waitFor(key, owner)));
        });

    fleet.within(3300, Service.allGranted(replies));
    assertThat(fleet.expiredNanos).hasSize(40);
    assertThat(counts().grants()).isEqualTo(2 * 200_000);
  }

  @Test
  void aLostPushOfTheExpiryDelaysWaitersOnlyBriefly() {
    a.acquire(KEY);
    a.kill();
    Reply reply = b.waitFor(KEY, a);
    fleet.network.delay(
        packet ->
            packet.message() instanceof Roster
                && fleet.world.now() < fleet.expiredNanos.getOrDefault(a.id(), 0L) + MILLISECOND,
        60 * SECOND,
        4 * SECOND);
    fleet.within(3100, () -> fleet.expired(a.id()));
    fleet.throughout(1, () -> !reply.came);
    fleet.within(200, reply::granted);
  }

  @Test
  void waitersFollowTheDirectorysLeader() {
    a.acquire(KEY);
    a.kill();
    Reply reply = b.waitFor(KEY, a);
    fleet.run(1000);
    fleet.restartLeader(fleet.directory);
    fleet.within(2100, reply::granted);
  }

  @Test
  void aWaiterThatWithdrewCausesNeitherRecallNorGrant() {
    a.acquire(KEY);
    Reply reply = b.waitFor(KEY, a);
    fleet.run(500);
    b.execute(() -> reply.call.cancel());
    fleet.run(5000);
    a.kill();
    fleet.run(4000);
    assertThat(a.recalled).isEmpty();
    assertThat(b.locate(KEY)).isNull();
  }

  @Test
  void anExpiredMemberIsGrantedNothing() {
    fleet.network.separate(List.of(a.machine), fleet.leaseMachines, 60 * SECOND);
    fleet.run(3200);
    Reply reply = a.ask(KEY, Terms.PLAIN);
    fleet.throughout(2000, () -> !reply.came);
    assertThat(b.locate(KEY)).isNull();
  }

  @Test
  void anOwnerThatObeysRecallsGivesUpThousandsOfKeysAndKeepsItsLease() {
    List<Reply> replies =
        a.take("inventory", 10_000).stream().map(key -> b.waitFor(key, a)).toList();
    fleet.throughout(1900, a.recalled::isEmpty);
    fleet.within(500, () -> !a.recalled.isEmpty());
    fleet.run(200);
    assertThat(a.recalled).as("one round").hasSizeBetween(1, 1000);
    fleet.within(4000, Service.allGranted(replies));
    fleet.throughout(10_000, a::holds);
  }

  @Test
  void anOwnerThatIsSlowToReleaseKeepsItsLease() {
    long id = a.id();
    a.obeysRecalls = false;
    List<Key> keys = a.take("inventory", 10);
    List<Long> epochs = keys.stream().map(key -> b.locate(key).epoch()).toList();
    List<Reply> replies = keys.stream().map(key -> b.waitFor(key, a)).toList();
    fleet.run(2000);
    for (int i = 0; i < keys.size(); i++) {
      fleet.throughout(1000, () -> a.holds(id));
      a.release(keys.get(i), epochs.get(i));
    }
    fleet.within(500, Service.allGranted(replies));
    assertThat(fleet.expiredNanos).isEmpty();
  }

  @Test
  void whileOwnersAreSlowToReleaseEachGetsMoreTime() {
    List<Service> owners = fleet.join(2);
    List<Long> epochs = new ArrayList<>();
    List<Reply> replies = new ArrayList<>();
    for (Service owner : owners) {
      owner.obeysRecalls = false;
      Key key = owner.take("of-" + owner.id(), 1).get(0);
      epochs.add(b.locate(key).epoch());
      replies.add(fleet.join(1).get(0).waitFor(key, owner));
    }
    for (int i = 0; i < owners.size(); i++) {
      fleet.run(3500);
      owners.get(i).release(new Key("of-" + owners.get(i).id(), "key-0"), epochs.get(i));
    }
    fleet.within(500, Service.allGranted(replies));
    fleet.run(5000);
    assertThat(fleet.expiredNanos).isEmpty();
  }

  @Test
  void callersThatGiveUpAndAskAgainStillBringARecall() {
    a.acquire(KEY);
    for (int i = 0; i < 10 && a.recalled.isEmpty(); i++) {
      Reply reply = b.waitFor(KEY, a);
      fleet.run(300);
      b.execute(() -> reply.call.cancel());
      fleet.run(50);
    }
    assertThat(a.recalled).contains(KEY);
  }

  @Test
  void anOwnerThatIgnoresRecallsLosesItsKeysWithinTenSeconds() {
    long id = a.id();
    a.obeysRecalls = false;
    List<Reply> replies =
        a.take("inventory", 10_000).stream().map(key -> b.waitFor(key, a)).toList();
    fleet.within(9000, Service.allGranted(replies));
    assertThat(fleet.expiredNanos).containsOnlyKeys(id);
    fleet.within(3000, a::holds);
  }

  @Test
  void aMemberThatIsCutOffFromItsPeersTakesNoKeyAndGetsNobodyExpired() {
    List<Service> healthy = fleet.join(8);
    healthy.forEach(owner -> owner.take("of-" + owner.id(), 10));
    healthy.forEach(owner -> b.waitFor(new Key("of-" + owner.id(), "key-0"), owner));
    fleet.run(20_000);
    assertThat(fleet.expiredNanos).isEmpty();
    assertThat(healthy).allSatisfy(owner -> assertThat(owner.recalled).isEmpty());
    assertThat(counts().waiters()).as("told the owner's name in the end").isZero();
  }

  @Test
  void aRecallForAnEarlierMemberOnTheSameAddressIsIgnored() {
    a.acquire(KEY);
    // The recall comes 2 s after this, when the lease has yet to end.
    Reply reply = b.waitFor(KEY, a);
    fleet.run(1000);
    a.kill();
    Service successor = fleet.start(a.machine.name(), fleet.layout.coordinators());
    fleet.within(2100, reply::granted);
    assertThat(counts().recalls()).isPositive();
    assertThat(successor.recalled).isEmpty();
  }

  @Test
  void releasesOutlastALeaderChangeAndShrinkTheDirectory() {
    a.take("inventory", 10_000);
    fleet.restartLeader(fleet.directory);
    fleet.events(Audit.Granted.class).forEach(grant -> a.release(grant.key(), grant.epoch()));
    fleet.run(3000);
    assertThat(counts().keys()).isZero();
  }

  @Test
  void ownersAndEpochsSurviveARestartFromSnapshots() {
    Placement kept = a.acquire(KEY);
    Key released = new Key("bank", "south");
    long highest = a.acquire(released).epoch();
    a.release(released, highest);
    fleet.restartAll(100);
    assertThat(b.acquire(KEY)).isEqualTo(new Placement(kept.owner(), kept.epoch(), false));
    assertThat(b.acquire(released).epoch()).isGreaterThan(highest);
  }

  private KeyCounts counts() {
    return b.query(fleet.layout.directories().get(0), new CountKeys(), KeyCounts.class);
  }

  private static void oneGrantAndItsNameForTheRest(List<Reply> replies) {
    List<Reply> granted = replies.stream().filter(Reply::granted).toList();
    assertThat(granted).hasSize(1);
    assertThat(replies)
        .extracting(reply -> reply.placement.owner())
        .containsOnly(granted.get(0).placement.owner());
  }
}
