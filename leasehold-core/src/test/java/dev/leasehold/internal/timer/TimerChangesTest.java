package dev.leasehold.internal.timer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.peer.Stamp.DueTimer;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimerChangesTest {
  /** The store checks a commit's timers before it removes any, so it would take two runs in one. */
  @Test
  void aTimerThatHasRunIsInDoubtForEveryFurtherRunBeforeItsCommit() {
    Key key = new Key("auctions", "crown");
    DueTimer timer = new DueTimer("close", 7, 0, false);
    TimerChanges changes = new TimerChanges(new TestEnv().newContext());
    OpenTimers open = new OpenTimers(key);
    assertThat(changes.isInDoubt(key, timer, open)).isFalse();

    Effect ran = new Effect(Receipt.Outcome.APPLIED, List.of(), Value.ABSENT, null, List.of());
    changes.add(timer, ran, cell -> open);

    assertThat(changes.isInDoubt(key, timer, open)).as("a second run").isTrue();
    assertThat(changes.isInDoubt(key, timer, open)).as("a third").isTrue();
  }
}
