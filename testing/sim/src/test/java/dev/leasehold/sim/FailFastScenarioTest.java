package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B's writes to a key of A's have a timeout of a minute. */
class FailFastScenarioTest extends Stage {
  private final Table<String> atOwner = a.leasehold().table("bank", Codecs.string());
  private final Table<String> banks =
      b.leasehold().table("bank", Codecs.string()).withTimeout(Duration.ofMinutes(1));

  @BeforeEach
  void findTheOwner() {
    assertThat(finished(atOwner.async().prefer("north"))).isCompleted();
    assertThat(finished(banks.async().put("north", "first"))).isCompleted();
  }

  @Test
  void aWriteThatFailedFastHoldsUpItsThreadForNoLongerThanTheLease() {
    a.crash();
    assertThat(finished(banks.failFast().async().put("north", "lost"))).isCompletedExceptionally();

    assertThat(finished(banks.async().put("north", "next"))).isCompleted();
  }

  @Test
  void itsLateCopyDoesNotUndoTheNextWrite() {
    delay(b, Forward.class, 8 * SECOND, 10 * MILLISECOND);
    CompletableFuture<?> late = banks.failFast().async().put("north", "late");
    world.runFor(10 * MILLISECOND);
    cutOff(a, List.of(b.machine()), SECOND);
    assertThat(finished(late)).isCompletedExceptionally();

    assertThat(finished(banks.async().put("north", "next"))).isCompleted();

    world.runFor(10 * SECOND);
    assertThat(finished(atOwner.async().get("north"))).isCompletedWithValue("next");
  }
}
