package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ExpiryHeaderTest {
  private static final long TIME = 1_800_000_000_000L;

  /** Version 1, as release 0.6.0 stores it. */
  private static final byte[] SAMPLE =
      HexFormat.of().parseHex("ffc0a7e25d19b4f6c38e0001" + "000001a3185c5000" + "616461");

  @Test
  void theSampleOpensAndIsWhatThisBuildWrites() {
    assertThat(Value.of(SAMPLE).expiresMillis()).isEqualTo(TIME);
    assertThat(Value.of(SAMPLE).decode(Codecs.string())).isEqualTo("ada");
    assertThat(Value.encode(Codecs.string(), "ada").expiringAt(TIME).bytes()).isEqualTo(SAMPLE);
  }

  @Test
  void bytesThatOnlyResembleItAreAValueThatNeverExpires() {
    for (int at = 0; at < 12; at++) {
      byte[] other = SAMPLE.clone();
      other[at] ^= 1;
      assertThat(Value.of(other).expires()).isFalse();
      assertThat(Value.of(other).decode(Codecs.bytes())).isEqualTo(other);
    }
  }
}
