package dev.leasehold.internal.wire;

/** The name of the release, as processes show it to operators. */
public final class Release {
  /** This build. A test keeps it equal to the version in the POM. */
  public static final String NAME = "0.8.0";

  private Release() {}
}
