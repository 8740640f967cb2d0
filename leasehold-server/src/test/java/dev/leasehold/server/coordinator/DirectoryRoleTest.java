package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.reshape.MoveMessages.BeginUnder;
import dev.leasehold.server.reshape.PlanMessages.Report;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The races inside one partition's leader, step by step. */
class DirectoryRoleTest {
  private static final Key KEY = new Key("bank", "north");
  private static final Member A = new Member(1, new Address("a", 1));
  private static final Member B = new Member(2, new Address("b", 1));

  private final Script script = new Script(s -> new DirectoryRole(s, s, Script.LAYOUT, Audit.NONE));

  @BeforeEach
  void hearTheFirstRoster() {
    script.role.receive(Script.CLIENT, new Roster(1, 3, List.of(A.id(), B.id())));
    script.quorum();
  }

  @Test
  void epochsAreOfTheRostersGeneration() {
    Generation third = new Generation(3);
    Member member = new Member(third.firstMember(), A.address());
    Acquire acquire = new Acquire(KEY, member, Terms.PLAIN);
    assertThat(script.call(acquire)).singleElement().isInstanceOf(Busy.class);

    script.role.receive(Script.CLIENT, rosterOf(member));
    List<Message> answers = script.call(acquire);
    script.run(100, true);
    assertThat(answers).containsExactly(placed(member, third.firstEpoch(), true));
  }

  @Test
  void aRebuiltPartitionTakesOnlyAMapThatItsOwnLeaseGroupHasLogged() {
    AtomicReference<RangeMap> logged = new AtomicReference<>();
    Script rebuilt =
        new Script(
            s -> new DirectoryRole(s, s, Script.LAYOUT, Audit.NONE).remembering(logged::get));
    RangeMap first = Script.LAYOUT.partitionMap();
    RangeMap retired = first.with(13, first.groups());
    rebuilt.call(new Survey(0, retired, null));
    rebuilt.role.receive(Script.CLIENT, new MapIs(Tier.PARTITIONS, retired));
    rebuilt.run(100, true);

    logged.set(first.with(1, first.groups()));
    List<Message> answers = rebuilt.call(new Survey(0, logged.get(), null));
    rebuilt.run(100, true);

    assertThat(((Report) answers.get(0)).map().version()).isOne();
  }

  @Test
  void aRebuiltPartitionOpensNoMoveFromARetiredOneWithTheSameMap() {
    Script rebuilt =
        new Script(
            s ->
                new DirectoryRole(s, s, Script.LAYOUT, Audit.NONE)
                    .remembering(() -> null)
                    .ofGeneration(() -> 2));
    RangeMap map = Script.LAYOUT.partitionMap();

    List<Message> retired = rebuilt.call(new BeginUnder(1, 7, 0, map));
    List<Message> own = rebuilt.call(new BeginUnder(2, 8, 0, map));
    rebuilt.run(100, true);

    assertThat(retired).singleElement().isInstanceOf(Busy.class);
    assertThat(own).singleElement().asString().startsWith("Session[open=1, nonce=8");
  }

  @Test
  void aRetiredPartitionDoesNotGoOverToARebuiltLeaseGroup() {
    Script retired =
        new Script(s -> new DirectoryRole(s, s, Script.LAYOUT, Audit.NONE).ofGeneration(() -> 1));
    retired.role.receive(retired.self(), rosterOf(A));
    Member later = new Member(new Generation(2).firstMember(), B.address());
    retired.role.receive(new Address("rebuilt", 1), rosterOf(later));

    List<Message> refused = retired.call(new Acquire(KEY, later, Terms.PLAIN));
    List<Message> granted = retired.call(new Acquire(KEY, A, Terms.PLAIN));
    retired.run(100, true);
    assertThat(refused).singleElement().isInstanceOf(Busy.class);
    assertThat(granted).containsExactly(placed(A, 1, true));
  }

  private static Roster rosterOf(Member only) {
    return new Roster(only.id(), only.id() + 1, List.of(only.id()));
  }

  @Test
  void aGrantWaitsForTheLogAndItsResendAddsNothing() {
    Acquire acquire = new Acquire(KEY, A, Terms.PLAIN);
    List<Message> answers = script.call(acquire);
    script.repeat(acquire);
    assertThat(answers).isEmpty();
    script.run(100, true);
    assertThat(answers).containsExactly(placed(A, 1, true));
  }

  @Test
  void ownedByNeedsNoQuorum() {
    grantToA();
    assertThat(script.call(new Acquire(KEY, B, Terms.PLAIN))).containsExactly(placed(A, 1, false));
  }

  @Test
  void anAcquireBehindAReleaseIsNotSentToTheOldOwner() {
    grantToA();
    script.call(new Release(KEY, 1));
    List<Message> answers = script.call(new Acquire(KEY, B, Terms.PLAIN));
    script.run(100, true);
    assertThat(answers).containsExactly(placed(B, 2, true));
  }

  @Test
  void anOwnerCannotTakeARecalledKeyStraightBack() {
    grantToA();
    List<Message> waiter = script.call(new Acquire(KEY, B, new Terms(0, 0, A.id())));
    script.call(new Release(KEY, 1));
    List<Message> owner = script.call(new Acquire(KEY, A, Terms.PLAIN));
    script.run(100, true);
    assertThat(waiter).containsExactly(placed(B, 2, true));
    assertThat(owner).containsExactly(placed(B, 2, false));
  }

  @Test
  void aGrantThatFollowsItsMembersExpiryInTheLogIsVoid() {
    script.role.receive(Script.CLIENT, new Roster(2, 3, List.of(B.id())));
    List<Message> expired = script.call(new Acquire(KEY, A, Terms.PLAIN));
    List<Message> live = script.call(new Acquire(KEY, B, Terms.PLAIN));
    script.run(100, true);
    assertThat(expired).isEmpty();
    assertThat(live).containsExactly(placed(B, 1, true));
  }

  @Test
  void aStalledLogMakesItBusyButItStillNamesOwners() {
    grantToA();
    List<Message> last = List.of();
    for (int i = 0; i < 70_000; i++) {
      last = script.call(new Acquire(new Key("inventory", "k" + i), B, Terms.PLAIN));
    }
    assertThat(last).singleElement().isInstanceOf(Busy.class);
    assertThat(script.call(new Acquire(KEY, B, Terms.PLAIN))).containsExactly(placed(A, 1, false));
  }

  private void grantToA() {
    script.call(new Acquire(KEY, A, Terms.PLAIN));
    script.quorum();
  }

  private static Placed placed(Member owner, long epoch, boolean granted) {
    return new Placed(new Placement(owner, epoch, granted));
  }
}
