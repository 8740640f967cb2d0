package dev.leasehold.internal.wire;

/** The name of the release, as processes show it to operators. */
public final class Release {
  /** This build. A test keeps it equal to the version in the POM. */
  public static final String NAME = "0.13.0";

  /** The oldest release that may run beside this one. */
  public static final String OLDEST = "0.12.0";

  private Release() {}
}
