package dev.leasehold.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ImmutabilityTest {
  record Tech(Object one, Object other) {}

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCatalogueWithMorePathsThanCanBeWalkedIsJudged() {
    Object top = "fire";
    for (int tier = 0; tier < 60; tier++) {
      top = new Tech(top, top);
    }
    assertThat(Immutability.holdsFor(top)).isTrue();
    assertThat(Immutability.holdsFor(new Tech(top, new int[1]))).isFalse();
  }
}
