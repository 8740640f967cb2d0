package dev.leasehold.sim.coordinator;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.RosterMessages.AskRoster;
import dev.leasehold.server.coordinator.RosterMessages.ListMembers;
import dev.leasehold.server.coordinator.RosterMessages.Members;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network.Weather;
import dev.leasehold.store.Key;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The races of joining, renewing and expiring. All times are simulated. */
class LeaseScenariosTest {
  private static final Key KEY = new Key("bank", "north");

  private Fleet fleet;
  private Service a;
  private Service b;

  @BeforeEach
  void twoMembers(@TempDir Path folder) {
    fleet = new Fleet(folder);
    a = fleet.join();
    b = fleet.join();
    fleet.run(1000);
  }

  @Test
  void aMemberRenewsTwiceASecondHoweverManyKeysItHas() {
    a.take("inventory", 5000);
    int before = a.renewals;
    fleet.throughout(10_000, a::holds);
    assertThat(a.renewals - before).isBetween(19, 20);
  }

  @Test
  void aDeadMemberExpiresOneLeaseAfterItsLastRenewal() {
    int before = a.renewals;
    fleet.within(600, () -> a.renewals > before);
    a.kill();
    fleet.throughout(1900, () -> !fleet.expired(a.id()));
    fleet.within(150, () -> fleet.expired(a.id()));

    Members members = b.query(fleet.layout.coordinators(), new ListMembers(), Members.class);
    assertThat(members.members())
        .extracting(age -> age.member())
        .containsExactly(b.lease().member());
    assertThat(members.expiries()).isEqualTo(1);
  }

  @Test
  void killingTheLeaderLetsNoLeaseLapse() {
    for (int i = 0; i < 10; i++) {
      fleet.restartLeader(fleet.leases);
      fleet.throughout(2100, () -> a.holds() && b.holds());
    }
  }

  @Test
  void aFrozenLeaderWakesWithRenewalsQueuedAndNeitherRenewsNorExpires() {
    Machine frozen = fleet.leases.leader().machine();
    frozen.pause(10 * SECOND);
    fleet.run(600);
    // From here on A can reach only the frozen leader, which has its renewal.
    fleet.network.separate(List.of(a.machine), others(frozen), 20 * SECOND);
    fleet.throughout(5000, b::holds);
    assertThat(fleet.expired(a.id())).isTrue();
    int renewals = a.renewals;

    fleet.throughout(10_000, () -> b.holds() && a.renewals == renewals);
  }

  @Test
  void aDeadMemberExpiresThoughTheLeaderChangesEveryTwoSeconds() {
    a.kill();
    for (int i = 0; i < 3; i++) {
      fleet.restartLeader(fleet.leases);
      fleet.run(2000);
    }
    assertThat(fleet.expiredNanos).containsOnlyKeys(a.id());
  }

  @Test
  void aNewLeaderHonoursARenewalThatEndedALoggedSilence() {
    a.machine.pause(1300 * MILLISECOND);
    fleet.run(1200);
    int before = a.renewals;
    fleet.within(500, () -> a.renewals > before);
    a.kill();
    fleet.leases.elect();

    fleet.throughout(1900, () -> !fleet.expired(a.id()));
    fleet.within(1000, () -> fleet.expired(a.id()));
  }

  @Test
  void aStallOfEveryReplicaExpiresNobody() {
    fleet.leaseMachines.forEach(machine -> machine.pause(10 * SECOND));
    fleet.run(9000);
    assertThat(a.holds()).isFalse();
    bothGoOnUnderTheirOldIds();
  }

  @Test
  void anOutageLongerThanTheLeaseExpiresNobody() {
    fleet.restartAll(30_000);
    bothGoOnUnderTheirOldIds();
  }

  @Test
  void aLeaderThatWasCutOffFromEveryoneExpiresNobodyOnceItIsBack() {
    List<Machine> members = List.of(a.machine, b.machine);
    for (Machine machine : fleet.leaseMachines) {
      fleet.network.separate(List.of(machine), others(machine), 4 * SECOND);
      fleet.network.separate(List.of(machine), members, 4 * SECOND);
    }
    fleet.run(4000);
    bothGoOnUnderTheirOldIds();
  }

  @Test
  void aRenewalReplyThatIsFiveSecondsLateExtendsNothing() {
    long id = a.id();
    fleet.network.delay(packet -> packet.to().equals(a.machine), 5 * SECOND, 5 * SECOND);
    fleet.run(600);
    fleet.network.cut(List.of(a.machine), fleet.leaseMachines, 8 * SECOND);
    int before = a.renewals;
    fleet.within(4000, () -> fleet.expired(id));

    fleet.throughout(4000, () -> !a.holds(id));
    assertThat(a.renewals).as("the late reply arrived").isGreaterThan(before);
  }

