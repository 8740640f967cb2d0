package dev.leasehold.testkit;

/** A fault that lasts until it is closed. */
public interface Fault extends AutoCloseable {
  /** Ends the fault. What was lost stays lost, and is resent as it would be in production. */
  @Override
  void close();
}
