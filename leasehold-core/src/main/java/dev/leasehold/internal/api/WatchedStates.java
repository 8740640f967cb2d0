package dev.leasehold.internal.api;

import java.util.Arrays;
import java.util.List;

/**
 * Whether the newest state that a watch has found differs from the last that its caller got. A
 * state counts as got only while a wait that was given it has not been given up. It keeps only
 * digests.
 */
final class WatchedStates {
  private static final byte[] NONE = {};

  private byte[] newest = NONE;

  /** The state that was last given, to whom, and the one that the caller had got until then. */
  private byte[] given = NONE;

  private List<Audience> audiences = List.of();
  private byte[] before = NONE;

  void found(byte[] digest) {
    newest = digest;
  }

  boolean hasNews() {
    return !Arrays.equals(newest, got());
  }

  void giveNewest(List<Audience> to) {
    before = got();
    given = newest;
    audiences = to;
  }

  /** Hears that the last state may have reached nobody. */
  void takeBack() {
    audiences = List.of();
  }

  private byte[] got() {
    if (!audiences.stream().allMatch(Audience::isEmpty)) {
      return given;
    }
    // The caller may have either state. To give one twice is better than to leave it behind.
    return audiences.stream().anyMatch(Audience::mayHearUnheeded) ? NONE : before;
  }
}
