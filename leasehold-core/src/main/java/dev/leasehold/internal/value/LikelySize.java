package dev.leasehold.internal.value;

/** The size to expect of the next value of some kind. One thread teaches it, and any may ask. */
public final class LikelySize {
  private volatile int likelyBytes;
  private boolean sawValue;

  /** Expects {@code firstBytes} until a value has been seen. */
  public LikelySize(int firstBytes) {
    likelyBytes = firstBytes;
  }

  public int bytes() {
    return likelyBytes;
  }

  public boolean hasSeenValue() {
    return sawValue;
  }

  public void saw(Value value) {
    int bytes = value.size();
    int before = likelyBytes;
    int after;
    if (!sawValue) {
      sawValue = value.bytes() != null;
      after = sawValue ? bytes : before / 2;
    } else {
      after = Math.max(bytes, before - before / 16);
    }
    if (after != before) {
      likelyBytes = after;
    }
  }
}
