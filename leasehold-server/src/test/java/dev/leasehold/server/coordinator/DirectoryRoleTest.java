package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.store.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The races inside one partition's leader, step by step. */
class DirectoryRoleTest {
  private static final Key KEY = new Key("bank", "north");
  private static final Member A = new Member(1, new Address("a", 1));
  private static final Member B = new Member(2, new Address("b", 1));

  private final Script script =
      new Script(s -> new DirectoryRole(s, s, Script.LAYOUT, Generation.ONLY, Audit.NONE));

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
