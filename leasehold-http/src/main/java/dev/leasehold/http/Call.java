package dev.leasehold.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A request whose head has passed its checks, and that now waits only for its body. */
interface Call {
  /**
   * Starts it, on the connection's thread, which it must not hold up.
   *
   * @param loop runs a task on that thread, at once if it is called there
   * @param room takes the bytes that it gathers before it has an answer
   */
  CompletableFuture<Answer> start(byte[] body, Executor loop, Capacity.Room room);

  /** Returns how much memory making its answer is likely to take, or 0 if that is little. */
  default long likelyCost() {
    return 0;
  }

  /** Whether it may change a key. Its answer must then never be replaced by a refusal. */
  default boolean writes() {
    return false;
  }
}
