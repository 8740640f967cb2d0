package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Key;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResidentRowsTest {
  private static final int BYTES = 64 << 20;
  private static final int VALUE_BYTES = 4000;
  private static final int FITTING = BYTES / VALUE_BYTES;

  private final ResidentRows rows = new ResidentRows(1, BYTES, 8);

  @Test
  void onceItIsFullItStaysNearlyFullAndWithinItsMemory() {
    for (int written = 1; written <= 3 * FITTING; written++) {
      rows.put(keyOf(written), valueOf(written));
      assertThat(rows.bytes()).isLessThan(BYTES + (2 << 20));
      if (written >= FITTING && written % 1000 == 0) {
        assertThat(keptOf(written)).as("after %d rows", written).isGreaterThan(FITTING / 2);
      }
    }
  }

  private long keptOf(int written) {
    return IntStream.rangeClosed(1, written).filter(this::isKept).count();
  }

  private boolean isKept(int number) {
    byte[] value = rows.get(keyOf(number));
    return value != null && ByteBuffer.wrap(value).getInt() == number;
  }

  private static byte[] keyOf(int number) {
    return Records.rowKey(Records.claimKey(new Key("table", "k" + number)));
  }

  private static byte[] valueOf(int number) {
    return ByteBuffer.allocate(VALUE_BYTES).putInt(number).array();
  }
}
