package dev.leasehold.internal.version;

/**
 * The versions that a build has.
 *
 * @param oldest the first that it reads
 * @param oldestWritten the first to which its functions lead down
 */
public record Range(int oldest, int oldestWritten, int newest) {
  /** That of a codec which declares none. */
  public static final Range NONE = new Range(0, 0, 0);

  public boolean reads(int version) {
    return oldest <= version && version <= newest;
  }

  public boolean writes(int version) {
    return oldestWritten <= version && version <= newest;
  }

  @Override
  public String toString() {
    return oldest == newest ? "only version " + newest : "versions " + oldest + " to " + newest;
  }
}
