package dev.leasehold.internal.version;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One migration, on bytes that have no {@link VersionMark}. Its methods throw what a user's do. */
public interface Step {
  /**
   * What a function up has made.
   *
   * @param loss what going down again does not give back, or null
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Raised(byte[] bytes, @Nullable String loss) {}

  /** Returns the version that it leads to. */
  int version();

  boolean hasWayBack();

  /** Goes up. If it {@code checks} and has a way back, it also looks for a loss. */
  Raised up(byte[] before, boolean checks);

  byte[] down(byte[] after);

  /** Returns the same step, in which it is no loss if some paths do not come back. */
  Step discarding(List<String> paths);
}
