package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.server.FakeEnv;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A time names no call, so only the answer that it comes with says how old it may be. */
class LateTimeTest implements Membership {
  private final List<Long> times = new ArrayList<>();
  private final List<Lease> leases = new ArrayList<>();

  @Test
  void aMemberTakesOnlyTheTimeThatComesWithTheAnswerToItsQuestion() {
    FakeEnv env = new FakeEnv(Script.CLIENT);
    Address leader = Script.LAYOUT.coordinators().get(0);
    LeaseKeeper keeper = new LeaseKeeper(env, List.of(leader), Script.CLIENT, this);
    keeper.endTurn();
    Request join =
        (Request) env.sent.stream().filter(Request.class::isInstance).findAny().orElseThrow();

    keeper.receive(leader, new TimeIs(1));
    keeper.receive(leader, new TimeIs(5000));
    keeper.receive(new Address("former-leader", 1), new TimeIs(2));
    keeper.receive(leader, new Reply(join.call(), new Joined(1, Script.LAYOUT)));

    assertThat(times).containsExactly(5000L);
  }

  @Test
  void aMemberWhoseAdmissionCameWithoutTheTimeAsksAgainBeforeItServes() {
    FakeEnv env = new FakeEnv(Script.CLIENT);
    Address leader = Script.LAYOUT.coordinators().get(0);
    LeaseKeeper keeper = new LeaseKeeper(env, List.of(leader), Script.CLIENT, this);
    keeper.endTurn();
    Request join =
        (Request) env.sent.stream().filter(Request.class::isInstance).findAny().orElseThrow();
    Reply admission = new Reply(join.call(), new Joined(1, Script.LAYOUT));

    keeper.receive(leader, admission);
    assertThat(leases).isEmpty();

    env.sent.clear();
    for (int turn = 0; turn < 200 && !env.sent.contains(join); turn++) {
      env.sent.clear();
      env.stall(10);
      keeper.endTurn();
      for (Object sent : List.copyOf(env.sent)) {
        if (sent instanceof Probe probe) {
          keeper.receive(leader, probe.answer(true, leader));
        }
      }
    }
    assertThat(env.sent).contains(join);

    keeper.receive(leader, new TimeIs(5000));
    keeper.receive(leader, admission);
    assertThat(times).containsExactly(5000L);
    assertThat(leases).hasSize(1);
  }

  @Override
  public void toldTime(long earliestMillis, long latestMillis, long ageNanos) {
    times.add(earliestMillis);
  }

  @Override
  public void joined(Lease lease, Layout layout) {
    leases.add(lease);
  }

  @Override
  public void renewed(Lease lease) {}

  @Override
  public void expired(Lease lease) {}

  @Override
  public boolean working() {
    return true;
  }
}
