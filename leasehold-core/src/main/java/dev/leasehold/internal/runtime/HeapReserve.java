package dev.leasehold.internal.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Memory that a member gives up when its engine fails, since even letting go of an engine takes a
 * little. Each member has its own: a shared one would be given up by the first to meet a full heap,
 * and used up by the engine that is filling it.
 */
public final class HeapReserve {
  private final int bytes;
  private volatile byte @Nullable [] held;

  private HeapReserve(int bytes) {
    this.bytes = bytes;
  }

  /** Enough that freeing it frees a whole region of the heap, under any collector. */
  static HeapReserve ofOneRegion() {
    return new HeapReserve(
        (int) Math.min(32 << 20, Math.max(2 << 20, Runtime.getRuntime().maxMemory() / 1024)));
  }

  /** For a simulated member. */
  public static HeapReserve none() {
    return new HeapReserve(0);
  }

  void take() {
    if (held == null) {
      held = new byte[bytes];
    }
  }

  boolean isHeld() {
    return held != null;
  }

  void giveUp() {
    held = null;
  }
}
