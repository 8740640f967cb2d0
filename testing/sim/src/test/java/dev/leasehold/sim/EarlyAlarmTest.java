package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.Watch;
import dev.leasehold.internal.peer.PeerMessage;
import org.junit.jupiter.api.Test;

/** A large value travels in pieces, so the ring of its alarm can reach the watcher first. */
class EarlyAlarmTest extends Stage {
  @Test
  void theWatchReadsAgainWithoutWaitingForItsNextCheck() {
    Table<Long> matches = a.leasehold().table("match", Codecs.int64());
    assertThat(finished(matches.async().put("m", 1L))).isCompleted();
    assertThat(finished(matches.async().prefer("m"))).isCompleted();
    Watch<Long> watch = b.leasehold().table("match", Codecs.int64()).watch("m");
    assertThat(finished(watch.nextAsync())).isCompletedWithValue(1L);
    var second = watch.nextAsync();
    world.runFor(SECOND);
    delay(a, PeerMessage.Response.class, 50 * MILLISECOND, SECOND);

    assertThat(finished(matches.async().put("m", 2L))).isCompleted();
    world.runFor(10 * MILLISECOND);
    assertThat(finished(matches.async().put("m", 3L))).isCompleted();

    assertThat(finished(second)).isCompletedWithValue(2L);
    var third = watch.nextAsync();
    world.runFor(200 * MILLISECOND);
    assertThat(third).isCompletedWithValue(3L);
  }
}
