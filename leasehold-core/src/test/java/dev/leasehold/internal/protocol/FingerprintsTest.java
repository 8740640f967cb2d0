package dev.leasehold.internal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final long CRC = 0xFFFF_FFFFL;
  private static final long AS_IN_0_3 = CRC + 1;

  @Test
  void argumentsWithOneEncodingKeepTheFingerprintOfTheLastRelease() {
    assertThat(Fingerprints.of(CRC, CRC)).isEqualTo(AS_IN_0_3);
  }

  @Test
  void anOldReceiptMatchesEitherFormOfARetry() {
    assertThat(Fingerprints.match(AS_IN_0_3, Fingerprints.of(CRC, 7))).isTrue();
    assertThat(Fingerprints.match(AS_IN_0_3, Fingerprints.of(7, CRC))).isTrue();
    assertThat(Fingerprints.match(AS_IN_0_3, Fingerprints.of(7, 8))).isFalse();
  }

  @Test
  void twoEncodingsMatchOnlyIfTheirCanonicalFormsDo() {
    long marked = Fingerprints.markDigest(Fingerprints.of(1, 7));
    assertThat(Fingerprints.match(marked, Fingerprints.of(2, 7))).isTrue();
    assertThat(Fingerprints.match(marked, Fingerprints.of(2, 8))).isFalse();
  }
}
