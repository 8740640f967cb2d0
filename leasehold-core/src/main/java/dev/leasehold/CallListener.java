package dev.leasehold;

import org.jspecify.annotations.Nullable;

/**
 * Hears how long each call took and how it ended, for metrics; see {@link Leasehold#onCall}. Reads
 * that the heap answers, watches and {@code putAll} are not reported.
 */
@FunctionalInterface
public interface CallListener {
  /**
   * Runs on the caller's thread for a blocking call, and otherwise where its future completes, so
   * it must be quick. A listener that throws is logged and removed.
   *
   * @param table the table of the call's first key
   * @param call the method's name, such as {@code put} or {@code transact}. A {@code getAll} is a
   *     {@code get} for each key
   * @param procedure the name of the command or transaction; empty for other calls
   * @param failure null if the call was answered, even if the answer then could not be decoded
   */
  void ended(
      String table, String call, String procedure, long nanos, @Nullable RuntimeException failure);

  /**
   * Follows {@link #ended}, on the same thread, if the call took {@link SlowCall#LEAST} or longer.
   */
  default void slow(SlowCall call) {}
}
