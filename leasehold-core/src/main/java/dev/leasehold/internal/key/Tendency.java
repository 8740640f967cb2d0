package dev.leasehold.internal.key;

/** Whether most of the recent tries of some kind succeeded. It starts out hopeful, or in doubt. */
public final class Tendency {
  private static final int HOPE = 64;
  private static final int DOUBT = 2;
  private static final int REMEMBERED = 1024;

  private int tries = HOPE;
  private int successes = HOPE;

  /** Returns one that a few successes make likely. */
  static Tendency inDoubt() {
    Tendency tendency = new Tendency();
    tendency.tries = DOUBT;
    tendency.successes = 0;
    return tendency;
  }

  public void tried() {
    if (++tries == REMEMBERED) {
      tries /= 2;
      successes /= 2;
    }
  }

  public void tried(boolean successfully) {
    tried();
    if (successfully) {
      succeeded();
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
