package dev.leasehold.internal.member;

/**
 * Checks that stay on in production. A broken one ends the engine's turn, and the member then gives
 * up its lease, drops its keys and joins again. The process around it runs on.
 */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalStateException("Broken invariant: " + rule);
    }
  }
}
