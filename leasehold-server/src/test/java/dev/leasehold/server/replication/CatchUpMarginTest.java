package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.Task;
import dev.leasehold.internal.protocol.Timing;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class CatchUpMarginTest {
  private long nanos;
  private long term;
  private final CatchUpMargin margin = new CatchUpMargin(() -> nanos, () -> term);

  private void propose(int entries, int bytes) {
    margin.proposed(Collections.nCopies(entries, new Task(ByteBuffer.allocate(bytes), null)));
  }

  @Test
  void smallEntriesOfAnEarlierTermAreNoLongerTheLast() {
    propose(1000, 100);
    nanos += 2 * Timing.SECOND_NANOS;
    term += 2;
    assertThat(margin.entries()).isZero();

    propose(3, 100);
    assertThat(margin.entries()).isEqualTo(3);
  }

  @Test
  void aReplicaMayLackManySmallEntriesButOnlyTheLatestLargeOnes() {
    propose(200, 100);
    nanos += 2 * Timing.SECOND_NANOS;
    assertThat(margin.entries()).isEqualTo(200);

    propose(50, 1 << 20);
    assertThat(margin.entries()).isEqualTo(50);
    nanos += Timing.SECOND_NANOS;
    assertThat(margin.entries()).isEqualTo(4);
  }
}
