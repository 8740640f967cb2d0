package dev.leasehold.internal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final long CRC = 0xFFFF_FFFFL;
  private static final long AS_IN_0_3 = CRC + 1;

  private static final FormMark MARK = new FormMark(0x24005, false);

  @Test
  void anOldReceiptMatchesByTheCanonicalSum() {
    assertThat(FormMark.isIn(AS_IN_0_3)).isFalse();
    assertThat(Fingerprints.match(AS_IN_0_3, MARK.fingerprint(CRC))).isTrue();
    assertThat(Fingerprints.match(AS_IN_0_3, MARK.fingerprint(8))).isFalse();
  }

  @Test
  void twoRequestsMatchOnlyIfTheirCanonicalSumsDo() {
    long digested = Fingerprints.markDigest(MARK.fingerprint(7));
    assertThat(Fingerprints.match(digested, new FormMark(10, true).fingerprint(7))).isTrue();
    assertThat(Fingerprints.match(digested, MARK.fingerprint(8))).isFalse();
  }

  @Test
  void aMarkIsNotTakenForASum() {
    // A sum of 0 has no mask, so these bits look like an earlier release's sum of 8.
    long marked = new FormMark(9, false).fingerprint(0);
    for (long other : new long[] {MARK.fingerprint(8), 8 + 1}) {
      assertThat(Fingerprints.match(marked, other)).isFalse();
      assertThat(Fingerprints.match(other, marked)).isFalse();
    }
  }

  @Test
  void storedMarksReadBack() {
    assertThat(FormMark.in(0x4000_0005_9E35_39B4L)).isEqualTo(MARK);
    assertThat(MARK.fingerprint(1)).isEqualTo(0x4000_0005_9E35_39B4L);
    assertThat(FormMark.in(0xC000_0005_9E07_70B4L)).isEqualTo(new FormMark(0x300905, true));
  }
}
