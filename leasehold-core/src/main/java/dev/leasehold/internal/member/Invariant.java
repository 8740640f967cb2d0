package dev.leasehold.internal.member;

/**
 * Checks that stay on in production. A broken one ends the turn. A member then gives up its lease,
 * drops its keys and joins again, while the process around it runs on. A replica answers nobody
 * from then on, and its server exits.
 */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalStateException("Broken invariant: " + rule);
    }
  }
}
