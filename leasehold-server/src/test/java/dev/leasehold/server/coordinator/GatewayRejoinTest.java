package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Leave;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.FakeEnv;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The gateways that a member knows may be those of another coordinator than it has reached. */
class GatewayRejoinTest implements Membership {
  private static final Address LEADER = Script.LAYOUT.coordinators().get(0);

  private final List<Long> leases = new ArrayList<>();
  private final FakeEnv env =
      new FakeEnv(Script.CLIENT) {
        @Override
        public void execute(Runnable askForGateways) {
          askForGateways.run();
          answer(new Gateways(List.of(new Address("gateway", 1)), true));
        }
      };
  private final LeaseKeeper keeper = new LeaseKeeper(env, List.of(LEADER), Script.CLIENT, this);

  @Test
  void aMemberBehindGatewaysRejoinsOnlyACoordinatorThatTheDatabaseHasAccepted() {
    admit(1, false);
    keeper.memory(Script.LAYOUT).requireGateway();
    expire();
    admit(2, false);
    admit(3, true);
    assertThat(leases).containsExactly(1L, 3L);
  }

  @Test
  void soDoesAMemberWhoseOwnStoreChecksItsCoordinator() {
    admit(1, false);
    assertThat(keeper.memory(Script.LAYOUT).coordinator()).isNull();
    expire();
    admit(2, false);
    admit(3, true);
    assertThat(leases).containsExactly(1L, 3L);
  }

  @Test
  void aMemberWithAnyOtherStoreRejoinsAtOnce() {
    admit(1, false);
    keeper.memory(Script.LAYOUT);
    expire();
    admit(2, false);
    assertThat(leases).containsExactly(1L, 2L);
  }

  @Test
  void aLeaseThatIsDeclinedIsGivenBack() {
    admit(1, false);
    keeper.memory(Script.LAYOUT).requireGateway();
    expire();
    admit(2, false);
    assertThat(env.sent)
        .filteredOn(sent -> sent instanceof Request request && request.body() instanceof Leave)
        .extracting("body.identity.member")
        .containsExactly(2L);
  }

  private void admit(long member, boolean hasMark) {
    ask();
    keeper.receive(LEADER, new CoordinatorIs(1, member, List.of(LEADER), hasMark));
    answer(new Joined(member, Script.LAYOUT));
  }

  private void expire() {
    ask();
    answer(new Standing(false));
  }

  private void ask() {
    env.stall(500);
    keeper.endTurn();
  }

  private void answer(Message body) {
    List<Message> requests = env.sent.stream().filter(Request.class::isInstance).toList();
    Request last = (Request) requests.get(requests.size() - 1);
    keeper.receive(LEADER, new Reply(last.call(), body));
  }

  @Override
  public void joined(Lease lease, Layout layout) {
    leases.add(lease.member().id());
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
