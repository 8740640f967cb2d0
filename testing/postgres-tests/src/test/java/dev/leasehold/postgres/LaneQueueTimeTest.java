package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaneQueueTimeTest {
  private final List<Long> told = new ArrayList<>();
  private final Lane<Request> lane = new Lane<>(this::answer, Runnable::run, Lane.Kind.CHORES);

  @Test
  void aReplyIsToldHowLongItsRequestWaitedForABatch() throws Exception {
    sendAfter(0);
    sendAfter(1000);

    assertThat(told).hasSize(2).last().matches(nanos -> nanos > 0);
    assertThat(lane.queuedNanos).isZero();
  }

  private void sendAfter(long millis) throws Exception {
    lane.add(
        new Request() {
          @Override
          long bytes() {
            return 0;
          }
        });
    lane.flush();
    Thread.sleep(millis);
    lane.send(null, new Lane.Room(1, 1));
  }

  private void answer(Session session, List<Request> batch) {
    batch.forEach(request -> request.answer(unused -> told.add(lane.queuedNanos), true));
  }
}