  @Test
  void aPausedMemberRejoinsUnderANewId() {
    Lease old = a.lease();
    a.machine.pause(15 * SECOND);
    fleet.run(15_000);
    fleet.within(200, a::holds);
    assertThat(old.ended()).isTrue();
    assertThat(a.id()).isGreaterThan(b.id());
  }

  @Test
  void aMemberWhoseEngineHangsIsNotRenewedAndRejoinsOnceItWorks() {
    long id = a.id();
    a.working = false;
    fleet.within(3100, () -> fleet.expired(id));
    fleet.throughout(5000, () -> !a.holds());
    a.working = true;
    fleet.within(200, a::holds);
  }

  @Test
  void aRepeatedJoinMakesOneMember() {
    fleet.network.setWeather(new Weather(0, 0.7, 0, false, MILLISECOND, SECOND));
    fleet.join(10);
    fleet.run(5000);
    assertThat(fleet.events(Audit.Joined.class)).hasSize(12);
  }

  @Test
  void aMemberThatWasGivenOneReplicaOutlivesIt() {
    Service c = fleet.start("c", List.of(fleet.layout.coordinators().get(0)));
    fleet.within(2000, c::holds);
    fleet.leases.replicas().get(0).crash();
    fleet.throughout(10_000, c::holds);
  }

  @Test
  void aCleanLeaveFreesEveryKeyAtOnceAndIsNoExpiry() {
    List<Key> keys = a.take("inventory", 1000);
    // The directory must be told at once, and not find out by a lucky poll.
    fleet.network.delay(packet -> packet.message() instanceof AskRoster, SECOND, SECOND);
    Service.Reply waiting = b.waitFor(keys.get(0), a);
    AtomicInteger done = new AtomicInteger();
    a.keeper.leave(done::incrementAndGet);
    a.keeper.leave(done::incrementAndGet);

    fleet.within(20, () -> waiting.granted() && done.get() == 2);
    assertThat(b.acquire(keys.get(999)).granted()).isTrue();
    assertThat(b.query(fleet.layout.coordinators(), new ListMembers(), Members.class).expiries())
        .isZero();
    fleet.throughout(5000, () -> !a.holds());
  }

  @Test
  void leavingEndsAfterOneLeaseWhenTheCoordinatorIsDown() {
    fleet.leases.replicas().forEach(replica -> replica.crash());
    AtomicBoolean done = new AtomicBoolean();
    a.keeper.leave(() -> done.set(true));
    fleet.within(1, () -> !a.holds());
    fleet.within(3100, done::get);
  }

  @Test
  void aRebuiltCoordinatorWaitsOutOldLeasesAndReusesNoIdOrEpoch() {
    long epoch = a.acquire(KEY).epoch();
    Lease cutOff = a.lease();
    Lease told = b.lease();
    fleet.network.separate(List.of(a.machine), fleet.leaseMachines, 60 * SECOND);
    fleet.build(fleet.layout, 2);
    Service.Reply fromOldGeneration = a.ask(new Key("bank", "south"), Directory.Terms.PLAIN);

    fleet.within(1000, told::ended);
    fleet.within(5000, b::holds);
    assertThat(a.holds()).isFalse();
    assertThat(b.id()).isGreaterThan(Math.max(cutOff.member().id(), told.member().id()));
    assertThat(b.acquire(KEY).epoch()).isGreaterThan(epoch);
    assertThat(fromOldGeneration.came).isFalse();
  }

  @Test
  void anotherClusterOnTheSameAddressesNeitherRenewsNorAdmitsAMember(@TempDir Path folder) {
    // Both clusters count their members from 1.
    fleet = new Fleet(folder);
    fleet.build(fleet.layout, Generation.FIRST);
    a = fleet.join();
    Layout old = fleet.layout;
    fleet.build(
        new Layout(
            "two", old.coordinators(), old.directories(), old.shards(), old.receiptRetention()),
        Generation.FIRST);
    fleet.run(3000);
    Service stranger = fleet.join();
    assertThat(stranger.id()).isEqualTo(a.id());

    fleet.throughout(5000, () -> !a.holds());
    assertThat(a.leases).hasSize(1);
  }

  private void bothGoOnUnderTheirOldIds() {
    fleet.within(4000, () -> a.holds() && b.holds());
    fleet.throughout(5000, () -> a.holds() && b.holds());
    assertThat(fleet.expiredNanos).isEmpty();
  }

  private List<Machine> others(Machine machine) {
    return fleet.leaseMachines.stream().filter(other -> !other.equals(machine)).toList();
  }
}
