package dev.leasehold.sim.world;

/** A broken promise, or a broken invariant that one rests on. It ends the run. */
public final class Violation extends Error {
  private static final long serialVersionUID = 1;

  private final String check;

  /** Creates one. It is an {@link Error} so that the code under test does not catch it. */
  public Violation(String check, String detail) {
    super(check + ": " + detail);
    this.check = check;
  }

  /** Returns the short name of the check that failed. */
  public String check() {
    return check;
  }
}
