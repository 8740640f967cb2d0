package dev.leasehold.store;

/** A request that is waiting for its reply. */
public interface Call {
  /** Stops sending the request, and drops its reply. A copy that was sent may still take effect. */
  void cancel();
}
