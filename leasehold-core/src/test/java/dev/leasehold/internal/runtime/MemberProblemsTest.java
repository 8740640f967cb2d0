package dev.leasehold.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.member.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberProblemsTest {
  private final TestEnv env = new TestEnv();
  private final Assembly member =
      new Assembly(
          env,
          env,
          List.of(new Address("coordinator", 1)),
          env.newContext().settings,
          () -> false,
          Runnable::run,
          Security.loopbackOnly(),
          HeapReserve.none(),
          () -> {});

  @Test
  void aSlowWarmUpIsNoHang() {
    env.nanos += 2 * Tuning.HUNG_NANOS;

    assertThat(member.leasehold().isLive()).isTrue();
    assertThat(member.leasehold().problems()).isEmpty();
  }

  @Test
  void aTurnThatNeverEndsIsOne() {
    member.engine().endTurn();
    ((Supervisor) member.engine()).engine().context.now();
    env.nanos += 2 * Tuning.HUNG_NANOS;

    assertThat(member.leasehold().isLive()).isFalse();
    assertThat(member.leasehold().problems()).singleElement().asString().contains("not live");
  }
}
