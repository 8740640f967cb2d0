package dev.leasehold.internal.wire;

/** The names of releases, as processes show them to operators. */
public final class Release {
  /** This build. A test keeps it equal to the version in the POM. */
  public static final String NAME = "0.5.0";

  /** A process whose greeting names no release. */
  public static final String UNNAMED = "0.3.0";

  private Release() {}
}
