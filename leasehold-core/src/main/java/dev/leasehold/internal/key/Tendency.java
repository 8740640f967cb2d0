package dev.leasehold.internal.key;

/** Whether most of the recent tries of some kind succeeded. It starts out hopeful. */
public final class Tendency {
  private static final int HOPE = 64;
  private static final int REMEMBERED = 1024;

  private int tries = HOPE;
  private int successes = HOPE;

  public void tried() {
    if (++tries == REMEMBERED) {
      tries /= 2;
      successes /= 2;
    }
  }

  /** A success may be counted long after its try. */
  public void succeeded() {
    successes = Math.min(tries, successes + 1);
  }

  public boolean isLikely() {
    return 2 * successes > tries;
  }
}
