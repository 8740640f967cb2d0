package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Key;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class TimerBodyTest {
  @Test
  void theFirstFormatReadsAndWritesAsItDid() {
    byte[] stored = HexFormat.of().parseHex("010000000203010109010174016b026e6f");

    TimerBody body = TimerBody.of(stored);

    assertThat(body).isEqualTo(new TimerBody(2, 3, body.argument(), new Key("t", "k"), "no"));
    assertThat(body.argument().bytes()).containsExactly(9);
    assertThat(body.toBytes()).isEqualTo(stored);
  }
}
