package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.AlarmMessages.Check;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two copies of a large value are on their way to watchers. */
class AlarmsTest {
  private static final Address WATCHER = new Address("watcher", 1);
  private static final Value LARGE = Value.of(new byte[3 << 20]);

  private final TestEnv env = new TestEnv();
  private final Alarms alarms = new Alarms(env.newContext());

  @BeforeEach
  void sendTwoCopies() {
    assertThat(admits(1, LARGE)).isTrue();
    assertThat(admits(2, LARGE)).isTrue();
  }

  @Test
  void theNextWaitsUntilOneHasArrived() {
    assertThat(admits(3, LARGE)).isFalse();

    alarms.check(WATCHER, new Check(List.of(2L)));

    assertThat(admits(4, LARGE)).isTrue();
    assertThat(admits(5, LARGE)).isFalse();
  }

  @Test
  void watchersThatNeverConfirmHoldUpNobodyForLong() {
    env.nanos += Tuning.RESEND_NANOS;

    assertThat(admits(3, LARGE)).isTrue();
  }

  @Test
  void aSmallValueDoesNotWait() {
    assertThat(admits(3, Value.of(new byte[100]))).isTrue();
  }

  private boolean admits(long call, Value value) {
    Key key = new Key("t", "k");
    Forward watch =
        new Forward(call, 0, 1, 1, key, true, false, 0, 9, Ask.Plain.WATCH, 0, 0, false);
    return alarms.admits(WATCHER, watch, value);
  }
}
